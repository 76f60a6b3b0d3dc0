package tests

import (
	"context"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/oauth2"
	"golang.org/x/oauth2/clientcredentials"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// The library renews a token that expires within 10 s, so it uses each of these for about a second.
func TestOAuthLibraryRenewsItsTokenTenTimes(t *testing.T) {
	c := startRestoreCluster(t, devcluster.Options{ShardCount: 2})
	c.createAccountWithToken(ledgerAccount, "read")
	secret, caller := c.commitWrite(client.IssueToken{Account: ledgerAccount, ClientSecret: true}), c.openWorkloadCaller("b1")
	configuration := clientcredentials.Config{
		ClientID: ledgerAccount, ClientSecret: secret.Token, TokenURL: caller.baseURL + "/oauth2/token", EndpointParams: url.Values{"expires_in": {"11"}},
	}
	source, tokens := configuration.TokenSource(context.WithValue(c.ctx, oauth2.HTTPClient, caller.httpClient)), map[string]bool{}
	c.waitUntil(func() error {
		obtained, err := source.Token()
		if err != nil {
			return err
		}
		result := c.checkUntilAnswered(c.operator, obtained.AccessToken)
		require.True(t, result.Valid || time.Now().After(obtained.Expiry.Add(-time.Second)), "reason=%s", result.Reason)
		tokens[obtained.AccessToken] = true
		return expectTrue(len(tokens) > 10, "token_count=%d", len(tokens))
	})

	events := c.vaultRunner.listEvents("--principal", "token:"+secret.TokenID)
	require.GreaterOrEqual(t, len(events), len(tokens))
	require.Equal(t, []string{"issue_token", ledgerAccount}, []string{events[0].Operation, events[0].PrincipalAccount})
}
