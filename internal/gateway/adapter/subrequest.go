package adapter

import (
	"cmp"
	"net/http"
	"strings"
	"unicode"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/transport/httpserver"
)

const (
	subrequestPath        = "/v1/auth"
	invalidTokenChallenge = bearerChallenge + `, error="invalid_token"`
	// insufficientScopeChallenge also covers the audience, for which RFC 6750 has no error of its own.
	insufficientScopeChallenge = bearerChallenge + `, error="insufficient_scope"`

	// These headers add to the requirement, for a proxy that cannot set the query. An end user who sends one
	// can only make the check stricter.
	requiredScopeHeader    = "Tessaly-Required-Scope"
	requiredAudienceHeader = "Tessaly-Required-Audience"

	forwardedTargetHeader = "X-Forwarded-Uri"
)

var insufficientScopeDocument = []byte(`{"error":"insufficient_scope"}`)

// identityHeaders are set on every allowed request, even if empty, so that they replace an end user's.
var identityHeaders = [...]string{"Tessaly-Account", "Tessaly-Account-Uid", "Tessaly-Scopes", "Tessaly-Audiences", "Tessaly-Token-Id"}

// appendIdentityValue appends the value of identityHeaders[index].
func appendIdentityValue(text []byte, checked *tessalyv1.CheckResponse, index int) []byte {
	switch index {
	case 0:
		return append(text, checked.GetAccount()...)
	case 1:
		return appendUID(text, checked.GetAccountUid())
	case 2:
		return appendJoined(text, checked.GetScopes())
	case 3:
		return appendJoined(text, checked.GetAudiences())
	default:
		return append(text, checked.GetTokenId()...)
	}
}

func appendJoined(text []byte, list []string) []byte {
	for index, element := range list {
		if index > 0 {
			text = append(text, ' ')
		}
		text = append(text, element...)
	}
	return text
}

// listIdentityValues returns the value of each of identityHeaders. They share one allocation, and outlast checked.
func listIdentityValues(checked *tessalyv1.CheckResponse) (values [len(identityHeaders)]string) {
	// This buffer stays on the stack unless an identity is unusually long.
	const typicalSize = 512
	text := make([]byte, 0, typicalSize)
	var offsets [len(values) + 1]int
	for index := range values {
		text = appendIdentityValue(text, checked, index)
		offsets[index+1] = len(text)
	}
	joined := string(text)
	for index := range values {
		values[index] = joined[offsets[index]:offsets[index+1]]
	}
	return values
}

// refuseIdentityAlias fails for another spelling of one of identityHeaders, such as Tessaly_Account. A proxy does not
// replace that header, and CGI-style servers give it to the application under the identity header's name.
func refuseIdentityAlias(name string) error {
	for _, identity := range identityHeaders {
		if len(name) == len(identity) && !strings.EqualFold(name, identity) && strings.EqualFold(strings.Map(replaceSeparator, name), identity) {
			return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED, "header=%q is another spelling of %s", name, identity)
		}
	}
	return nil
}

func replaceSeparator(character rune) rune {
	if unicode.IsLetter(character) || unicode.IsDigit(character) {
		return character
	}
	return '-'
}

// refuseOpaqueTarget fails for an end user's request target that is no path. Traefik routes "x:admin" as "/", and gives the
// application "admin", so no rule of its own can see that.
func refuseOpaqueTarget(target string) error {
	if target != "" && target != "*" && target[0] != '/' {
		return newArgumentError("header=%s does not start with a slash, expected a path", forwardedTargetHeader)
	}
	return nil
}

// parseSubrequest fills parameters, and refuses a request that the application could misread.
func parseSubrequest(request *http.Request, parameters *checkParameters) (err error) {
	if request.URL.Path == subrequestPath {
		err = parameters.addQuery(request.URL.RawQuery, "")
	}
	err = cmp.Or(err, refuseOpaqueTarget(request.Header.Get(forwardedTargetHeader)))
	for name := range request.Header {
		err = cmp.Or(err, refuseIdentityAlias(name))
	}
	for _, scope := range request.Header[requiredScopeHeader] {
		err = cmp.Or(err, parameters.addRequirement(scopeParameter, scope))
	}
	for _, audience := range request.Header[requiredAudienceHeader] {
		err = cmp.Or(err, parameters.addRequirement(audienceParameter, audience))
	}
	return err
}

// handleSubrequest serves nginx auth_request, Traefik ForwardAuth and Envoy's HTTP mode, which keeps the end
// user's method and appends the end user's path and query. Authorization holds the token under test, so
// the proxy authenticates with a certificate.
func handleSubrequest(response http.ResponseWriter, request *http.Request) {
	c := beginCheck(response, request, writeSubrequestResponse)
	if values := request.Header["Authorization"]; len(values) == 1 {
		c.tokenString = token.ParseBearer(values[0])
	}
	c.runWithParameters(parseSubrequest(request, &c.parameters))
}

func writeSubrequestResponse(c *httpCheck, checked *tessalyv1.CheckResponse, err error) {
	response := c.response
	switch header := response.Header(); {
	case err != nil:
		writeJSON(response, classifyProxyError(err), map[string]string{"message": err.Error()})
	case isValid(checked):
		c.addIdentityHeaders(checked)
		writeHeader(response, http.StatusOK)
	case isRequirementUnmet(checked):
		header.Set("WWW-Authenticate", insufficientScopeChallenge)
		writeEncodedJSON(response, http.StatusForbidden, insufficientScopeDocument)
	default:
		header.Set("WWW-Authenticate", selectChallenge(c.tokenString))
		writeHeader(response, http.StatusUnauthorized)
	}
}

func (c *httpCheck) addIdentityHeaders(checked *tessalyv1.CheckResponse) {
	if inline, isInline := c.response.(*httpserver.Response); isInline {
		for index, name := range identityHeaders {
			c.document.Buf = appendIdentityValue(c.document.Buf[:0], checked, index)
			inline.AddHeader(name, c.document.Buf)
		}
		return
	}
	header, values := c.response.Header(), listIdentityValues(checked)
	for index, name := range identityHeaders {
		header[name] = values[index : index+1 : index+1]
	}
}

// classifyProxyError returns 403 for a fault in the proxy's own credential, 400 for one in its parameters, and
// otherwise 503. Proxies pass the status on, and 401 would tell the end user to discard a token that was never checked.
func classifyProxyError(err error) (statusCode int) {
	switch apierror.ReasonOf(err) {
	case tessalyv1.ErrorReason_ERROR_REASON_UNAUTHENTICATED, tessalyv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED:
		return http.StatusForbidden
	case tessalyv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT:
		return http.StatusBadRequest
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
