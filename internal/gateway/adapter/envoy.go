package adapter

import (
	"context"
	"net/http"

	corev3 "github.com/envoyproxy/go-control-plane/envoy/config/core/v3"
	authv3 "github.com/envoyproxy/go-control-plane/envoy/service/auth/v3"
	typev3 "github.com/envoyproxy/go-control-plane/envoy/type/v3"
	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/emptypb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

// registerEnvoyService registers envoy.service.auth.v3.Authorization with a handler that works in wire format.
func (s *Services) registerEnvoyService(server grpc.ServiceRegistrar) {
	description := authv3.Authorization_ServiceDesc
	description.HandlerType, description.Methods = (*any)(nil), []grpc.MethodDesc{{MethodName: "Check", Handler: s.handleEnvoyCheck}}
	server.RegisterService(&description, s)
}

// handleEnvoyCheck is a grpc.MethodHandler. An Empty message keeps every field as unknown bytes.
func (s *Services) handleEnvoyCheck(_ any, ctx context.Context, receive func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
	message := new(emptypb.Empty)
	if err := receive(message); err != nil {
		return nil, err
	}
	var checked *tessalyv1.CheckResponse
	request, err := parseEnvoyRequest(wireMessage(message.ProtoReflect().GetUnknown()))
	if err == nil {
		checked, err = s.Check.Check(ctx, request)
	}
	// No result fails the call, because Envoy with failure_mode_allow admits a request after a failed call.
	switch {
	case err != nil && classifyProxyError(err) == http.StatusForbidden:
		return buildDenial(codes.PermissionDenied, typev3.StatusCode_Forbidden, err.Error()), nil
	case err != nil && classifyProxyError(err) == http.StatusBadRequest:
		return buildDenial(codes.InvalidArgument, typev3.StatusCode_BadRequest, err.Error()), nil
	case err != nil:
		return buildDenial(codes.Unavailable, typev3.StatusCode_ServiceUnavailable, err.Error(), buildHeaderOption("retry-after", "1")), nil
	case isValid(checked):
		message.ProtoReflect().SetUnknown(encodeApproval(checked))
		return message, nil
	case isRequirementUnmet(checked):
		challenge := buildHeaderOption("www-authenticate", insufficientScopeChallenge)
		return buildDenial(codes.PermissionDenied, typev3.StatusCode_Forbidden, "the token lacks the required scope or audience", challenge), nil
	default:
		challenge := buildHeaderOption("www-authenticate", selectChallenge(request.GetToken()))
		return buildDenial(codes.Unauthenticated, typev3.StatusCode_Unauthorized, "the token is not valid", challenge), nil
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
