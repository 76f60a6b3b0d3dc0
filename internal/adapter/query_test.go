package adapter

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIgnoredInputIsRefused(t *testing.T) {
	for _, request := range []struct{ method, target, body, expectedMessage string }{
		{http.MethodDelete, "/v1/accounts/a/b?expected_revison=3", "", "expected one of [request_id expected_revision]"},
		{http.MethodDelete, "/v1/tokens/id?revision=3", "", "unknown query parameter"},
		{http.MethodDelete, "/v1/accounts/a?name=b", "", "unknown query parameter"},
		{http.MethodDelete, "/v1/nodes/a1?dry_run=true", "", "takes no query parameter"},
		{http.MethodDelete, "/v1/accounts/a", `{"expected_revision": "3"}`, "takes no body"},
		{http.MethodGet, "/v1/accounts?prefix=a", "", "range.prefix"},
		{http.MethodGet, "/v1/accounts?range.prefx=a", "", "unknown query parameter"},
		{http.MethodPatch, "/v1/accounts/a?expected_revision=3", "{}", "takes no query parameter"},
		{http.MethodPatch, "/v1/accounts/a?expected_revision=3;", "{}", "parse the query"},
	} {
		// A body that is no strings.Reader has an unknown length.
		for _, body := range []io.Reader{strings.NewReader(request.body), io.MultiReader(strings.NewReader(request.body))} {
			response := (&mockGateway{}).serve(t, request.method, request.target, body)
			require.Equal(t, http.StatusBadRequest, response.Code, request.target)
			require.Contains(t, response.Body.String(), request.expectedMessage, request.target)
		}
	}
}

func TestKnownQueryParametersReachTheMethod(t *testing.T) {
	for route, expectedMethod := range map[string]string{
		"DELETE /v1/accounts/a/b?expected_revision=3&request_id=x": "DeleteAccount",
		"DELETE /v1/tokens/id?expectedRevision=3":                  "DeleteToken",
		"GET /v1/accounts/a?allow_stale=true":                      "GetAccount",
		"GET /v1/tokens/id?allow_stale=true":                       "GetToken",
		"GET /v1/accounts?range.prefix=a/&pageSize=1":              "ListAccounts",
		"GET /v1/tokens?account=a":                                 "ListTokens",
	} {
		method, target, _ := strings.Cut(route, " ")
		require.Contains(t, (&mockGateway{}).serve(t, method, target, nil).Body.String(), "method "+expectedMethod+" not implemented", route)
	}
}
