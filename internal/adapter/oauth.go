package adapter

import (
	"context"
	"net/http"
	"net/url"
	"strings"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/apierror"
	"github.com/tessaly/registry/internal/registry"
	"github.com/tessaly/registry/internal/token"
)

const formContentType = "application/x-www-form-urlencoded"

// introspection is the response of RFC 7662. That of an inactive token has no other field.
type introspection struct {
	Active     bool     `json:"active"`
	Subject    string   `json:"sub,omitempty"`
	ClientID   string   `json:"client_id,omitempty"`
	AccountUID string   `json:"account_uid,omitempty"`
	Scope      string   `json:"scope,omitempty"`
	Audiences  []string `json:"aud,omitempty"`
	ExpireTime int64    `json:"exp,omitempty"`
	TokenType  string   `json:"token_type,omitempty"`
}

func (s *Services) handleIntrospection(response http.ResponseWriter, request *http.Request) {
	ctx, tokenString, err := parseOAuthRequest(response, request)
	var checked *tessalyv1.CheckResponse
	if err == nil {
		checked, err = s.checkToken(ctx, tokenString, readSendTime(request))
	}
	switch {
	case err != nil:
		// RFC 7662 section 2.3 has 401 also for a caller that lacks the privilege.
		writeOAuthError(response, request, err, http.StatusUnauthorized)
	case isValid(checked):
		writeJSON(response, http.StatusOK, &introspection{
			Active: true, Subject: checked.GetAccount(), ClientID: checked.GetAccount(), AccountUID: formatUID(checked.GetAccountUid()),
			Scope: strings.Join(checked.GetScopes(), " "), Audiences: checked.GetAudiences(),
			ExpireTime: checked.GetExpireTimeUnixSeconds(), TokenType: "Bearer",
		})
	default:
		writeJSON(response, http.StatusOK, &introspection{})
	}
}

// handleRevocation serves RFC 7009.
func (s *Services) handleRevocation(response http.ResponseWriter, request *http.Request) {
	ctx, tokenString, err := parseOAuthRequest(response, request)
	if err == nil {
		err = s.revokeToken(ctx, tokenString)
	}
	if err != nil {
		writeOAuthError(response, request, err, http.StatusBadRequest)
		return
	}
	writeHeader(response, http.StatusOK)
}

// revokeToken commits a revocation even for a token that is invalid now, since a restore could make it
// valid. Only a malformed string, which can never be valid, needs none.
func (s *Services) revokeToken(ctx context.Context, tokenString string) error {
	if id, err := token.Parse(tokenString); err == nil {
		_, err = s.Registry.RevokeToken(ctx, &tessalyv1.RevokeTokenRequest{TokenId: id.String()})
		return err
	}
	principal, err := s.Authenticate(ctx)
	if err != nil {
		return err
	}
	access := registry.NewAccess(principal)
	return access.RequireAny(registry.PermissionRevoke)
}

// parseOAuthRequest returns the caller's context and the token parameter. It ignores the query, which
// access logs record, and token_type_hint, because there is one type of token.
func parseOAuthRequest(response http.ResponseWriter, request *http.Request) (ctx context.Context, tokenString string, err error) {
	if mediaType, _, _ := strings.Cut(request.Header.Get("Content-Type"), ";"); !strings.EqualFold(strings.TrimSpace(mediaType), formContentType) {
		return nil, "", newArgumentError("Content-Type must be %s", formContentType)
	}
	body, err := readSmallBody(response, request)
	if err != nil {
		return nil, "", err
	}
	form, err := url.ParseQuery(string(body))
	if err != nil {
		return nil, "", newArgumentError("the body is not a valid form")
	}
	tokens := form["token"]
	if len(tokens) != 1 || tokens[0] == "" {
		return nil, "", newArgumentError("the body must have exactly one non-empty token parameter")
	}
	return buildCallerContext(request, listClientCredentials(request, form)), tokens[0], nil
}

// listClientCredentials converts an admin token that was sent as a client secret (RFC 6749 section 2.3.1)
// to a bearer credential. The client ID is ignored. The services reject several credentials, or another scheme.
func listClientCredentials(request *http.Request, form url.Values) (authorization []string) {
	authorization = request.Header["Authorization"]
	if _, password, isBasic := request.BasicAuth(); isBasic && len(authorization) == 1 {
		if secret, err := url.QueryUnescape(password); err == nil {
			authorization = []string{"Bearer " + secret}
		}
	}
	for _, secret := range form["client_secret"] {
		authorization = append([]string{"Bearer " + secret}, authorization...)
	}
	return authorization
}

// writeOAuthError sends an error of RFC 6749 section 5.2. After 503 a client must assume that a token which
// it tried to revoke is still valid, so that status also covers rate limits and unknown outcomes.
func writeOAuthError(response http.ResponseWriter, request *http.Request, err error, permissionDeniedStatus int) {
	statusCode, errorCode := http.StatusServiceUnavailable, "temporarily_unavailable"
	switch apierror.ReasonOf(err) {
	case tessalyv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT:
		statusCode, errorCode = http.StatusBadRequest, "invalid_request"
	case tessalyv1.ErrorReason_ERROR_REASON_UNAUTHENTICATED:
		statusCode, errorCode = http.StatusUnauthorized, "invalid_client"
	case tessalyv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED:
		statusCode, errorCode = permissionDeniedStatus, "unauthorized_client"
	default:
	}
	if _, _, isBasic := request.BasicAuth(); isBasic && statusCode == http.StatusUnauthorized {
		response.Header().Set("WWW-Authenticate", `Basic realm="tessaly"`)
	}
	// The RFC allows no quotation mark in a description.
	description := strings.ReplaceAll(apierror.ToProto(err).GetMessage(), `"`, "'")
	writeJSON(response, statusCode, map[string]string{"error": errorCode, "error_description": description})
}
