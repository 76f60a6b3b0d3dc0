package tests

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func TestEveryProtocolGivesTheSameVerdicts(t *testing.T) {
	runOnBothPaths(t, devcluster.Options{}, func(t *testing.T, c *testCluster) {
		valid := c.createAccountWithProtocolToken(ledgerAccount, "ledger:read", "ledger:write")
		expired := c.issueProtocolToken(ledgerAccount, 2*time.Second)
		revoked := c.issueProtocolToken(ledgerAccount, 0)
		c.commitWrite(client.RevokeToken{TokenID: revoked.TokenID})
		unknown, _ := token.Generate(token.SlotOf(ledgerAccount), token.ExpiryAt(time.Now().Add(time.Hour)))
		invalidTokens := map[string]string{
			"revoked": revoked.Token, "expired": expired.Token, "unknown": unknown, "malformed": valid.Token[1:],
			"outside the prefix": c.createAccountWithProtocolToken("search/indexer").Token,
		}
		certificateCaller := c.openProtocolCaller("a1", c.issueClientCertificate("proxy", "tessaly:check:payments/"))
		tokenCaller := c.openTokenCaller("a1", "Bearer "+c.createAccountWithToken("services/checker", "tessaly:check:payments/").Token)
		anonymous, unprivileged := c.openTokenCaller("a1", ""), c.openProtocolCaller("a1", c.issueClientCertificate("reader", "tessaly:read"))
		c.waitUntil(func() error {
			if c.checkUntilAnswered(c.openGatewayClient("a1"), expired.Token).Valid {
				return fmt.Errorf("token_id=%s has not expired", expired.TokenID)
			}
			return nil
		})
		visitCallers := func(visit func(checkProtocol, protocolCaller)) {
			for _, protocol := range checkProtocols {
				if visit(protocol, certificateCaller); protocol.acceptsAdminToken {
					visit(protocol, tokenCaller)
				}
			}
		}

		countedBefore, answerCount := c.readMetric("a1", "tessaly_gateway_checks_total"), 0
		visitCallers(func(protocol checkProtocol, caller protocolCaller) {
			caller.requireVerdict(protocol, valid.Token, newValidVerdict(ledgerAccount, "ledger:read ledger:write"), "valid")
			for description, secret := range invalidTokens {
				caller.requireVerdict(protocol, secret, verdictInvalid, description)
			}
			answerCount += 1 + len(invalidTokens)
			anonymous.requireVerdict(protocol, valid.Token, verdictDenied, "no credential")
			unprivileged.requireVerdict(protocol, valid.Token, verdictDenied, "no permission")
		})
		require.GreaterOrEqual(t, c.readMetric("a1", "tessaly_gateway_checks_total")-countedBefore, float64(answerCount))

		// Once the majority has acknowledged a revocation, the isolated gateway has no usable lease on that shard.
		require.NoError(t, c.Isolate("a1"))
		_, err := c.openGatewayClient("b1").Write(c.ctx, client.RevokeToken{TokenID: valid.TokenID})
		require.NoError(t, err)
		visitCallers(func(protocol checkProtocol, caller protocolCaller) {
			caller.requireVerdict(protocol, valid.Token, verdictUnavailable, "isolated")
			caller.requireVerdict(protocol, revoked.Token, verdictUnavailable, "isolated and revoked")
		})
		result := c.openProtocolCaller("a1", c.getOperatorFiles()).send(http.MethodPost, "/oauth2/revoke", encodeTokenForm(unknown), "Content-Type", formContentType)
		require.Equal(t, verdictUnavailable, certificateCaller.classifyRefusal(result))
	})
}

// Requests reuse buffers, and with HTTP/2 they use one connection's caller concurrently.
func TestConcurrentChecksKeepTheirOwnResults(t *testing.T) {
	runOnBothPaths(t, devcluster.Options{}, func(t *testing.T, c *testCluster) {
		caller := c.openProtocolCaller("a1", c.issueClientCertificate("proxy", "tessaly:check"))
		caller.httpClient.Transport.(*http.Transport).ForceAttemptHTTP2 = true
		var workers sync.WaitGroup
		defer workers.Wait()
		secrets := make(map[string]string)
		for index := range 4 {
			name := fmt.Sprintf("payments/%d", index)
			secrets[name] = c.createAccountWithProtocolToken(name, name).Token
		}
		for name, secret := range secrets {
			workers.Go(func() {
				for range 10 {
					for _, protocol := range checkProtocols {
						caller.requireVerdict(protocol, secret, newValidVerdict(name, name), "valid")
						caller.requireVerdict(protocol, secret[1:], verdictInvalid, "malformed")
					}
				}
			})
		}
	})
}

func TestOAuthRevocation(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	adminToken := c.createAccountWithToken("services/revoker", "tessaly:revoke:payments/").Token
	basic := "Basic " + base64.StdEncoding.EncodeToString([]byte("any-client:"+adminToken))
	revoke := func(authorization, form string) httpResult {
		return c.openTokenCaller("b1", authorization).sendUntilAnswered(http.MethodPost, "/oauth2/revoke", form, "Content-Type", formContentType)
	}
	kept, outside := c.createAccountWithToken(ledgerAccount).Token, c.createAccountWithToken("search/indexer").Token

	for description, rejected := range map[string]struct {
		authorization, form, expectedError string
		expectedStatus                     int
	}{
		"no credential":              {"", encodeTokenForm(kept), "invalid_client", http.StatusUnauthorized},
		"no credential, malformed":   {"", "token=x", "invalid_client", http.StatusUnauthorized},
		"two credentials":            {basic, encodeTokenForm(kept) + "&client_secret=" + adminToken, "invalid_client", http.StatusUnauthorized},
		"no permission":              {"Bearer " + kept, encodeTokenForm(kept), "unauthorized_client", http.StatusBadRequest},
		"no permission, malformed":   {"Bearer " + kept, "token=x", "unauthorized_client", http.StatusBadRequest},
		"account outside the prefix": {basic, encodeTokenForm(outside), "unauthorized_client", http.StatusBadRequest},
		"secret without an account":  {basic, "token=x", "unauthorized_client", http.StatusBadRequest},
		"no token":                   {basic, "token_type_hint=access_token", "invalid_request", http.StatusBadRequest},
	} {
		result := revoke(rejected.authorization, rejected.form)
		require.Equal(t, rejected.expectedStatus, result.statusCode, description)
		require.Contains(t, result.body, fmt.Sprintf(`"error":%q`, rejected.expectedError), description)
	}
	c.requireValid(kept)
	c.requireValid(outside)
	require.Equal(t, http.StatusOK, revoke(basic, "token=tsr_x").statusCode)
	require.Equal(t, http.StatusOK, revoke("Bearer "+c.createAccountWithToken("services/unrestricted", "tessaly:revoke").Token, "token=x").statusCode)

	// The revocation of a token that is invalid for another reason must outlast that reason.
	for authorization, parameters := range map[string]string{basic: "&token_type_hint=refresh_token", "Bearer " + adminToken: "", "": "&client_secret=" + adminToken} {
		secret := c.commitWrite(client.IssueToken{Account: ledgerAccount}).Token
		c.newRunner().runJSON(exitSuccess, "account", "disable", ledgerAccount, "--yes")
		require.Equal(t, http.StatusOK, revoke(authorization, encodeTokenForm(secret)+parameters).statusCode)
		c.newRunner().runJSON(exitSuccess, "account", "enable", ledgerAccount)
		c.newRunner().requireInvalid(secret, "revoked")
	}
}

func (p protocolCaller) callJSON(expectedStatus int, method, path, body string) (document map[string]any) {
	p.c.t.Helper()
	// curl sends this content type with --data.
	result := p.sendUntilAnswered(method, path, body, "Content-Type", formContentType)
	require.Equal(p.c.t, expectedStatus, result.statusCode, "%s %s: %s", method, path, result.body)
	require.NoError(p.c.t, json.Unmarshal([]byte(result.body), &document))
	return document
}

func TestJSONAPI(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	operator := c.openProtocolCaller("a1", c.getOperatorFiles())
	admin := c.openTokenCaller("b1", "Bearer "+c.createAccountWithToken("services/admin",
		"tessaly:check", "tessaly:read:payments/", "tessaly:revoke:payments/", "tessaly:write:payments/", "tessaly:grant:a").Token)
	// The name ends like a custom method.
	const name = "payments/prod/a+b:revoke"
	const accountPath = "/v1/accounts/" + name
	checkToken := func(issued map[string]any) any {
		return admin.callJSON(http.StatusOK, http.MethodPost, "/v1/check", fmt.Sprintf(`{"token": %q}`, issued["token"]))["invalid_reason"]
	}

	admin.callJSON(http.StatusOK, http.MethodPost, "/v1/accounts", fmt.Sprintf(`{"name": %q, "scopes": ["a"], "request_id": "1"}`, name))
	admin.callJSON(http.StatusConflict, http.MethodPost, "/v1/accounts", fmt.Sprintf(`{"name": %q}`, name))
	document := base64.StdEncoding.EncodeToString(make([]byte, 1<<20))
	admin.callJSON(http.StatusOK, http.MethodPatch, accountPath, fmt.Sprintf(`{"document": %q}`, document))
	require.Equal(t, document, admin.callJSON(http.StatusOK, http.MethodGet, accountPath, "")["document"])
	require.Equal(t, name, admin.callJSON(http.StatusOK, http.MethodGet, strings.Replace(accountPath, "prod/", "prod%2F", 1), "")["name"])
	require.Len(t, operator.callJSON(http.StatusOK, http.MethodGet, "/v1/accounts?range.prefix=payments/", "")["accounts"], 1)

	issued := admin.callJSON(http.StatusOK, http.MethodPost, "/v1/tokens", fmt.Sprintf(`{"account": %q, "ttl": "600s"}`, name))
	require.Equal(t, "INVALID_REASON_UNSPECIFIED", checkToken(issued))
	rotated := admin.callJSON(http.StatusOK, http.MethodPost, fmt.Sprintf("/v1/tokens/%s:rotate", issued["token_id"]), "")
	require.Equal(t, "INVALID_REASON_REVOKED", checkToken(issued))
	admin.callJSON(http.StatusConflict, http.MethodDelete, accountPath+"?expected_revision=999999999", "")
	admin.callJSON(http.StatusOK, http.MethodPost, accountPath+":revokeTokens", "")
	require.Equal(t, "INVALID_REASON_REVOKED", checkToken(rotated))
	admin.callJSON(http.StatusOK, http.MethodDelete, accountPath, "")
	admin.callJSON(http.StatusNotFound, http.MethodGet, accountPath, "")

	denied := admin.callJSON(http.StatusForbidden, http.MethodPost, "/v1/accounts", `{"name": "search/indexer"}`)
	require.Contains(t, fmt.Sprint(denied["details"]), "PERMISSION_DENIED")
	for _, path := range []string{"/v1/cluster", "/v1/node", "/v1/restores", "/v1/recovery"} {
		admin.callJSON(http.StatusForbidden, http.MethodGet, path, "")
		operator.callJSON(http.StatusOK, http.MethodGet, path, "")
	}
	admin.callJSON(http.StatusForbidden, http.MethodPost, "/v1/recovery:acceptLoss", "{}")
	require.Equal(t, false, operator.callJSON(http.StatusOK, http.MethodPost, "/v1/recovery", `{"validate_only": true}`)["metadata_lost"])
	c.openTokenCaller("a1", "").callJSON(http.StatusUnauthorized, http.MethodGet, "/v1/endpoints", "")
	require.Len(t, admin.callJSON(http.StatusOK, http.MethodGet, "/v1/endpoints", "")["endpoints"], 3)
}
