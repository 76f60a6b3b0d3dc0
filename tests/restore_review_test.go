package tests

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func TestReviewOfAJobIsItsDiffAtTheFence(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 3})
	target := c.commitWrite(client.CreateAccount{Name: "shop/old"}).CommitTime
	c.commitWrite(client.CreateAccount{Name: "shop/before-fence"})
	jobID := c.openRestore("shop/", target)
	c.waitForArchive(c.commitWrite(client.CreateAccount{Name: "shop/after-fence"}).CommitTime)

	var plan struct {
		JobID           string `json:"job_id"`
		AccountsRemoved int    `json:"accounts_removed"`
	}
	diffPath := filepath.Join(t.TempDir(), "diff.jsonl")
	c.vaultRunner.decodeJSON(&plan, exitSuccess, "restore", "plan", "--job", jobID, "--diff-file", diffPath)
	require.Equal(t, []any{jobID, 1}, []any{plan.JobID, plan.AccountsRemoved})
	diff, err := os.ReadFile(diffPath)
	require.NoError(t, err)
	require.Equal(t, "shop/before-fence", decodeLines[diffOutput](t, string(diff))[0].Account)
	c.vaultRunner.runText(exitUsage, "restore", "plan", "--job", jobID, "--prefix", "other/")
	c.vaultRunner.runText(exitUsage, "restore", "plan", "--prefix", "other/")
	c.vaultRunner.runText(exitFailure, "restore", "plan", "--job", "restore-absent")

	approval, err := c.vaultRunner.buildCommand("restore", "approve", jobID, "--wait").CombinedOutput()
	require.NoError(t, err, "%s", approval)
	require.Contains(t, string(approval), "0 to recreate, 0 to revert, 1 to remove")
	require.Equal(t, []string{"shop/after-fence", "shop/old"}, c.listAccountNames("shop/"))
}

func TestTokensFromAThiefsClientSecretAreNotLegitimate(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 2})
	thief, writeAsThief := c.createWriter("admin/provisioner")
	c.commitWrite(client.CreateAccount{Name: "pay/api"})
	provisioned := writeAsThief(client.IssueToken{Account: "pay/api", ClientSecret: true})
	stolen := writeAsThief(client.IssueToken{Account: "pay/api", ClientSecret: true})
	legitimate := c.commitWrite(client.IssueToken{Account: "pay/api", ParentID: provisioned.TokenID, TTL: time.Hour})
	child := c.commitWrite(client.IssueToken{Account: "pay/api", ParentID: stolen.TokenID, TTL: time.Hour})
	c.commitWrite(client.IssueToken{Account: "pay/api", ParentID: child.TokenID, TTL: time.Minute * 30})

	var plan struct {
		LegitimateTokensRemoved int            `json:"legitimate_tokens_removed"`
		RemovedTokens           map[string]int `json:"removed_tokens_by_issuer"`
	}
	diffPath := filepath.Join(t.TempDir(), "diff.jsonl")
	c.vaultRunner.decodeJSON(&plan, exitSuccess,
		"restore", "plan", "--prefix", "pay/", "--to", formatTime(provisioned.CommitTime), "--changed-by", thief, "--diff-file", diffPath)
	require.Equal(t, []int{1, 3}, []int{plan.LegitimateTokensRemoved, plan.RemovedTokens[thief]})
	diff, err := os.ReadFile(diffPath)
	require.NoError(t, err)
	for _, line := range decodeLines[diffOutput](t, string(diff)) {
		require.Equal(t, line.TokenID == legitimate.TokenID, line.UndoesOtherWriter, "%+v", line)
	}
}

// mistypePrincipal changes one character of a token principal's digest.
func mistypePrincipal(principal string) string {
	index, replacement := len(principal)-5, "a"
	if strings.HasPrefix(principal[index:], replacement) {
		replacement = "b"
	}
	return principal[:index] + replacement + principal[index+1:]
}

func TestMistypedPrincipalIsRefused(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 2})
	thief, writeAsThief := c.createWriter("admin/thief")
	idle, _ := c.createWriter("admin/idle")
	target := formatTime(c.commitWrite(client.CreateAccount{Name: "pay/api"}).CommitTime)
	stolen := writeAsThief(client.IssueToken{Account: "pay/api"})
	restore := []string{"restore", "run", "--yes", "--prefix", "pay/", "--to", target, "--changed-by", thief}
	revoke := []string{"token", "revoke", "--yes", "--certificate-denied", "--since", target, "--issued-by"}
	for _, principal := range []string{mistypePrincipal(thief), "client:absent"} {
		require.Contains(t, c.runner.runJSON(exitFailure, append(restore, "--changed-by", principal)...).Error.Message, "nothing matched principal="+principal)
		require.Contains(t, c.runner.runJSON(exitFailure, append(revoke, principal)...).Error.Message, "nothing matched principal="+principal)
		require.Contains(t, c.runner.runJSON(exitFailure, append(restore, "--block", principal)...).Error.Message, "nothing matched principal="+principal)
		jobID := c.liveRunner.runRestoreCommand(exitSuccess, "open", "--yes", "--prefix", "pay/", "--to", target, "--block", principal).JobID
		require.Contains(t, c.vaultRunner.runJSON(exitFailure, "restore", "approve", jobID).Error.Message, "nothing matched principal="+principal)
		c.liveRunner.runRestoreCommand(exitSuccess, "cancel", jobID)
	}
	c.requireValid(stolen.Token)

	// A known principal without a matching write is no error, so that both commands are safe to repeat.
	var result struct {
		MatchedNothing bool `json:"matched_nothing"`
	}
	c.runner.runText(exitSuccess, "token", "revoke", idle)
	c.runner.decodeJSON(&result, exitSuccess, append(revoke, idle)...)
	require.True(t, result.MatchedNothing)
	c.runner.runText(exitSuccess, restore...)
	c.runner.runText(exitSuccess, append(restore, "--block", idle)...)
}
