package adapter

import (
	"context"
	"net/http"
	"strings"

	corev3 "github.com/envoyproxy/go-control-plane/envoy/config/core/v3"
	authv3 "github.com/envoyproxy/go-control-plane/envoy/service/auth/v3"
	typev3 "github.com/envoyproxy/go-control-plane/envoy/type/v3"
	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc/codes"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

// envoyService implements envoy.service.auth.v3.Authorization.
type envoyService struct {
	authv3.UnimplementedAuthorizationServer
	services *Services
}

// Check never fails the call, because Envoy with failure_mode_allow admits a request after a failed call.
func (e envoyService) Check(ctx context.Context, request *authv3.CheckRequest) (*authv3.CheckResponse, error) {
	attributes := request.GetAttributes().GetRequest()
	// The request time is Envoy's clock at the request's first byte. An absent one converts to zero.
	sendTime := attributes.GetTime().AsTime().UnixNano()
	tokenString := parseBearerToken(findAuthorization(attributes.GetHttp()))
	checked, err := e.services.checkToken(ctx, tokenString, sendTime)
	switch {
	case err != nil && classifyProxyError(err) == http.StatusForbidden:
		return buildDenial(codes.PermissionDenied, typev3.StatusCode_Forbidden, err.Error()), nil
	case err != nil:
		return buildDenial(codes.Unavailable, typev3.StatusCode_ServiceUnavailable, err.Error(), buildHeaderOption("retry-after", "1")), nil
	case isValid(checked):
		return buildApproval(checked), nil
	default:
		challenge := buildHeaderOption("www-authenticate", selectChallenge(tokenString))
		return buildDenial(codes.Unauthenticated, typev3.StatusCode_Unauthorized, "the token is not valid", challenge), nil
	}
}

// findAuthorization reads either encoding of the headers. Repeated values are joined with commas, as Envoy
// joins them in the default encoding, and are then no valid token.
func findAuthorization(request *authv3.AttributeContext_HttpRequest) string {
	if request.GetHeaderMap() == nil {
		return request.GetHeaders()["authorization"]
	}
	var values []string
	for _, header := range request.GetHeaderMap().GetHeaders() {
		if header.GetKey() == "authorization" {
			values = append(values, string(header.GetRawValue()))
		}
	}
	return strings.Join(values, ",")
}

func buildApproval(checked *tessalyv1.CheckResponse) *authv3.CheckResponse {
	approval := &authv3.OkHttpResponse{}
	for index, value := range listIdentityValues(checked) {
		// Envoy may drop a mutation with an empty value, which would leave the end user's header in place.
		if name := strings.ToLower(identityHeaders[index]); value == "" {
			approval.HeadersToRemove = append(approval.HeadersToRemove, name)
		} else {
			approval.Headers = append(approval.Headers, buildHeaderOption(name, value))
		}
	}
	return &authv3.CheckResponse{
		Status:       &statuspb.Status{Code: int32(codes.OK)},
		HttpResponse: &authv3.CheckResponse_OkResponse{OkResponse: approval},
	}
}

// buildDenial sets Status, which alone decides: Envoy allows a request whose response has none.
func buildDenial(code codes.Code, httpStatus typev3.StatusCode, message string, headers ...*corev3.HeaderValueOption) *authv3.CheckResponse {
	return &authv3.CheckResponse{
		Status: &statuspb.Status{Code: int32(code), Message: message},
		HttpResponse: &authv3.CheckResponse_DeniedResponse{
			DeniedResponse: &authv3.DeniedHttpResponse{Status: &typev3.HttpStatus{Code: httpStatus}, Headers: headers},
		},
	}
}

func buildHeaderOption(name, value string) *corev3.HeaderValueOption {
	return &corev3.HeaderValueOption{
		Header:       &corev3.HeaderValue{Key: name, Value: value},
		AppendAction: corev3.HeaderValueOption_OVERWRITE_IF_EXISTS_OR_ADD,
	}
}
