package adapter

import (
	"errors"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/go-faster/jx"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/registry"
)

const (
	tokenReviewPath = "/v1/tokenreview"
	tokenReviewKind = "TokenReview"
	// timeoutParameter is what kube-apiserver adds to the query.
	timeoutParameter = "timeout"
	// kubernetesNamePrefix starts every user and group. Without it, whoever may create an account could take
	// the name system:kube-scheduler, or a scope named system:masters.
	kubernetesNamePrefix = "tessaly:"
)

var tokenReviewVersions = []string{"authentication.k8s.io/v1", "authentication.k8s.io/v1beta1"}

var (
	// cleanedSchemePattern matches the start of a value whose URI scheme requires "//", as kube-apiserver sends it. That keeps the
	// percent-encoding of a path unless it alters it, so a single slash that is written as %2F does not match.
	cleanedSchemePattern = regexp.MustCompile(`(=|\+|%20)(api|https?|spiffe):/([^/])`)
	// ambiguousSlashPattern matches a ":/" that may have been "://".
	ambiguousSlashPattern = regexp.MustCompile(`:/([^/]|$)`)
)

// tokenReview holds the fields of a request that the answer depends on.
type tokenReview struct {
	apiVersion, kind, token string
	audiences               []string
	hasToken                bool
}

// handleTokenReview serves kube-apiserver's token authentication webhook. A refusal is an HTTP error,
// because kube-apiserver caches "authenticated": false.
func handleTokenReview(response http.ResponseWriter, request *http.Request) {
	var review tokenReview
	c := beginCheck(response, request, review.writeResponse)
	var err error
	if review, err = parseTokenReview(c.requestBuffers, response, request); err == nil {
		err = addTokenReviewParameters(&c.parameters, request.URL)
	}
	c.authorization, c.tokenString = request.Header["Authorization"], review.token
	c.runWithParameters(err)
}

func (r *tokenReview) writeResponse(c *httpCheck, checked *tessalyv1.CheckResponse, err error) {
	if err != nil {
		writeStatus(c.response, err)
		return
	}
	if audience := c.parameters.audience; len(r.audiences) == 0 && audience != "" {
		r.audiences = append(r.audiences, audience)
	}
	c.writeDocument(c.response, func(document *jx.Writer) { r.encodeResponse(document, checked) })
}

// addTokenReviewParameters also reads the rest of the path as a query, because kube-apiserver discards the query
// of its webhook's URL.
func addTokenReviewParameters(parameters *checkParameters, target *url.URL) error {
	if target.Path != tokenReviewPath {
		query := strings.TrimPrefix(target.EscapedPath(), tokenReviewPath+"/")
		if strings.Contains(query, ":/") {
			query = cleanedSchemePattern.ReplaceAllString(query, "$1$2://$3")
		}
		if ambiguousSlashPattern.MatchString(query) {
			return newArgumentError(`the path has ":/", to which kube-apiserver shortens "://": write a single slash as %%2F, or the value in hexadecimal, as %s or %s`,
				scopeParameter+hexSuffix, audienceParameter+hexSuffix)
		}
		if err := parameters.addQuery(query, ""); err != nil {
			return err
		}
	}
	return parameters.addQuery(target.RawQuery, timeoutParameter)
}

func parseTokenReview(buffers *requestBuffers, response http.ResponseWriter, request *http.Request) (review tokenReview, err error) {
	body, err := buffers.readSmallBody(response, request)
	if err != nil {
		return review, err
	}
	review.audiences = buffers.audiences[:0]
	// The decoder's error is omitted, because it may quote the token.
	if decodeObject(body, review.decodeField) != nil {
		return review, newArgumentError("the body is not a TokenReview in JSON with at most one token")
	}
	if review.kind != tokenReviewKind || !slices.Contains(tokenReviewVersions, review.apiVersion) {
		return review, newArgumentError("expected kind=%s and an apiVersion in %v", tokenReviewKind, tokenReviewVersions)
	}
	return review, nil
}

func (r *tokenReview) decodeField(input *jx.Decoder, key []byte) (err error) {
	switch {
	case string(key) == "apiVersion":
		r.apiVersion, err = decodeString(input)
	case string(key) == "kind":
		r.kind, err = decodeString(input)
	case string(key) == "spec" && input.Next() != jx.Null:
		err = input.ObjBytes(r.decodeSpecField)
	default:
		err = input.Skip()
	}
	return err
}

func (r *tokenReview) decodeSpecField(input *jx.Decoder, key []byte) (err error) {
	switch isPresent := input.Next() != jx.Null; {
	case string(key) == "token" && r.hasToken:
		err = errors.New("token is repeated")
	case string(key) == "token" && isPresent:
		r.token, err = decodeString(input)
		r.hasToken = true
	case string(key) == "audiences" && isPresent:
		err = input.Arr(func(input *jx.Decoder) error {
			audience, err := decodeString(input)
			r.audiences = append(r.audiences, audience)
			return err
		})
	default:
		err = input.Skip()
	}
	return err
}

// encodeResponse omits the spec, which holds the secret. It accepts a token only for the requested audiences that
// the token names. Otherwise any service that receives a token without audiences could use it at the API server.
func (r *tokenReview) encodeResponse(document *jx.Writer, checked *tessalyv1.CheckResponse) {
	audiences := make([]string, 0, registry.MaxAudienceCount)
	for _, audience := range checked.GetAudiences() {
		if slices.Contains(r.audiences, audience) {
			audiences = append(audiences, audience)
		}
	}
	addString(document, `{"kind":"`+tokenReviewKind+`","apiVersion":`, r.apiVersion)
	if !isValid(checked) || len(audiences) == 0 {
		document.RawStr(`,"status":{"authenticated":false}}`)
		return
	}
	document.RawStr(`,"status":{"authenticated":true,"user":{"username":`)
	addPrefixedString(document, kubernetesNamePrefix, checked.GetAccount())
	addUID(document, `,"uid":`, checked.GetAccountUid())
	if scopes := checked.GetScopes(); len(scopes) > 0 {
		addStrings(document, `,"groups":`, kubernetesNamePrefix, scopes)
	}
	document.ObjEnd()
	addStrings(document, `,"audiences":`, "", audiences)
	document.RawStr("}}")
}
