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
		{http.MethodDelete, "/v1/accounts/a/b?expected_revison=3", "", "expected one of [request_id expected_revision if_revision]"},
		{http.MethodPatch, "/v1/accounts/a", `{"disabled": true, "if_revision": null}`, "if_revision is zero"},
		{http.MethodDelete, "/v1/tokens/id?revision=3", "", "unknown query parameter"},
		{http.MethodDelete, "/v1/accounts/a?name=b", "", "unknown query parameter"},
		{http.MethodDelete, "/v1/nodes/a1?dry_run=true", "", "takes no query parameter"},
		{http.MethodDelete, "/v1/accounts/a", `{"expected_revision": "3"}`, "takes no body"},
		{http.MethodGet, "/v1/accounts?prefix=a", "", "range.prefix"},
		{http.MethodGet, "/v1/accounts?range.prefx=a", "", "unknown query parameter"},
		{http.MethodPatch, "/v1/accounts/a?expected_revision=3", "{}", "takes no query parameter"},
		{http.MethodPatch, "/v1/accounts/a?expected_revision=3;", "{}", "parse the query"},
		{http.MethodDelete, "/v1/accounts/a?expected_revision=3&expectedRevision=4", "", "is repeated"},
		{http.MethodDelete, "/v1/accounts/a?expected_revision=3&expected_revision=4", "", "is repeated"},
		{http.MethodDelete, "/v1/accounts/a?expected_revision=0", "", "restricts nothing"},
		{http.MethodDelete, "/v1/tokens/id?expectedRevision=", "", "restricts nothing"},
		{http.MethodGet, "/v1/accounts?range.prefix=", "", "restricts nothing"},
		{http.MethodPatch, "/v1/accounts/a", `{"disabled": true, "expected_revision": 0}`, "expected_revision is zero"},
		{http.MethodPatch, "/v1/accounts/a", `{"disabled": true, "expectedRevision": null}`, "expected_revision is zero"},
		{http.MethodPost, "/v1/tokens", `{"account": "a", "ttl": "1s", "scopes": []}`, "scopes is zero or empty"},
		{http.MethodPost, "/v1/check", `{"token": "a", "scope": ""}`, "scope is zero or empty"},
		{http.MethodPost, "/v1/tokens:import", `{"tokens": [{"account": "a", "scopes": []}]}`, "scopes is zero or empty"},
		{http.MethodPost, "/v1/batch", `{"operations": [{}, {"delete_account": {"name": "a", "expected_revision": "0"}}]}`, "expected_revision is zero"},
		{http.MethodPost, "/v1/restores", `{"specification": {"range": {"prefix": ""}}}`, "prefix is zero or empty"},
		{http.MethodPost, "/v1/tokens/first:revoke", `{"token_id": "second"}`, "token_id has different values"},
		{http.MethodPost, "/v1/accounts/a:revokeTokens", `{"account": "b"}`, "account has different values"},
		{http.MethodPost, "/v1/accounts", `{"name": "a"} {"name": "b"}`, "unexpected"},
		{http.MethodPost, "/v1/tokenreview", strings.Replace(reviewBody, `"token"`, `"token": "other", "token"`, 1), "at most one token"},
	} {
		// A body that is no strings.Reader has an unknown length.
		for _, body := range []io.Reader{strings.NewReader(request.body), io.MultiReader(strings.NewReader(request.body))} {
			response := (&mockGateway{}).serve(t, request.method, request.target, body)
			require.Equal(t, http.StatusBadRequest, response.Code, request.target)
			require.Contains(t, response.Body.String(), request.expectedMessage, request.target)
			require.NotContains(t, response.Body.String(), "callback:", request.target)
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

func TestHarmlessZeroValuesReachTheMethod(t *testing.T) {
	for _, request := range []struct{ method, target, body, expectedMethod string }{
		{http.MethodGet, "/v1/accounts?range.prefix=0&page_token=&page_size=0", "", "ListAccounts"},
		{http.MethodPost, "/v1/accounts", `{"name": "a", "scopes": [], "disabled": false}`, "CreateAccount"},
		{http.MethodPatch, "/v1/accounts/a", `{"name": "a", "scopes": {"scopes": []}}`, "UpdateAccount"},
		{http.MethodPost, "/v1/accounts/a:revoke", "", "RevokeAccount"},
	} {
		response := (&mockGateway{}).serve(t, request.method, request.target, strings.NewReader(request.body))
		require.Contains(t, response.Body.String(), "method "+request.expectedMethod+" not implemented")
	}
}
