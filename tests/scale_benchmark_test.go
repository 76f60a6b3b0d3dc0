package tests

import (
	"cmp"
	"encoding/json"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// BenchmarkScale times the operations outside the check and write paths at one size and at ten times it, so that a
// cost that grows faster than its work shows. Each scenario and size has its own cluster. The steps of a scenario depend
// on each other, so a pattern may select scenarios and sizes, but not steps.
//
//	go test ./tests -run '^$' -bench Scale -benchtime 1x -timeout 2h
func BenchmarkScale(b *testing.B) {
	withoutVault := devcluster.Options{DisableVault: true}
	for _, scenario := range []struct {
		name      string
		smallSize int
		options   devcluster.Options
		run       func(c *scaleCluster, size int)
	}{
		{"accounts", 20_000, withoutVault, (*scaleCluster).measureAccounts},
		{"account_tokens", 10_000, devcluster.Options{}, (*scaleCluster).measureLargeAccount},
		{"recreations", 10_000, withoutVault, (*scaleCluster).measureRecreatedName},
		{"prefix_revocations", 2_000, withoutVault, (*scaleCluster).measurePrefixRevocations},
		{"expiring_tokens", 100_000, devcluster.Options{DisableVault: true, ConfigOverrides: map[string]any{"testing.watermark_lag": "1s"}}, (*scaleCluster).measureExpiry},
		{"stored_tokens", 200_000, withoutVault, (*scaleCluster).measureRestarts},
	} {
		for _, size := range []int{scenario.smallSize, 10 * scenario.smallSize} {
			b.Run(fmt.Sprint(scenario.name, "=", size), func(b *testing.B) { scenario.run(startScaleCluster(b, scenario.options), size) })
		}
	}
}

func requireRecordCount[Record any](b *testing.B, records iter.Seq2[Record, error], expected int) {
	var count int
	for _, err := range records {
		require.NoError(b, err)
		count++
	}
	require.Equal(b, expected, count)
}

// measureAccountListings lists accountCount accounts: the first page of the default size, and all pages.
func (c *scaleCluster) measureAccountListings(suffix string, accountCount int) {
	c.measureCalls("list_first_page"+suffix, func(int) {
		page, err := tessalyv1.NewRegistryServiceClient(c.operator.Connection()).ListAccounts(c.ctx, &tessalyv1.ListAccountsRequest{})
		require.NoError(c.b, err)
		require.NotEmpty(c.b, page.GetAccounts())
	})
	c.measureStep("list_all"+suffix, func() { requireRecordCount(c.b, c.operator.ListAccounts(c.ctx, client.KeyRange{}), accountCount) })
}

// measureAccounts imports, reads and exports accounts with documents of 256 bytes, and deletes the first 90%.
func (c *scaleCluster) measureAccounts(accountCount int) {
	var lines []byte
	for index := range accountCount {
		lines = fmt.Appendf(lines, `{"name": %q, "scopes": ["ledger:read"], "document": "%0256d"}`+"\n", formatScaleName(index), index)
	}
	file := filepath.Join(c.b.TempDir(), "accounts.jsonl")
	require.NoError(c.b, os.WriteFile(file, lines, 0o600))
	c.measureStep("import", func() { c.runCommand("account", "import", file) })
	c.measureCalls("get", func(index int) {
		_, err := c.operator.GetAccount(c.ctx, formatScaleName(index*accountCount/scaleRepeatCount))
		require.NoError(c.b, err)
	})
	c.measureAccountListings("", accountCount)
	c.measureStep("export", func() {
		require.Contains(c.b, c.runCommand("account", "export", file), fmt.Sprintf("Exported %d accounts", accountCount))
	})
	c.measureStep("delete_90_percent", func() {
		c.writeInBulk(accountCount*9/10, func(index int) client.Operation { return client.DeleteAccount{Name: formatScaleName(index)} })
	})
	c.measureAccountListings("_behind_deleted", accountCount/10)
	time.Sleep(config.DefaultNode().Store.FlushInterval.Duration + 5*time.Second)
	c.measureAccountListings("_after_flush", accountCount/10)
}

// measureTokenListings is measureAccountListings for the tokens of ledgerAccount.
func (c *scaleCluster) measureTokenListings(suffix string, tokenCount int) {
	c.measureCalls("list_first_page"+suffix, func(int) {
		page, err := tessalyv1.NewRegistryServiceClient(c.operator.Connection()).ListTokens(c.ctx, &tessalyv1.ListTokensRequest{Account: ledgerAccount})
		require.NoError(c.b, err)
		require.NotEmpty(c.b, page.GetTokens())
	})
	c.measureStep("list_all"+suffix, func() { requireRecordCount(c.b, c.operator.ListTokens(c.ctx, ledgerAccount), tokenCount) })
}

// waitForArchive waits until the vault has every write that has been acknowledged.
func (c *scaleCluster) waitForArchive() {
	for target := time.Now(); ; time.Sleep(pollInterval) {
		var status struct {
			ArchivedThrough time.Time `json:"archived_through"`
		}
		require.NoError(c.b, json.Unmarshal([]byte(c.runCommand("vault", "status", "--json")), &status))
		if status.ArchivedThrough.After(target) {
			return
		}
	}
}

// measureLargeAccount works on one account with tokenCount tokens.
func (c *scaleCluster) measureLargeAccount(tokenCount int) {
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	var tokens []client.WriteResult
	// Tokens are listed by expiry, so the first 90% of them come first.
	c.measureStep("issue", func() {
		tokens = c.writeInBulk(tokenCount, func(index int) client.Operation {
			return client.IssueToken{Account: ledgerAccount, TTL: time.Duration(1+10*index/tokenCount) * time.Hour}
		})
	})
	restoreArguments := []string{"--prefix", ledgerAccount, "--to", formatTime(time.Now())}
	measureRestore := func(suffix string) {
		c.requireValidity(tokens[0].Token, false)
		c.waitForArchive()
		c.measureStep("plan_restore"+suffix, func() { c.runCommand(append([]string{"restore", "plan"}, restoreArguments...)...) })
		c.measureStep("restore"+suffix, func() { c.runCommand(append([]string{"restore", "run"}, restoreArguments...)...) })
		c.requireValidity(tokens[0].Token, true)
	}
	c.measureCalls("get", func(index int) {
		_, err := c.operator.GetToken(c.ctx, tokens[index*tokenCount/scaleRepeatCount].TokenID)
		require.NoError(c.b, err)
	})
	c.measureTokenListings("", tokenCount)
	c.measureStep("delete_account", func() { c.commitWrite(client.DeleteAccount{Name: ledgerAccount}) })
	measureRestore("_of_account")
	c.measureStep("delete_90_percent", func() {
		c.writeInBulk(tokenCount*9/10, func(index int) client.Operation { return client.DeleteToken{TokenID: tokens[index].TokenID} })
	})
	c.measureTokenListings("_behind_deleted", tokenCount/10)
	measureRestore("_of_tokens")
	c.measureStep("revoke_tokens", func() { c.commitWrite(client.RevokeAccountTokens{Account: ledgerAccount}) })
	c.requireValidity(tokens[0].Token, false)
	c.measureStep("revoke_account", func() { c.commitWrite(client.RevokeAccount{Name: ledgerAccount}) })
}

// measureRecreatedName creates and deletes one name many times, with a token each time. The tokens stay for a day.
func (c *scaleCluster) measureRecreatedName(recreationCount int) {
	cycle := []client.Operation{client.CreateAccount{Name: ledgerAccount}, client.IssueToken{Account: ledgerAccount}, client.DeleteAccount{Name: ledgerAccount}}
	c.measureStep("recreate", func() {
		const cyclesPerBatch = 500
		var operations []client.Operation
		for range cyclesPerBatch {
			operations = append(operations, cycle...)
		}
		for range recreationCount / cyclesPerBatch {
			_, err := c.operator.WriteBatch(c.ctx, operations)
			require.NoError(c.b, err)
		}
	})
	c.measureRestart("restart", c.StopNodes)
}

// measurePrefixRevocations revokes prefixes that cover no account and have every length that the names have. It then
// revokes one that covers ten times as many tokens as there are revocations.
func (c *scaleCluster) measurePrefixRevocations(revocationCount int) {
	const checkCount = 1_000_000
	tokens, nameLength := c.loadTokens(10*revocationCount), len(formatScaleName(0))
	formatPrefix := func(index int) string {
		if length := 1 + index%nameLength; index < nameLength {
			return strings.Repeat("x", length)
		}
		return fmt.Sprintf("x%0*d", index%nameLength, index)
	}
	measureRequests := func(suffix string) {
		c.measureStep("check_million"+suffix, func() { c.checkInBulk(checkCount, tokens) })
		c.measureCalls("get_token"+suffix, func(index int) {
			_, err := c.operator.GetToken(c.ctx, tokens[index].TokenID)
			require.NoError(c.b, err)
		})
	}
	measureRequests("_before")
	c.measureStep("revoke_all", func() {
		c.writeConcurrently(revocationCount, func(index int) client.Operation { return client.RevokePrefix{Prefix: formatPrefix(index)} })
	})
	measureRequests("_after")
	c.measureCalls("revoke_one", func(index int) { c.commitWrite(client.RevokePrefix{Prefix: formatPrefix(revocationCount + index)}) })
	c.measureStep("revoke_every_token", func() { c.commitWrite(client.RevokePrefix{Prefix: "scale/"}) })
	c.requireValidity(tokens[0].Token, false)
}

// measureExpiry lets tokenCount tokens expire in one second, and checks other tokens until the sweep has removed them.
func (c *scaleCluster) measureExpiry(tokenCount int) {
	startTime := time.Now()
	kept := c.loadTokens(tokenCount / 10)
	// That load took about a tenth of the time that the next one needs.
	const idleCheckDuration = 3 * time.Second
	expireTime := time.Now().Add(20*time.Since(startTime) + 2*idleCheckDuration)
	c.writeInBulk(tokenCount, func(index int) client.Operation {
		account := formatScaleName(index % (len(kept) / 10))
		_, tokenID := client.GenerateToken(account, expireTime)
		return client.IssueToken{Account: account, TokenID: tokenID}
	})
	time.Sleep(time.Until(expireTime.Add(-idleCheckDuration)))
	c.measureStep("until_sweep", func() { c.checkUntil(kept, func() bool { return c.countIndexedTokens() < len(kept)+tokenCount }) })
	c.measureStep("sweep", func() { c.checkUntil(kept, func() bool { return c.countIndexedTokens() == len(kept) }) })
}

// measureRestart stops c1, and times its start until it has no problem.
func (c *scaleCluster) measureRestart(name string, stop func(names ...string) error) {
	require.NoError(c.b, stop("c1"))
	c.measureStep(name, func() {
		require.NoError(c.b, c.StartNode("c1"))
		c.waitUntilHealthy("c1")
	})
}

// measureRestarts restarts a node that is both gateway and store. The crash comes first, while there is log to apply.
func (c *scaleCluster) measureRestarts(tokenCount int) {
	c.measureStep("load", func() { c.loadTokens(tokenCount) })
	c.measureRestart("restart_after_crash", c.KillNodes)
	c.measureRestart("restart", c.StopNodes)
	c.measureRestart("rebuild_from_empty_disk", func(names ...string) error { return cmp.Or(c.KillNodes(names...), c.WipeData(names[0])) })
}
