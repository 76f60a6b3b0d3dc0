package workload

import (
	"cmp"
	"encoding/base64"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tessaly/registry/internal/core/registry"
)

const (
	grantClientCredentials = "client_credentials"
	grantJWTBearer         = "urn:ietf:params:oauth:grant-type:jwt-bearer"
	grantExchange          = "urn:ietf:params:oauth:grant-type:token-exchange"

	clientAssertionType = "urn:ietf:params:oauth:client-assertion-type:jwt-bearer"
	typePrefix          = "urn:ietf:params:oauth:token-type:"
	typeAccessToken     = typePrefix + "access_token"
)

// GrantTypes lists the supported values of grant_type.
var GrantTypes = []string{grantClientCredentials, grantJWTBearer, grantExchange}

// tokenRequest is a valid form. Its parent is subjectToken or assertion if one is set, and otherwise clientSecret.
type tokenRequest struct {
	isExchange             bool
	clientID, clientSecret string
	subjectToken           string
	assertion              string
	// assertionErrorCode depends on whether the assertion is a grant, is exchanged, or authenticates the client.
	assertionErrorCode string
	scopes, audiences  []string
	// maxLifetime is zero unless the caller has asked for one.
	maxLifetime time.Duration
}

func parseTokenRequest(form url.Values, authorization []string) (*tokenRequest, error) {
	for name, values := range form {
		if len(values) > 1 && name != "audience" && name != "resource" {
			return nil, newError(codeInvalidRequest, "parameter %.40q is repeated", name)
		}
	}
	request := &tokenRequest{
		clientID: form.Get("client_id"), clientSecret: readCredential(form, "client_secret"), scopes: strings.Fields(form.Get("scope")),
		audiences: slices.DeleteFunc(slices.Concat(form["audience"], form["resource"]), func(value string) bool { return value == "" }),
	}
	if err := cmp.Or(request.readAuthorization(authorization), request.readGrant(form)); err != nil {
		return nil, err
	}
	if text := form.Get("expires_in"); text != "" {
		seconds, err := strconv.ParseUint(text, 10, 32)
		if err != nil || seconds == 0 {
			return nil, newError(codeInvalidRequest, "expires_in=%.20q, expected a positive number of seconds", text)
		}
		request.maxLifetime = time.Duration(seconds) * time.Second
	}
	return request, convertListErrors(registry.NormalizeTokenLists(&request.scopes, &request.audiences))
}

// readCredential ignores the byte order mark and the line break of a file that was sent whole.
func readCredential(form url.Values, name string) string {
	return strings.TrimSpace(strings.TrimPrefix(form.Get(name), "\uFEFF"))
}

func convertListErrors(scopeErr, audienceErr error) error {
	switch {
	case scopeErr != nil:
		return newError(codeInvalidScope, "%v", scopeErr)
	case audienceErr != nil:
		return newError(codeInvalidTarget, "%v", audienceErr)
	default:
		return nil
	}
}

// readAuthorization accepts a client ID with and without the encoding of RFC 6749 section 2.3.1, which curl omits. That is
// unambiguous, because no account name has a percent sign or a space, and no secret a colon.
func (r *tokenRequest) readAuthorization(authorization []string) error {
	if len(authorization) == 0 {
		return nil
	}
	scheme, encoded, _ := strings.Cut(authorization[0], " ")
	decoded, decodeErr := base64.StdEncoding.DecodeString(encoded)
	text, unescapeErr := url.PathUnescape(string(decoded))
	separator := strings.LastIndexByte(text, ':')
	if len(authorization) > 1 || !strings.EqualFold(scheme, "Basic") || decodeErr != nil || unescapeErr != nil || separator < 0 {
		return newError(codeInvalidClient, "Authorization must be one Basic credential with the account's name and a client secret")
	}
	clientID := text[:separator]
	if r.clientSecret != "" || cmp.Or(r.clientID, clientID) != clientID {
		return newError(codeInvalidRequest, "both Authorization and the body have client credentials, expected one of them")
	}
	r.clientID, r.clientSecret = clientID, strings.TrimSpace(text[separator+1:])
	return nil
}

func (r *tokenRequest) readGrant(form url.Values) error {
	grantType, clientAssertion := form.Get("grant_type"), readCredential(form, "client_assertion")
	r.assertionErrorCode = codeInvalidGrant
	switch {
	case grantType == "":
		return newError(codeInvalidRequest, "the body has no grant_type")
	case !slices.Contains(GrantTypes, grantType):
		return newError(codeUnsupportedGrantType, "grant_type must be one of %s", strings.Join(GrantTypes, ", "))
	case clientAssertion != "":
		if grantType != grantClientCredentials || r.clientSecret != "" || form.Get("client_assertion_type") != clientAssertionType {
			return newError(codeInvalidRequest, "client_assertion requires grant_type=%s, client_assertion_type=%s and no client secret",
				grantClientCredentials, clientAssertionType)
		}
		r.assertion, r.assertionErrorCode = clientAssertion, codeInvalidClient
	case grantType == grantExchange:
		return r.readExchange(form)
	case grantType == grantJWTBearer:
		if r.assertion = readCredential(form, "assertion"); r.assertion == "" {
			return newError(codeInvalidRequest, "the body has no assertion")
		}
	case r.clientID == "" || r.clientSecret == "":
		return newError(codeInvalidClient, "the request lacks client_id, which is the account's name, or client_secret")
	}
	return nil
}

func (r *tokenRequest) readExchange(form url.Values) error {
	r.isExchange, r.assertionErrorCode = true, codeInvalidRequest
	switch subject, subjectType := readCredential(form, "subject_token"), form.Get("subject_token_type"); {
	case subject == "":
		return newError(codeInvalidRequest, "the body has no subject_token")
	case form.Get("actor_token") != "":
		return newError(codeInvalidRequest, "actor_token is not supported")
	case cmp.Or(form.Get("requested_token_type"), typeAccessToken) != typeAccessToken:
		return newError(codeInvalidRequest, "requested_token_type must be %s", typeAccessToken)
	case subjectType == typeAccessToken:
		r.subjectToken = subject
	case subjectType == typePrefix+"jwt" || subjectType == typePrefix+"id_token":
		r.assertion = subject
	default:
		return newError(codeInvalidRequest, "subject_token_type must be %s followed by access_token, jwt or id_token", typePrefix)
	}
	return nil
}
