package tests

import (
	"fmt"
	"net/http"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

const pollerConnectionsMetric = "tessaly_http_check_connections"

// moveToPoller repeats sendCheck until the poller of a1 serves a connection.
func (c *testCluster) moveToPoller(sendCheck func()) {
	if runtime.GOOS != "linux" {
		return
	}
	c.waitUntil(func() error {
		for range 10 {
			sendCheck()
		}
		if count := c.readMetric("a1", pollerConnectionsMetric); count == 0 {
			return fmt.Errorf("%s=%v", pollerConnectionsMetric, count)
		}
		return nil
	})
}

// net/http serves every request of the reference, which reuses no connection.
func TestChecksOnThePollerGetTheResponsesOfNetHTTP(t *testing.T) {
	runOnBothPaths(t, devcluster.Options{}, func(t *testing.T, c *testCluster) {
		issued := c.createAccountWithProtocolToken(ledgerAccount, "ledger:read")
		secret, bearer := issued.Token, "Bearer "+issued.Token
		files := c.issueClientCertificate("proxy", "tessaly:check")
		caller, reference := c.openProtocolCaller("a1", files), c.openProtocolCaller("a1", files)
		reference.httpClient.Transport.(*http.Transport).DisableKeepAlives = true
		form, document := []string{"Content-Type", formContentType}, fmt.Sprintf(`{"token":%q}`, secret)
		requests := []struct {
			method, path, body string
			headers            []string
		}{
			{http.MethodGet, "/v1/auth?scope=ledger:read", "", []string{"Authorization", bearer}},
			{http.MethodGet, "/v1/auth?scope=ledger:write", "", []string{"Authorization", bearer}},
			{http.MethodGet, "/v1/auth?scopes=ledger:read", "", []string{"Authorization", bearer}},
			{http.MethodGet, "/v1/auth", "", nil},
			{http.MethodGet, "/v1/auth", "", []string{"Authorization", bearer, "Authorization", bearer}},
			{http.MethodGet, "/v1/auth", "", []string{"Authorization", bearer, "Tessaly_Account", "other"}},
			{http.MethodGet, "/v1/auth", "", []string{"Authorization", bearer, "Cookie", strings.Repeat("c", 20<<10)}},
			{http.MethodPut, "/v1/auth//orders/../livez?page=2", "ignored", []string{"Authorization", bearer}},
			{http.MethodPost, "/oauth2/introspect", encodeTokenForm(secret), form},
			{http.MethodPost, "/oauth2/introspect", encodeTokenForm(secret) + "&token_type_hint=" + strings.Repeat("h", 2000), form},
			{http.MethodPost, "/oauth2/introspect", encodeTokenForm(secret) + "&client_secret=other", form},
			{http.MethodPost, "/oauth2/introspect", encodeTokenForm(secret), nil},
			{http.MethodPost, "/v1/check", document, nil},
			{http.MethodPost, "/v1/check", document, []string{"Sec-Fetch-Site", "cross-site"}},
			{http.MethodPost, "/v1/check", document, []string{"Authorization", bearer}},
			{http.MethodPost, "/v1/check", `{"token":"\u0041"}`, []string{"Te", "trailers"}},
			{http.MethodPost, "/v1/check", `{"token":`, nil},
			{http.MethodPost, "/v1/tokenreview", encodeTokenReview(secret), nil},
			{http.MethodGet, "/livez", "", nil},
		}
		compareResponses := func() {
			for _, request := range requests {
				c.moveToPoller(func() { caller.send(http.MethodGet, "/v1/auth", "") })
				expected := reference.sendUntilAnswered(request.method, request.path, request.body, request.headers...)
				actual := caller.sendUntilAnswered(request.method, request.path, request.body, request.headers...)
				for _, name := range []string{"Date", "Connection", "Content-Length"} {
					expected.header.Del(name)
					actual.header.Del(name)
				}
				require.Equal(t, expected, actual, "%s %s", request.method, request.path)
			}
		}
		compareResponses()
		c.commitWrite(client.RevokeToken{TokenID: issued.TokenID})
		compareResponses()
	})
}

func TestConnectionOnThePollerLosesAccessWithItsAdminToken(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	secret, admin := c.createAccountWithProtocolToken(ledgerAccount).Token, c.createAccountWithToken("services/checker", "tessaly:check")
	caller := c.openTokenCaller("a1", "Bearer "+admin.Token)
	c.moveToPoller(func() { caller.requireVerdict(checkProtocols[0], secret, newValidVerdict(ledgerAccount, ""), "valid") })
	c.commitWrite(client.RevokeToken{TokenID: admin.TokenID})
	caller.requireVerdict(checkProtocols[0], secret, verdictDenied, "revoked caller")
}
