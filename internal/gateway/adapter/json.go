package adapter

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/admission/budget"
	"github.com/tessaly/registry/internal/admission/connlimit"
	"github.com/tessaly/registry/internal/admission/overload"
	handlers "github.com/tessaly/registry/internal/gateway/adapter/tessalyv1"
)

// jsonMarshaler rejects unknown fields, because a misspelled "scopes" would issue a token with every scope.
var jsonMarshaler = &runtime.JSONPb{MarshalOptions: protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}}

// newJSONHandler returns the handler of the routes in api/http.yaml.
func (s *Services) newJSONHandler() (http.Handler, error) {
	routes := runtime.NewServeMux(
		runtime.WithMarshalerOption(runtime.MIMEWildcard, &strictMarshaler{JSONPb: jsonMarshaler}),
		runtime.WithMiddlewares(recordPathParameters),
		// Authorization becomes metadata regardless. Of the other headers, only the attempt time and the request ID do.
		runtime.WithIncomingHeaderMatcher(func(name string) (string, bool) {
			key := strings.ToLower(name)
			return key, key == tessalyv1.AttemptTimeMetadataKey || key == tessalyv1.RequestIDMetadataKey
		}),
		// Otherwise a POST with curl's default content type may run the GET method of its path.
		runtime.WithDisablePathLengthFallback(),
		runtime.WithUnescapingMode(runtime.UnescapingModeAllCharacters),
		runtime.WithErrorHandler(writeMethodError),
		runtime.WithRoutingErrorHandler(writeRoutingError),
	)
	ctx := context.Background()
	var err error
	if s.Cluster != nil {
		err = errors.Join(handlers.RegisterClusterServiceHandlerServer(ctx, routes, s.Cluster), handlers.RegisterRecoveryServiceHandlerServer(ctx, routes, s.Recovery))
	}
	if s.Check != nil {
		err = errors.Join(err, handlers.RegisterCheckServiceHandlerServer(ctx, routes, s.Check))
	}
	if s.Registry != nil {
		err = errors.Join(err,
			handlers.RegisterRegistryServiceHandlerServer(ctx, routes, s.Registry), handlers.RegisterRestoreServiceHandlerServer(ctx, routes, s.Restore))
	}
	if err != nil {
		return nil, fmt.Errorf("register the HTTP/JSON routes: %w", err)
	}
	bodies := budget.New("large request bodies", largeBodyBudgetBytes)
	bodies.MinLimitBytes = minLargeBodyBudgetBytes
	pacer := overload.NewInputPacer()
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		charge := &connlimit.Charge{Ticket: getTicket(request)}
		defer charge.Close()
		request = request.WithContext(context.WithValue(buildCallerContext(request, nil), connlimit.ChargeKey{}, charge))
		body, err := s.limitBody(response, request, bodies)
		if err != nil {
			writeStatus(response, err)
			return
		}
		defer body.release()
		request.Body, body.pacer = body, pacer
		if s.BeginBatch != nil && (request.ContentLength < 0 || request.ContentLength >= overload.MinPacedInputBytes) {
			var batchContext context.Context
			batchContext, body.admitBatch = s.BeginBatch(buildCallerContext(request, request.Header["Authorization"]))
			request = request.WithContext(batchContext)
		}
		response.Header()["Cache-Control"] = noStoreValue
		routes.ServeHTTP(chargedWriter{response, charge}, request)
	}), nil
}

// chargedWriter charges a call for its response, since a write lasts for as long as the caller does not read.
type chargedWriter struct {
	http.ResponseWriter
	charge *connlimit.Charge
}

func (w chargedWriter) Write(encoded []byte) (int, error) {
	if w.charge.Add(cap(encoded)) != nil {
		// The status 429 would say that the call had no effect.
		panic(http.ErrAbortHandler)
	}
	_, _ = w.ResponseWriter.Write(encoded) // It fails only if the caller has left, which the generated handlers would log.
	return len(encoded), nil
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
