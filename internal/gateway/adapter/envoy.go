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
	request, err := parseEnvoyRequest(wireMessage(message.ProtoReflect().GetUnknown()))
	convert := func(checked *tessalyv1.CheckResponse, err error) any {
		return buildEnvoyResponse(request, checked, err)
	}
	if err != nil {
		return convert(nil, err), nil
	}
	if checker, mayDefer := s.Check.(convertingChecker); mayDefer {
		return checker.CheckAndConvert(ctx, request, convert)
	}
	return convert(s.Check.Check(ctx, request)), nil
}

// convertingChecker is a Services.Check whose checks wait without a goroutine.
type convertingChecker interface {
	CheckAndConvert(context.Context, *tessalyv1.CheckRequest, func(*tessalyv1.CheckResponse, error) any) (any, error)
}

func buildEnvoyResponse(request *tessalyv1.CheckRequest, checked *tessalyv1.CheckResponse, err error) any {
	// No result fails the call, because Envoy with failure_mode_allow admits a request after a failed call.
	switch {
	case err != nil && classifyProxyError(err) == http.StatusForbidden:
		return buildDenial(codes.PermissionDenied, typev3.StatusCode_Forbidden, err.Error())
	case err != nil && classifyProxyError(err) == http.StatusBadRequest:
		return buildDenial(codes.InvalidArgument, typev3.StatusCode_BadRequest, err.Error())
	case err != nil:
		return buildDenial(codes.Unavailable, typev3.StatusCode_ServiceUnavailable, err.Error(), buildHeaderOption("retry-after", "1"))
	case isValid(checked):
		message := new(emptypb.Empty)
		message.ProtoReflect().SetUnknown(encodeApproval(checked))
		return message
	case isRequirementUnmet(checked):
		challenge := buildHeaderOption("www-authenticate", insufficientScopeChallenge)
		return buildDenial(codes.PermissionDenied, typev3.StatusCode_Forbidden, "the token lacks the required scope or audience", challenge)
	default:
		challenge := buildHeaderOption("www-authenticate", selectChallenge(request.GetToken()))
		return buildDenial(codes.Unauthenticated, typev3.StatusCode_Unauthorized, "the token is not valid", challenge)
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
