package adapter

import (
	"net/http"
	"net/url"
	"strings"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/gateway/workload"
)

func (s *Services) registerTokenEndpoint(mux *http.ServeMux) {
	mux.Handle("POST /oauth2/token", outlastHalfClose(http.HandlerFunc(s.handleTokenRequest)))
	mux.HandleFunc("GET /.well-known/oauth-authorization-server", handleDiscovery)
	// Many OAuth libraries look only here by default.
	mux.HandleFunc("GET /.well-known/openid-configuration", handleDiscovery)
}

// handleTokenRequest leaves the connection anonymous, so that workloads never take the connections that checks need.
func (s *Services) handleTokenRequest(response http.ResponseWriter, request *http.Request) {
	form, err := readTokenForm(response, request)
	var issued *workload.TokenResponse
	if err == nil {
		issued, err = s.Workloads.IssueToken(request.Context(), form, request.Header["Authorization"])
	}
	if err != nil {
		writeOAuthError(response, request, err, http.StatusBadRequest)
		return
	}
	response.Header().Set("Pragma", "no-cache")
	writeJSON(response, http.StatusOK, issued)
}

func readTokenForm(response http.ResponseWriter, request *http.Request) (url.Values, error) {
	// A scope in the query would be ignored, and a secret there reaches access logs.
	if !hasFormContentType(request) || request.URL.RawQuery != "" {
		return nil, newArgumentError("the parameters must be in a body of type %s, and not in the query", formContentType)
	}
	buffers := acquireBuffers()
	defer buffers.release()
	body, err := buffers.readSmallBody(response, request)
	if err == nil {
		err = validateParameterCount(shareAsString(body))
	}
	if err != nil {
		return nil, err
	}
	form, err := url.ParseQuery(string(body))
	if err != nil {
		return nil, newArgumentError("the body is not a valid form")
	}
	return form, nil
}

// handleDiscovery serves RFC 8414. The issuer is the address at which the caller has reached the gateway.
func handleDiscovery(response http.ResponseWriter, request *http.Request) {
	issuer, methods := "https://"+request.Host, []string{"client_secret_basic", "client_secret_post", "none"}
	writeJSON(response, http.StatusOK, map[string]any{
		"issuer":                   issuer,
		"token_endpoint":           issuer + "/oauth2/token",
		"revocation_endpoint":      issuer + "/oauth2/revoke",
		"introspection_endpoint":   issuer + "/oauth2/introspect",
		"grant_types_supported":    workload.GrantTypes,
		"response_types_supported": []string{},

		"token_endpoint_auth_methods_supported":      methods,
		"revocation_endpoint_auth_methods_supported": methods,
	})
}

// revokeAsHolder returns failure, which is that of an ordinary revocation, unless the caller only lacks the permission for one.
func (s *Services) revokeAsHolder(request *http.Request, authorization, tokenForms []string, failure error) error {
	reason := apierror.ReasonOf(failure)
	isDenial := reason == tessalyv1.ErrorReason_ERROR_REASON_UNAUTHENTICATED || reason == tessalyv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED
	if !isDenial || s.Workloads == nil || len(authorization) > 1 {
		return failure
	}
	callerSecret := token.ParseBearer(strings.Join(authorization, ""))
	if err := s.Workloads.RevokeOwnToken(request.Context(), tokenForms, strings.TrimSpace(callerSecret), failure); err != nil {
		return err
	} else if _, err := token.Parse(tokenForms[len(tokenForms)-1]); err == nil {
		return nil
	}
	// Only an authenticated client succeeds with text that is no token.
	return s.rejectEmbeddedSecret(request.Context(), tokenForms)
}
