package adapter

import (
	"net/http"
	"strings"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/apierror"
)

const (
	subrequestPath        = "/v1/auth"
	invalidTokenChallenge = bearerChallenge + `, error="invalid_token"`
)

// identityHeaders are set on every allowed request, even if empty, so that they replace an end user's.
var identityHeaders = [...]string{"Tessaly-Account", "Tessaly-Account-Uid", "Tessaly-Scopes", "Tessaly-Audiences"}

// listIdentityValues returns the value of each of identityHeaders.
func listIdentityValues(checked *tessalyv1.CheckResponse) [len(identityHeaders)]string {
	return [...]string{
		checked.GetAccount(), string(appendUID(make([]byte, 0, 16), checked.GetAccountUid())),
		strings.Join(checked.GetScopes(), " "), strings.Join(checked.GetAudiences(), " "),
	}
}

// handleSubrequest serves nginx auth_request, Traefik ForwardAuth and Envoy's HTTP mode, which keeps the end
// user's method and appends the end user's path and query. Authorization holds the token under test, so
// the proxy authenticates with a certificate.
func handleSubrequest(response http.ResponseWriter, request *http.Request) {
	var tokenString string
	if values := request.Header["Authorization"]; len(values) == 1 {
		tokenString = parseBearerToken(values[0])
	}
	var sendTime int64
	if request.URL.Path == subrequestPath {
		sendTime = readSendTime(request)
	}
	buffers := acquireBuffers()
	defer buffers.release()
	checked, err := buffers.checkToken(request, nil, tokenString, sendTime)
	switch header := response.Header(); {
	case err != nil:
		writeJSON(response, classifyProxyError(err), map[string]string{"message": err.Error()})
	case isValid(checked):
		values := listIdentityValues(checked)
		for index, name := range identityHeaders {
			header[name] = values[index : index+1 : index+1]
		}
		writeHeader(response, http.StatusOK)
	default:
		header.Set("WWW-Authenticate", selectChallenge(tokenString))
		writeHeader(response, http.StatusUnauthorized)
	}
}

// classifyProxyError returns 403 for a fault in the proxy's own credential, and otherwise 503. Proxies pass
// the status on, and 401 would tell the end user to discard a token that was never checked.
func classifyProxyError(err error) (statusCode int) {
	switch apierror.ReasonOf(err) {
	case tessalyv1.ErrorReason_ERROR_REASON_UNAUTHENTICATED, tessalyv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED:
		return http.StatusForbidden
	default:
		return http.StatusServiceUnavailable
	}
}

// selectChallenge names an error only if the request had a token (RFC 6750 section 3.1).
func selectChallenge(tokenString string) string {
	if tokenString == "" {
		return bearerChallenge
	}
	return invalidTokenChallenge
}
