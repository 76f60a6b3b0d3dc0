package adapter

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/tessaly/registry/internal/core/token"
)

const secretFragment = "abcdefg234567"

var pastedToken = token.Prefix + strings.Repeat(secretFragment, 5)

func TestDecodingErrorNamesItsCauseAndNoValue(t *testing.T) {
	for template, expected := range map[string]string{
		`{"audiences":"SECRET"}`:              "line 1:14: unexpected token",
		`{"account":SECRET}`:                  "line 1:12: invalid value",
		`SECRET`:                              "line 1:1: invalid value",
		`{"SECRET":1}`:                        "line 1:2: unknown field",
		`{"ttl":"SECRET"}`:                    "line 1:8: invalid google.protobuf.Duration value",
		`{"revocations_per_minute":"SECRET"}`: "invalid value for uint32 field revocationsPerMinute",
		`{"document":"SECRET!"}`:              "invalid value for bytes field document",
		`{"scope":["SECRET"]}`:                `unknown field \"scope\"`,
		`{"account":"a","account":"SECRET"}`:  `duplicate field \"account\"`,
		`{"account":"SECRET`:                  "incomplete",
	} {
		for _, secret := range []string{pastedToken, "imported" + secretFragment} {
			actual := new(mockGateway).serve(t, http.MethodPost, "/v1/tokens", strings.NewReader(strings.ReplaceAll(template, "SECRET", secret)))
			assert.Equal(t, http.StatusBadRequest, actual.Code, template)
			assert.Contains(t, actual.Body.String(), expected)
			assert.NotContains(t, actual.Body.String(), secretFragment)
		}
	}
}

func TestQueryErrorRepeatsNoToken(t *testing.T) {
	for _, target := range []string{"/v1/accounts?page_size=", "/v1/accounts?", "/v1/auth?", "/v1/cluster/status?"} {
		actual := new(mockGateway).serve(t, http.MethodGet, target+pastedToken, nil)
		assert.Equal(t, http.StatusBadRequest, actual.Code, target)
		assert.NotContains(t, actual.Body.String(), secretFragment)
	}
}
