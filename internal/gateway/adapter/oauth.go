package adapter

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/go-faster/jx"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/gateway/workload"
)

const (
	introspectionPath = "/oauth2/introspect"
	formContentType   = "application/x-www-form-urlencoded"
)

// ignoredOAuthParameters are those that OAuth libraries send with an introspection, and that restrict nothing.
var ignoredOAuthParameters = []string{"token_type_hint", "client_id", "client_assertion", "client_assertion_type"}

// inactiveIntrospection gives no reason, as RFC 7662 advises.
var inactiveIntrospection = []byte(`{"active":false}`)

// handleIntrospection serves RFC 7662.
func handleIntrospection(response http.ResponseWriter, request *http.Request) {
	c := beginCheck(response, request, writeIntrospectionResponse)
	var err error
	if c.authorization, c.tokenString, err = parseOAuthRequest(c.requestBuffers, response, request, true); err == nil {
		err = c.parameters.addQuery(request.URL.RawQuery, "")
	}
	c.runWithParameters(err)
}

func writeIntrospectionResponse(c *httpCheck, checked *tessalyv1.CheckResponse, err error) {
	response, request := c.response, c.request
	recognizeFormCredential(request, err)
	switch {
	case err != nil:
		// Section 2.3 has 401 also for a caller that lacks the privilege.
		writeOAuthError(response, request, err, http.StatusUnauthorized)
	case isValid(checked):
		c.writeDocument(response, func(document *jx.Writer) { encodeIntrospection(document, checked) })
	default:
		writeEncodedJSON(response, http.StatusOK, inactiveIntrospection)
	}
}

func encodeIntrospection(document *jx.Writer, checked *tessalyv1.CheckResponse) {
	addString(document, `{"active":true,"token_type":"Bearer","sub":`, checked.GetAccount())
	addString(document, `,"client_id":`, checked.GetAccount())
	addUID(document, `,"account_uid":`, checked.GetAccountUid())
	if tokenID := checked.GetTokenId(); tokenID != "" {
		addString(document, `,"jti":`, tokenID)
	}
	document.RawStr(`,"exp":`)
	document.Int64(checked.GetExpireTimeUnixSeconds())
	if scopes := checked.GetScopes(); len(scopes) > 0 {
		separator := `,"scope":"`
		for _, scope := range scopes {
			document.RawStr(separator)
			addEscapedText(document, scope)
			separator = " "
		}
		document.RawStr(`"`)
	}
	if audiences := checked.GetAudiences(); len(audiences) > 0 {
		addStrings(document, `,"aud":`, "", audiences)
	}
	document.ObjEnd()
}

// handleRevocation serves RFC 7009.
func (s *Services) handleRevocation(response http.ResponseWriter, request *http.Request) {
	buffers := acquireBuffers()
	defer buffers.release()
	authorization, tokenString, err := parseOAuthRequest(buffers, response, request, false)
	if err == nil && request.URL.Query().Has("token") {
		err = newArgumentError("the query has a token parameter, expected one only in the body")
	}
	var tokenForms []string
	if err == nil {
		tokenForms, err = listTokenForms(tokenString)
	}
	if err == nil {
		err = s.revokeToken(buildCallerContext(request, authorization), tokenForms)
	}
	recognizeFormCredential(request, err)
	if err != nil && tokenForms != nil {
		err = s.revokeAsHolder(request, authorization, tokenForms, err)
	}
	if err != nil {
		writeOAuthError(response, request, err, http.StatusBadRequest)
		return
	}
	// RFC 7009 lets a client ignore the body, but simple-oauth2 fails for one that is not JSON.
	writeJSON(response, http.StatusOK, struct{}{})
}

// listTokenForms returns the token parameter of a revocation as it was sent, if that may be a secret, and last without what surrounds it.
func listTokenForms(tokenString string) ([]string, error) {
	// Such text would pass for another system's secret, whose revocation succeeds and leaves the token valid.
	if found, isFound := findNativeToken(tokenString); isFound && found == strings.TrimSpace(strings.TrimPrefix(tokenString, "\uFEFF")) {
		tokenString = found
	} else if isFound || strings.ContainsAny(tokenString, "\r\n") {
		return nil, newArgumentError("the token parameter has a line break or other text around the token, expected only the token")
	}
	unwrapped := strings.TrimSpace(token.UnwrapSecret(strings.TrimSpace(strings.TrimPrefix(tokenString, "\uFEFF"))))
	if _, err := token.ParseID(unwrapped); err == nil {
		return nil, newArgumentError("the token parameter is a token ID, expected the token itself")
	}
	if _, isPossible := token.IdentifySecret(tokenString); !isPossible {
		tokenString = unwrapped
	}
	return []string{tokenString, unwrapped}, nil
}

// revokeToken commits a revocation even for a token that is invalid now, since a restore could make it
// valid, or an import. Only a string that can never be valid needs none.
func (s *Services) revokeToken(ctx context.Context, tokenForms []string) error {
	tokenString, unwrapped := tokenForms[0], tokenForms[1]
	if id, isPossible := token.IdentifySecret(tokenString); isPossible {
		result, err := s.Registry.RevokeToken(ctx, &tessalyv1.RevokeTokenRequest{TokenId: id.String()})
		// An imported secret may itself have quotes or spaces. A caller with a prefix is denied the text that no token has.
		isUnmatched := err == nil && result.GetAccountUid() == 0 || apierror.ReasonOf(err) == tessalyv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED
		if id, isPossible := token.IdentifySecret(unwrapped); isUnmatched && isPossible && unwrapped != tokenString {
			result, err = s.Registry.RevokeToken(ctx, &tessalyv1.RevokeTokenRequest{TokenId: id.String()})
		}
		if err != nil || result.GetAccountUid() != 0 {
			return err
		}
		return s.rejectEmbeddedSecret(ctx, tokenForms)
	}
	principal, err := s.Authenticate(ctx)
	if err != nil {
		return err
	}
	access := registry.NewAccess(principal)
	if err := access.RequireAny(registry.PermissionRevoke); err != nil {
		return err
	}
	return s.rejectEmbeddedSecret(ctx, tokenForms)
}

// rejectEmbeddedSecret keeps text that no token has from getting 200 if it contains an imported secret, which would stay valid.
func (s *Services) rejectEmbeddedSecret(ctx context.Context, tokenForms []string) error {
	parts, isComplete := token.ListEmbeddedSecrets(tokenForms[0])
	if !isComplete {
		return newArgumentError("the token parameter matches no token, and has too many separators to search it for one, expected only the token")
	}
	if parts = slices.DeleteFunc(parts, func(part string) bool { return part == tokenForms[1] }); len(parts) == 0 || s.Workloads == nil {
		return nil
	}
	isImported, err := s.Workloads.HasImportedSecret(ctx, parts)
	if isImported {
		return newArgumentError("the token parameter has other text around an imported secret, expected only the token")
	}
	return err
}

// findNativeToken returns the first well-formed token in text.
func findNativeToken(text string) (found string, isFound bool) {
	for ; len(text) >= token.Length; text = text[1:] {
		if !token.HasNativePrefix(text) {
			continue
		}
		if _, err := token.Parse(text[:token.Length]); err == nil {
			return text[:token.Length], true
		}
	}
	return "", false
}

// parseOAuthRequest returns the caller's credentials and the token parameter. It never takes a token from the
// query, which access logs record, and ignores token_type_hint, because there is one type of token. It adds a scope or
// an audience to buffers.parameters. It builds no url.Values, to save that map's allocations on every check.
// A check refuses an unknown parameter, which may be a misspelled requirement.
func parseOAuthRequest(buffers *requestBuffers, response http.ResponseWriter, request *http.Request, isCheck bool) (authorization []string, tokenString string, err error) {
	if !hasFormContentType(request) {
		return nil, "", newArgumentError("Content-Type must be %s", formContentType)
	}
	body, err := buffers.readSmallBody(response, request)
	if err == nil {
		err = validateParameterCount(shareAsString(body))
	}
	if err != nil {
		return nil, "", err
	}
	authorization = convertBasicCredential(request)
	tokenCount := 0
	for parameter := range strings.SplitSeq(shareAsString(body), "&") {
		name, value, err := buffers.parameters.decodeParameter(parameter)
		switch {
		case err != nil:
			return nil, "", newArgumentError("the body is not a valid form")
		case value == "": // RFC 6749 section 3.2 treats a parameter without a value as omitted.
		case isRequirementParameter(name):
			if err := buffers.parameters.addRequirement(name, value); err != nil {
				return nil, "", err
			}
		case name == "token":
			tokenString, tokenCount = value, tokenCount+1
		case name == "client_secret":
			// The services reject a caller with several credentials.
			authorization = append(slices.Clip(authorization), "Bearer "+value)
		case isCheck && !slices.Contains(ignoredOAuthParameters, name):
			return nil, "", newArgumentError("unknown form parameter %.40q, expected token, %s or %s", name, scopeParameter, audienceParameter)
		}
	}
	if tokenCount != 1 || tokenString == "" {
		return nil, "", newArgumentError("the body must have exactly one non-empty token parameter")
	}
	return authorization, tokenString, nil
}

func hasFormContentType(request *http.Request) bool {
	values := request.Header["Content-Type"]
	if len(values) == 0 {
		return false
	}
	mediaType, _, _ := strings.Cut(values[0], ";")
	return mediaType == formContentType || strings.EqualFold(strings.TrimSpace(mediaType), formContentType)
}

// convertBasicCredential returns the Authorization values, with an admin token that was sent as a client
// secret (RFC 6749 section 2.3.1) as a bearer credential. The client ID is ignored.
func convertBasicCredential(request *http.Request) (authorization []string) {
	if authorization = request.Header["Authorization"]; len(authorization) != 1 {
		return authorization
	}
	_, password, isBasic := request.BasicAuth()
	if secret, err := url.QueryUnescape(password); isBasic && err == nil {
		return []string{"Bearer " + secret}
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
	message := apierror.ToProto(err).GetMessage()
	if refusal, isRefusal := errors.AsType[*workload.Error](err); isRefusal {
		statusCode, errorCode, message = refusal.GetStatusCode(), refusal.Code, refusal.Description
	}
	if _, _, isBasic := request.BasicAuth(); isBasic && statusCode == http.StatusUnauthorized {
		response.Header().Set("WWW-Authenticate", `Basic realm="tessaly"`)
	}
	description := strings.Map(replaceForbiddenCharacter, message)
	writeJSON(response, statusCode, map[string]string{"error": errorCode, "error_description": description})
}

// replaceForbiddenCharacter keeps an error_description within printable ASCII, without quotation marks and backslashes.
func replaceForbiddenCharacter(character rune) rune {
	switch {
	case character == '"':
		return '\''
	case character < ' ' || character > '~' || character == '\\':
		return '?'
	}
	return character
}
