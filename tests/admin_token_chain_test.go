package tests

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/knownbug"
)

const mintedAdminCount = 3

// adminChain is a stolen operator certificate, and the admin tokens that it has issued.
type adminChain struct {
	thief, last string
	principals  []string
	lastClient  *client.Client
	// targetTime precedes those tokens.
	targetTime time.Time
}

func (c *restoreCluster) writeWith(writer *client.Client, operation client.Operation) client.WriteResult {
	results, err := writer.WriteBatch(c.ctx, []client.Operation{operation})
	require.NoError(c.t, err)
	return results[0].WriteResult
}

func (c *restoreCluster) mintAdminChain() (chain adminChain) {
	scopes := []string{"tessaly:revoke", "tessaly:write"}
	for index := range mintedAdminCount {
		chain.targetTime = c.commitWrite(client.CreateAccount{Name: fmt.Sprint("admin/", index), Scopes: scopes}).CommitTime
	}
	chain.thief = "operator:operator"
	for index := range mintedAdminCount {
		minted := c.commitWrite(client.IssueToken{Account: fmt.Sprint("admin/", index), Scopes: scopes})
		chain.last, chain.lastClient = "token:"+minted.TokenID, c.openAdminClient(minted.Token)
		chain.principals = append(chain.principals, chain.last)
	}
	return chain
}

func TestWritesOfAThiefsAdminTokensCountAsItsOwn(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 3})
	for _, name := range []string{"pay/minted", "pay/changed", "pay/untouched"} {
		c.commitWrite(client.CreateAccount{Name: name})
	}
	victim := c.commitWrite(client.IssueToken{Account: "pay/changed", Document: []byte("original")})
	_, writeAsTeam := c.createWriter("admin/team")
	chain := c.mintAdminChain()
	minted := c.writeWith(chain.lastClient, client.IssueToken{Account: "pay/minted", TTL: time.Hour})
	child := writeAsTeam(client.IssueToken{Account: "pay/minted", ParentID: minted.TokenID, TTL: time.Minute * 30})
	c.writeWith(chain.lastClient, client.UpdateAccount{Name: "pay/changed", Scopes: &[]string{"root"}})
	c.writeWith(chain.lastClient, client.UpdateToken{TokenID: victim.TokenID, Document: []byte("damaged")})
	c.writeWith(chain.lastClient, client.RevokeToken{TokenID: victim.TokenID})
	legitimate := writeAsTeam(client.IssueToken{Account: "pay/minted"})
	untouched := writeAsTeam(client.IssueToken{Account: "pay/untouched"})
	c.waitForArchive(untouched.CommitTime)
	target := formatTime(chain.targetTime)

	var plan struct {
		LegitimateTokensRemoved int               `json:"legitimate_tokens_removed"`
		RemovedTokens           map[string]int    `json:"removed_tokens_by_issuer"`
		DescendantPrincipals    map[string]string `json:"descendant_principals"`
	}
	diffPath := filepath.Join(t.TempDir(), "diff.jsonl")
	c.vaultRunner.decodeJSON(&plan, exitSuccess, "restore", "plan", "--prefix", "pay/", "--to", target, "--changed-by", chain.thief, "--diff-file", diffPath)
	assert.Equal(t, []int{1, 2}, []int{plan.LegitimateTokensRemoved, plan.RemovedTokens[chain.thief]})
	assert.Equal(t, map[string]string{chain.last: chain.thief}, plan.DescendantPrincipals)
	diff, err := os.ReadFile(diffPath)
	require.NoError(t, err)
	lines := decodeLines[diffOutput](t, string(diff))
	assert.Len(t, lines, 5)
	for _, line := range lines {
		assert.Equal(t, line.TokenID == legitimate.TokenID, line.UndoesOtherWriter, "%+v", line)
	}

	var issued struct {
		TokenCount int `json:"token_count"`
	}
	c.runner.decodeJSON(&issued, exitSuccess, "token", "revoke", "--issued-by", chain.thief, "--since", target, "--dry-run")
	assert.Equal(t, mintedAdminCount+2, issued.TokenCount)

	listPath := filepath.Join(t.TempDir(), "revoked.jsonl")
	c.vaultRunner.runText(exitSuccess, "vault", "revocations", "--principal", chain.thief, "--from", target, "--output", listPath)
	list, err := os.ReadFile(listPath)
	require.NoError(t, err)
	assert.Regexp(t, victim.TokenID+".*original", string(list))

	c.restorePrefix("pay/", chain.targetTime, "--changed-by", chain.thief)
	c.requireInvalid(minted.Token, client.InvalidUnknown)
	c.requireInvalid(child.Token, client.InvalidUnknown)
	c.requireValid(untouched.Token)
	account, err := c.operator.GetAccount(c.ctx, "pay/changed")
	require.NoError(t, err)
	require.Empty(t, account.Scopes)
}

func TestBlockCoversAThiefsAdminTokens(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 3})
	c.commitWrite(client.CreateAccount{Name: "pay/a"})
	_, writeAsTeam := c.createWriter("admin/team")
	chain := c.mintAdminChain()
	minted := c.writeWith(chain.lastClient, client.IssueToken{Account: "pay/a", TTL: time.Hour})
	c.waitForArchive(writeAsTeam(client.DeleteToken{TokenID: minted.TokenID}).CommitTime)
	_, stderr := c.runner.runText(exitFailure, "restore", "run", "--prefix", "pay/", "--to", formatTime(minted.CommitTime), "--block", chain.thief, "--yes")
	assert.Contains(t, stderr, "--accept-reinstated-writes")

	c.runner.runText(exitSuccess, "token", "revoke", chain.principals[0])
	for range 2 {
		var job struct {
			BlockedPrincipals []string `json:"blocked_principals"`
		}
		c.runner.decodeJSON(&job, exitSuccess,
			"restore", "open", "--job", "restore-chain", "--prefix", "pay/", "--to", formatTime(chain.targetTime), "--block", chain.thief, "--yes")
		assert.Equal(t, slices.Concat([]string{chain.thief}, chain.principals[1:]), job.BlockedPrincipals)
	}
	_, err := chain.lastClient.WriteBatch(c.ctx, []client.Operation{client.IssueToken{Account: "pay/a", TTL: time.Hour}})
	require.ErrorContains(t, err, "is blocked by restore")
}

func TestDividedCopyTracesAThiefsAdminTokenOnItsOtherNode(t *testing.T) {
	const accountCount = 24
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 4})
	profile := "TESSALY_VAULT_CONFIG=" + c.startDividedCopy()
	c.vaultRunner.environment, c.runner.environment = []string{profile}, append(c.runner.environment, profile)
	c.writeInBulk(accountCount, func(index int) client.Operation { return client.CreateAccount{Name: formatBulkName(index)} })
	chain := c.mintAdminChain()
	var minted client.WriteResult
	for index := range accountCount {
		minted = c.writeWith(chain.lastClient, client.IssueToken{Account: formatBulkName(index)})
	}
	c.waitForArchive(c.commitWrite(client.RotateToken{TokenID: minted.TokenID}).CommitTime)

	var issued issuerRevocationOutput
	c.runner.decodeJSON(&issued, exitSuccess, "token", "revoke", "--issued-by", chain.last, "--since", formatTime(chain.targetTime), "--dry-run")
	require.Equal(t, accountCount+1, issued.TokenCount)
	require.EqualValues(t, accountCount+1, c.restorePrefix("app/", chain.targetTime, "--changed-by", chain.thief).TokensRemoved)
}

func TestBlockWithoutAVaultProfileCoversAThiefsAdminTokens(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	c.commitWrite(client.CreateAccount{Name: "pay/a"})
	chain := c.mintAdminChain()
	c.liveRunner.runRestoreCommand(exitSuccess, "open", "--prefix", "pay/", "--to", formatTime(chain.targetTime), "--block", chain.thief, "--yes")
	_, err := chain.lastClient.WriteBatch(c.ctx, []client.Operation{client.IssueToken{Account: "pay/a", TTL: time.Hour}})
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.ErrorContains(t, err, "is blocked by restore") })
}

func TestBlockedDescendantDoesNotRestrictItsAccount(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	scopes, isDisabled := []string{"tessaly:write"}, true
	var legitimate, minted [2]client.WriteResult
	for index := range legitimate {
		c.commitWrite(client.CreateAccount{Name: fmt.Sprint("pay/", index), Scopes: scopes})
		legitimate[index] = c.commitWrite(client.IssueToken{Account: fmt.Sprint("pay/", index)})
	}
	for index := range minted {
		minted[index] = c.commitWrite(client.IssueToken{Account: fmt.Sprint("pay/", index), Scopes: scopes})
		c.commitWrite(client.DeleteToken{TokenID: legitimate[index].TokenID})
		c.waitForArchive(c.commitWrite(client.UpdateAccount{Name: fmt.Sprint("pay/", index), Disabled: &isDisabled}).CommitTime)
	}
	c.restorePrefix("pay/", legitimate[1].CommitTime, "--block", "operator:operator", "--block", "token:"+minted[1].TokenID)
	c.requireValid(legitimate[0].Token)
	c.requireInvalid(minted[0].Token, client.InvalidUnknown)
	// The account of a token that --block names still gets no access back.
	c.requireInvalid(legitimate[1].Token, client.InvalidUnknown)
}
