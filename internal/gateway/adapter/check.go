package adapter

import (
	"bytes"
	"io"
	"net/http"
	"strconv"
	"unicode/utf8"

	"github.com/go-faster/jx"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/transport/httpserver"
)

const checkPath = "/v1/check"

// newCheckHandler serves POST /v1/check without the reflection of the generated route, which costs as much as
// the rest of the request. It passes every request but the usual form to generated, which alone reports errors
// in the input.
func newCheckHandler(generated http.Handler) http.Handler {
	serveGenerated := func(response http.ResponseWriter, request *http.Request) {
		httpserver.ReleaseRunner(response)
		generated.ServeHTTP(response, request)
	}
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.URL.RawQuery != "" || request.ContentLength < 0 || request.ContentLength > maxSmallBodyBytes {
			serveGenerated(response, request)
			return
		}
		c := beginCheck(response, request, writeCheckResponse)
		body, err := c.readSmallBody(response, request)
		if err != nil {
			c.Respond(nil, err)
			return
		}
		parsed, isPlain := parsePlainCheck(body)
		if !isPlain {
			defer c.release()
			request.Body = io.NopCloser(bytes.NewReader(body))
			serveGenerated(response, request)
			return
		}
		c.authorization, c.tokenString, c.sendTime, c.requirement = request.Header["Authorization"], parsed.token, parsed.sendTime, parsed.requirement
		c.run()
	})
}

func writeCheckResponse(c *httpCheck, checked *tessalyv1.CheckResponse, err error) {
	if err != nil {
		writeStatus(c.response, err)
		return
	}
	c.writeDocument(c.response, func(document *jx.Writer) { encodeCheckResponse(document, checked) })
}

// plainCheck has the fields of a CheckRequest.
type plainCheck struct {
	token       string
	sendTime    int64
	requirement registry.Requirement
}

// parsePlainCheck accepts an object without escapes that has each field at most once, and no null.
func parsePlainCheck(body []byte) (parsed plainCheck, isPlain bool) {
	if bytes.IndexByte(body, '\\') >= 0 || !utf8.Valid(body) {
		return parsed, false
	}
	var hasToken, hasSendTime, hasScope, hasAudience bool
	err := decodeObject(body, func(input *jx.Decoder, key []byte) (err error) {
		switch {
		case string(key) == "token" && !hasToken:
			parsed.token, err = decodeString(input)
			hasToken = true
		case (string(key) == "send_time_unix_nanos" || string(key) == "sendTimeUnixNanos") && !hasSendTime:
			parsed.sendTime, err = decodePositiveInteger(input)
			hasSendTime = true
		case string(key) == "scope" && !hasScope:
			parsed.requirement.Scope, err = decodeNonemptyString(input)
			hasScope = true
		case string(key) == "audience" && !hasAudience:
			parsed.requirement.Audience, err = decodeNonemptyString(input)
			hasAudience = true
		default:
			err = strconv.ErrSyntax
		}
		return err
	})
	return parsed, err == nil
}

func decodeNonemptyString(input *jx.Decoder) (string, error) {
	text, err := decodeString(input)
	if text == "" {
		return "", strconv.ErrSyntax
	}
	return text, err
}

// decodePositiveInteger accepts decimal digits without a leading zero, as a number or as a string.
func decodePositiveInteger(input *jx.Decoder) (int64, error) {
	encoded, err := input.Raw()
	digits := bytes.Trim(encoded, `"`)
	if err != nil || len(digits) == 0 || digits[0] < '1' {
		return 0, strconv.ErrSyntax
	}
	return strconv.ParseInt(shareAsString(digits), 10, 64)
}

// encodeCheckResponse gives the same document as jsonMarshaler.
func encodeCheckResponse(document *jx.Writer, checked *tessalyv1.CheckResponse) {
	if isValid(checked) {
		document.RawStr(`{"result":"CHECK_RESULT_VALID","invalid_reason":"INVALID_REASON_UNSPECIFIED"`)
	} else {
		addString(document, `{"result":`, tessalyv1.CheckResult_name[int32(checked.GetResult())])
		addString(document, `,"invalid_reason":`, tessalyv1.InvalidReason_name[int32(checked.GetInvalidReason())])
	}
	addString(document, `,"account":`, checked.GetAccount())
	document.RawStr(`,"account_uid":"`)
	document.UInt64(checked.GetAccountUid())
	addStrings(document, `","scopes":`, "", checked.GetScopes())
	addStrings(document, `,"audiences":`, "", checked.GetAudiences())
	document.RawStr(`,"expire_time_unix_seconds":"`)
	document.Int64(checked.GetExpireTimeUnixSeconds())
	document.RawStr(`","requirement_met":`)
	document.Bool(checked.GetRequirementMet())
	addString(document, `,"token_id":`, checked.GetTokenId())
	document.ObjEnd()
}
