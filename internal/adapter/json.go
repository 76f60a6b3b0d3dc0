package adapter

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	handlers "github.com/tessaly/registry/internal/adapter/tessalyv1"
)

// jsonMarshaler rejects unknown fields, because a misspelled "scopes" would issue a token with every scope.
var jsonMarshaler = &runtime.JSONPb{MarshalOptions: protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}}

// newJSONHandler returns the handler of the routes in api/http.yaml.
func (s *Services) newJSONHandler() (http.Handler, error) {
	routes := runtime.NewServeMux(
		runtime.WithMarshalerOption(runtime.MIMEWildcard, strictMarshaler{jsonMarshaler}),
		runtime.WithMiddlewares(recordPathParameters),
		// Authorization becomes metadata regardless. Of the other headers, only the attempt time does.
		runtime.WithIncomingHeaderMatcher(func(name string) (string, bool) {
			return tessalyv1.AttemptTimeMetadataKey, strings.EqualFold(name, tessalyv1.AttemptTimeMetadataKey)
		}),
		// Otherwise a POST with curl's default content type may run the GET method of its path.
		runtime.WithDisablePathLengthFallback(),
		runtime.WithUnescapingMode(runtime.UnescapingModeAllCharacters),
		runtime.WithErrorHandler(writeMethodError),
		runtime.WithRoutingErrorHandler(writeRoutingError),
	)
	ctx := context.Background()
	err := errors.Join(handlers.RegisterClusterServiceHandlerServer(ctx, routes, s.Cluster), handlers.RegisterRecoveryServiceHandlerServer(ctx, routes, s.Recovery))
	if s.Check != nil {
		err = errors.Join(err,
			handlers.RegisterCheckServiceHandlerServer(ctx, routes, s.Check),
			handlers.RegisterRegistryServiceHandlerServer(ctx, routes, s.Registry),
			handlers.RegisterRestoreServiceHandlerServer(ctx, routes, s.Restore))
	}
	if err != nil {
		return nil, fmt.Errorf("register the HTTP/JSON routes: %w", err)
	}
	budget := semaphore.NewWeighted(largeBodyBudgetBytes)
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		request = request.WithContext(buildCallerContext(request, nil))
		body, err := s.limitBody(response, request, budget)
		if err != nil {
			writeStatus(response, err)
			return
		}
		defer body.release()
		request.Body = body
		response.Header()["Cache-Control"] = noStoreValue
		routes.ServeHTTP(response, request)
	}), nil
}

func writeMethodError(_ context.Context, _ *runtime.ServeMux, _ runtime.Marshaler, response http.ResponseWriter, request *http.Request, err error) {
	if body, isMetered := request.Body.(*meteredBody); isMetered && body.refusal != nil {
		err = body.refusal
	}
	writeStatus(response, err)
}

// writeRoutingError uses UNIMPLEMENTED, so that a wrong path is distinguishable from an absent record.
func writeRoutingError(_ context.Context, _ *runtime.ServeMux, _ runtime.Marshaler, response http.ResponseWriter, request *http.Request, statusCode int) {
	writeStatusWithCode(response, statusCode, status.Newf(codes.Unimplemented, "this node has no route for method=%s and this path", request.Method))
}
