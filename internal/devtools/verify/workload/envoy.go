package workload

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"strings"

	authv3 "github.com/envoyproxy/go-control-plane/envoy/service/auth/v3"
	"google.golang.org/grpc/codes"

	"github.com/tessaly/registry/internal/devtools/verify/history"
)

const protocolEnvoy = "envoy"

// checkWithEnvoy calls the authorization service as Envoy does.
func (g *gateway) checkWithEnvoy(ctx context.Context, secret string, request history.Request) (history.Result, error) {
	requirement := map[string]string{"scope": request.Scope, "audience": request.Audience}
	maps.DeleteFunc(requirement, func(_, value string) bool { return value == "" })
	answer, err := g.envoy.Check(ctx, &authv3.CheckRequest{Attributes: &authv3.AttributeContext{
		ContextExtensions: requirement,
		Request:           &authv3.AttributeContext_Request{Http: &authv3.AttributeContext_HttpRequest{Headers: map[string]string{"authorization": "Bearer " + secret}}},
	}})
	if err != nil {
		return history.Result{}, err
	}
	header := http.Header{}
	for _, option := range append(answer.GetOkResponse().GetHeaders(), answer.GetDeniedResponse().GetHeaders()...) {
		header.Set(option.GetHeader().GetKey(), option.GetHeader().GetValue())
	}
	switch code := codes.Code(answer.GetStatus().GetCode()); {
	case code == codes.OK:
		return parseHTTPAnswer(protocolProxyAuth, request, header, nil)
	case code == codes.Unauthenticated:
		return history.Result{State: history.StateInvalid}, nil
	case code == codes.PermissionDenied && strings.Contains(header.Get("WWW-Authenticate"), "insufficient_scope"):
		return history.Result{State: history.StateUnmetRequirement}, nil
	default:
		return history.Result{}, fmt.Errorf("code=%s: %s", code, answer.GetStatus().GetMessage())
	}
}
