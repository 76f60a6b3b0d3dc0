package adapter

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	handlers "github.com/tessaly/registry/internal/adapter/tessalyv1"
	"github.com/tessaly/registry/internal/registry"
)

const (
	// maxJSONBodyBytes holds the largest batch with its documents in Base64.
	maxJSONBodyBytes = 16 << 20
	// maxJSONCommas bounds the number of values, each of which may take far more memory decoded than encoded.
	// A full batch in which every operation has the most scopes and audiences stays below it.
	maxJSONCommas = 1_000_000
)

// jsonMarshaler rejects unknown fields, because a misspelled "scopes" would issue a token with every scope.
var jsonMarshaler = &runtime.JSONPb{MarshalOptions: protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}}

// newJSONHandler returns the handler of the routes in api/http.yaml.
func (s *Services) newJSONHandler() (http.Handler, error) {
	routes := runtime.NewServeMux(
		runtime.WithMarshalerOption(runtime.MIMEWildcard, jsonMarshaler),
		// Authorization becomes metadata regardless. No other header does.
		runtime.WithIncomingHeaderMatcher(func(string) (string, bool) { return "", false }),
		// Otherwise a POST with curl's default content type may run the GET method of its path.
		runtime.WithDisablePathLengthFallback(),
		runtime.WithUnescapingMode(runtime.UnescapingModeAllCharacters),
		runtime.WithErrorHandler(writeMethodError),
		runtime.WithRoutingErrorHandler(writeRoutingError),
	)
	ctx := context.Background()
	err := handlers.RegisterClusterServiceHandlerServer(ctx, routes, s.Cluster)
	if s.Check != nil {
		err = errors.Join(err,
			handlers.RegisterCheckServiceHandlerServer(ctx, routes, s.Check),
			handlers.RegisterRegistryServiceHandlerServer(ctx, routes, s.Registry),
			handlers.RegisterRestoreServiceHandlerServer(ctx, routes, s.Restore))
	}
	if err != nil {
		return nil, fmt.Errorf("register the HTTP/JSON routes: %w", err)
	}
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		request = request.WithContext(buildCallerContext(request, nil))
		if err := s.limitBody(response, request); err != nil {
			writeStatus(response, err)
			return
		}
		response.Header()["Cache-Control"] = noStoreValue
		routes.ServeHTTP(response, request)
	}), nil
}

// limitBody allows a large body only from a caller that may write or revoke, because the generated handlers
// decode a request before its method authenticates it.
func (s *Services) limitBody(response http.ResponseWriter, request *http.Request) error {
	limit := int64(maxSmallBodyBytes)
	if s.Authenticate != nil && (request.ContentLength < 0 || request.ContentLength > limit) {
		principal, err := s.Authenticate(buildCallerContext(request, request.Header["Authorization"]))
		if err != nil {
			return err
		}
		if access := registry.NewAccess(principal); access.AllowsAny(registry.PermissionWrite) || access.AllowsAny(registry.PermissionRevoke) {
			limit = maxJSONBodyBytes
		}
	}
	if request.ContentLength > limit {
		return newArgumentError("the request body has %d bytes, the limit for this caller is %d", request.ContentLength, limit)
	}
	request.Body = &commaLimitedBody{ReadCloser: http.MaxBytesReader(response, request.Body, limit)}
	return nil
}

// commaLimitedBody fails after maxJSONCommas commas.
type commaLimitedBody struct {
	io.ReadCloser
	commaCount int
}

func (b *commaLimitedBody) Read(buffer []byte) (int, error) {
	size, err := b.ReadCloser.Read(buffer)
	if b.commaCount += bytes.Count(buffer[:size], []byte{','}); b.commaCount > maxJSONCommas {
		return 0, fmt.Errorf("the request body has more than %d commas", maxJSONCommas)
	}
	return size, err
}

func writeMethodError(_ context.Context, _ *runtime.ServeMux, _ runtime.Marshaler, response http.ResponseWriter, _ *http.Request, err error) {
	writeStatus(response, err)
}

// writeRoutingError uses UNIMPLEMENTED, so that a wrong path is distinguishable from an absent record.
func writeRoutingError(_ context.Context, _ *runtime.ServeMux, _ runtime.Marshaler, response http.ResponseWriter, request *http.Request, statusCode int) {
	writeStatusWithCode(response, statusCode, status.Newf(codes.Unimplemented, "this node has no route for method=%s and this path", request.Method))
}
