package tests

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

type diffOutput struct {
	Action            string   `json:"action"`
	Account           string   `json:"account"`
	TokenID           string   `json:"token_id"`
	Writers           []string `json:"writers"`
	IssuedBy          string   `json:"issued_by"`
	UndoesOtherWriter bool     `json:"undoes_other_writer"`
}

type issuerRevocationOutput struct {
	TokenCount   int `json:"token_count"`
	RevokedCount int `json:"revoked_count"`
	Gaps         []struct {
		Reason string `json:"reason"`
	} `json:"gaps"`
}

// A thief grants a scope and mints tokens, and a job deletes accounts, amid legitimate writes.
func TestTheftAndRunawayJobAreUndoneInSixCommands(t *testing.T) {
	const accountCount, stolenCount, deletedStart = 60, 10, 30
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 3})
	thief, writeAsThief := c.createWriter("admin/provisioner")
	job, writeAsJob := c.createWriter("admin/cleanup")
	team, writeAsTeam := c.createWriter("admin/team")
	formatName := func(index int) string { return fmt.Sprint("pay/", index) }
	c.writeInBulk(accountCount, func(index int) client.Operation { return client.CreateAccount{Name: formatName(index)} })
	var issued []client.WriteResult
	var expectedLosses []string
	for index := range stolenCount {
		writeAsThief(client.UpdateAccount{Name: formatName(index), Scopes: &[]string{"root"}})
		issued = append(issued, writeAsThief(client.IssueToken{Account: formatName(index)}))
		expectedLosses = append(expectedLosses, writeAsTeam(client.IssueToken{Account: formatName(index)}).TokenID)
	}
	untouched := writeAsTeam(client.IssueToken{Account: formatName(stolenCount)})
	beforeHiding := issued[len(issued)-1].CommitTime
	writeAsThief(client.DeleteToken{TokenID: issued[0].TokenID})
	issued = append(issued, c.commitWrite(client.RotateToken{TokenID: issued[1].TokenID}))
	expectedLosses = append(expectedLosses, issued[stolenCount].TokenID)
	for index := deletedStart; index < accountCount; index++ {
		writeAsJob(client.DeleteAccount{Name: formatName(index)})
	}

	events := c.vaultRunner.listEvents("--prefix", "pay/", "--from", "1h ago")
	grant := events[slices.IndexFunc(events, func(event eventOutput) bool { return slices.Contains(event.AddedScopes, "root") })]
	deletion := events[slices.IndexFunc(events, func(event eventOutput) bool { return event.Operation == "delete_account" })]
	require.Equal(t, []string{thief, "admin/provisioner", job}, []string{grant.Principal, grant.PrincipalAccount, deletion.Principal})
	target := formatTime(grant.CommitTime.Add(-time.Nanosecond))
	revokeIssued := []string{"token", "revoke", "--issued-by", thief, "--since", target, "--yes"}
	require.Contains(t, c.runner.runJSON(exitFailure, revokeIssued...).Error.Message, "still valid")

	c.runner.runText(exitSuccess, "token", "revoke", thief)
	c.runner.runText(exitSuccess, "token", "revoke", job)
	var revocation issuerRevocationOutput
	c.runner.decodeJSON(&revocation, exitSuccess, append(revokeIssued, "--dry-run")...)
	require.Equal(t, []int{len(issued), 0}, []int{revocation.TokenCount, revocation.RevokedCount})
	c.requireValid(issued[2].Token)
	c.runner.decodeJSON(&revocation, exitSuccess, revokeIssued...)
	require.Equal(t, len(issued), revocation.RevokedCount)

	var plan struct {
		LegitimateTokensRemoved int            `json:"legitimate_tokens_removed"`
		RemovedTokens           map[string]int `json:"removed_tokens_by_issuer"`
	}
	diffPath := filepath.Join(t.TempDir(), "diff.jsonl")
	flags := []string{"--prefix", "pay/", "--to", target, "--changed-by", thief, "--changed-by", job}
	c.vaultRunner.decodeJSON(&plan, exitSuccess, append([]string{"restore", "plan", "--diff-file", diffPath}, flags...)...)
	require.Equal(t, len(expectedLosses), plan.LegitimateTokensRemoved)
	require.Equal(t, stolenCount, plan.RemovedTokens[team])
	diff, err := os.ReadFile(diffPath)
	require.NoError(t, err)
	actionCounts, losses := map[string]int{}, []string(nil)
	for _, line := range decodeLines[diffOutput](t, string(diff)) {
		if actionCounts[line.Action]++; line.UndoesOtherWriter {
			losses = append(losses, line.TokenID)
		}
	}
	require.ElementsMatch(t, expectedLosses, losses)
	report := c.runner.runRestoreCommand(exitSuccess, append([]string{"run", "--yes"}, flags...)...)
	require.EqualValues(t, report.TokensRemoved, actionCounts["remove"])
	require.Equal(t, map[string]int{"recreate": accountCount - deletedStart, "revert": stolenCount, "remove": 2 * stolenCount}, actionCounts)

	require.Len(t, c.listAccountNames("pay/"), accountCount)
	c.requireValid(untouched.Token)
	// A restore to the middle of the theft brings back none of its tokens.
	c.restorePrefix("pay/", beforeHiding)
	for _, stolen := range issued {
		c.requireInvalid(stolen.Token, client.InvalidRevoked)
	}
	c.vaultRunner.runText(exitUsage, append([]string{"restore", "plan", "--diff-file", diffPath}, flags...)...)
}

func TestRevocationByIssuerNeedsAVaultThatHasEveryWrite(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	thief, writeAsThief := c.createWriter("admin/thief")
	c.waitForArchive(c.commitWrite(client.CreateAccount{Name: "pay/a"}).CommitTime)
	require.NoError(t, c.Isolate("vault"))
	issued := writeAsThief(client.IssueToken{Account: "pay/a"})
	c.runner.runText(exitSuccess, "token", "revoke", thief)
	command := []string{"token", "revoke", "--issued-by", thief, "--since", "1h ago", "--yes"}
	c.runner.runText(exitUnavailable, command...)
	c.runner.runText(exitFailure, "token", "revoke", "--issued-by", "client:job", "--since", "1h ago", "--yes")

	require.NoError(t, c.Heal())
	c.waitForCompleteHistory(time.Now())
	c.runner.runText(exitSuccess, append(command, "--timeout", "1m")...)
	c.requireInvalid(issued.Token, client.InvalidRevoked)
}
