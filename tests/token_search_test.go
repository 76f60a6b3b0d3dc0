package tests

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

type listedTokenOutput struct {
	TokenID      string    `json:"token_id"`
	LastUse      string    `json:"last_use"`
	LastUsedTime time.Time `json:"last_used_time"`
}

func (r commandRunner) listTokens(args ...string) map[string]listedTokenOutput {
	var output struct{ Tokens []listedTokenOutput }
	r.decodeJSON(&output, exitSuccess, append([]string{"token", "list"}, args...)...)
	tokens := map[string]listedTokenOutput{}
	for _, listed := range output.Tokens {
		require.NotContains(r.t, tokens, listed.TokenID)
		tokens[listed.TokenID] = listed
	}
	return tokens
}

func TestTokensAreFoundByEffectiveScopeAndExpiry(t *testing.T) {
	const accountCount, tokensPerAccount = 30, 100
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 3})
	formatName := func(index int) string { return fmt.Sprintf("team%d/%d", index%accountCount%2, index%accountCount) }
	c.writeInBulk(accountCount, func(index int) client.Operation {
		return client.CreateAccount{Name: formatName(index), Scopes: []string{"decrypt", "read"}}
	})
	c.writeInBulk(accountCount*tokensPerAccount, func(index int) client.Operation {
		number := index / accountCount
		return client.IssueToken{Account: formatName(index), TTL: time.Duration(1+number) * time.Hour, Scopes: [][]string{nil, {"read"}, {"decrypt"}, {"read"}}[number%4]}
	})
	c.commitWrite(client.UpdateAccount{Name: formatName(0), Scopes: &[]string{"read"}})
	c.commitWrite(client.DeleteAccount{Name: formatName(1)})
	c.commitWrite(client.CreateAccount{Name: formatName(1)})

	require.Len(t, c.runner.listTokens("--all"), (accountCount-1)*tokensPerAccount)
	require.Len(t, c.runner.listTokens("--all", "--scope", "decrypt"), (accountCount-2)*tokensPerAccount/2)
	require.Len(t, c.runner.listTokens("--prefix", "team0/", "--expires-within", "150m"), accountCount/2*2)
	require.Len(t, c.runner.listTokens(formatName(2), "--scope", "decrypt", "--scope", "read"), tokensPerAccount/4)
	require.Len(t, c.runner.listTokens("--all", "--limit", "7"), 7)
	c.runner.runText(exitFailure, "token", "list", "missing", "--scope", "read")
	for _, args := range [][]string{{}, {"a", "--all"}, {"--all", "--unused-for", "0s"}} {
		c.runner.runText(exitUsage, append([]string{"token", "list"}, args...)...)
	}

	reader := c.openAdminClient(c.createAccountWithToken("admin/reader", "tessaly:read:team1/").Token)
	var accounts []string
	for record, err := range reader.SearchTokens(c.ctx, client.TokenFilter{}) {
		require.NoError(t, err)
		accounts = append(accounts, record.Account)
	}
	require.Len(t, slices.Compact(accounts), accountCount/2-1)
	result := c.openProtocolCaller("a1", c.getOperatorFiles()).sendUntilAnswered(http.MethodGet, "/v1/tokens:search?scopes=read&scopes=decrypt&range.prefix=team0/&page_size=1", "")
	require.Contains(t, result.body, `"token_id"`)
}

func TestSecretThatOnlyAuthenticatesAnExchangeIsUsed(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	subject, secret := c.createAccountWithToken(ledgerAccount), c.commitWrite(client.IssueToken{Account: ledgerAccount, ClientSecret: true})
	c.openWorkloadCaller("c1").obtainToken(encodeExchangeGrant(subject.Token, "access_token") + "&client_id=" + ledgerAccount + "&client_secret=" + secret.Token)
	c.waitUntil(func() error {
		lastUse := c.newRunner().listTokens(ledgerAccount)[secret.TokenID].LastUse
		return expectTrue(lastUse == "used", "last_use=%q", lastUse)
	})
}

func TestLastUseTellsUnusedFromUnknown(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 2})
	checked, runner := c.createAccountWithToken(ledgerAccount), c.newRunner()
	unused := c.commitWrite(client.IssueToken{Account: ledgerAccount})
	secret := c.commitWrite(client.IssueToken{Account: ledgerAccount, ClientSecret: true})
	waitForUses := func(expected ...string) (tokens map[string]listedTokenOutput) {
		c.waitUntil(func() error {
			tokens = runner.listTokens(ledgerAccount)
			actual := []string{tokens[checked.TokenID].LastUse, tokens[secret.TokenID].LastUse, tokens[unused.TokenID].LastUse}
			return expectTrue(slices.Equal(actual, expected), "last_uses=%v, expected %v", actual, expected)
		})
		return tokens
	}
	startTime := time.Now().Add(-2 * time.Second)
	require.True(t, c.checkUntilAnswered(c.openGatewayClient("b1"), checked.Token).Valid)
	c.openWorkloadCaller("c1").obtainToken(encodeClientGrant(ledgerAccount, secret.Token))
	require.WithinRange(t, waitForUses("used", "used", "unused")[checked.TokenID].LastUsedTime, startTime, time.Now())
	c.waitUntil(func() error {
		tokens := runner.listTokens("--all", "--unused-for", "1s")
		_, isListed := tokens[unused.TokenID]
		return expectTrue(isListed && len(tokens) == 1, "tokens=%v", tokens)
	})

	require.NoError(t, c.StopNodes("a1", "b1", "c1"))
	c.startNodes("a1", "b1", "c1")
	require.NoError(t, c.WaitUntilReady(c.ctx))
	waitForUses("used", "used", "unused")

	// The crash may have lost a use.
	require.NoError(t, c.KillNodes("a1"))
	c.startNodes("a1")
	require.NoError(t, c.WaitUntilReady(c.ctx))
	waitForUses("used", "used", "unknown")
	require.NoError(t, c.KillNodes("a1", "b1", "c1"))
	c.startNodes("a1", "b1", "c1")
	require.NoError(t, c.WaitUntilReady(c.ctx))
	waitForUses("used", "used", "unknown")
	c.createAccountWithToken("later")
	var later client.WriteResult
	checkLaterUse := func(expected string) error {
		actual := runner.listTokens("later")[later.TokenID].LastUse
		return expectTrue(actual == expected, "last_use=%s of a token from after the crash, expected %s", actual, expected)
	}
	c.waitUntil(func() error {
		later = c.commitWrite(client.IssueToken{Account: "later"})
		return checkLaterUse("unused")
	})

	// A majority of the stores loses its files.
	for _, name := range []string{"a1", "b1"} {
		require.NoError(t, c.StopNodes(name))
		require.NoError(t, os.RemoveAll(filepath.Join(c.getNode(name).DataDirectory, "last-use")))
		c.startNodes(name)
		require.NoError(t, c.WaitUntilReady(c.ctx))
	}
	c.waitUntil(func() error { return checkLaterUse("unknown") })
	waitForUses("used", "used", "unknown")
	page, err := callUntilAnswered(c, func() (*tessalyv1.ListTokensResponse, error) {
		return tessalyv1.NewRegistryServiceClient(c.dialGateway("c1")).SearchTokens(c.ctx,
			&tessalyv1.SearchTokensRequest{Account: ledgerAccount, UnusedFor: durationpb.New(time.Since(unused.CommitTime))})
	})
	require.NoError(t, err)
	require.Empty(t, page.GetTokens())
	require.EqualValues(t, 1, page.GetUnknownUseCount())
}
