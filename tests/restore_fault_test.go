package tests

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/dataset"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

const (
	// With these values a restore is ten round trips to each shard, and slow enough to interrupt.
	bulkAccountCount = 30 * bulkBatchSize
	slowVaultDelay   = 150 * time.Millisecond
	// bulkTokenInterval is the number of accounts for each token.
	bulkTokenInterval = 150
)

// The documents of an incident are stored in two different compressed formats.
const incidentAccountDocumentBytes, incidentTokenDocumentBytes = 1 << 10, 32 << 10

// buildIncidentDocument must not initialize a package variable: the generator's corpus would then be built in every node and
// command that a test starts.
func buildIncidentDocument(size int) []byte {
	return dataset.Generator{Seed: 1}.BuildDocument(0, dataset.Shape{Content: dataset.ContentJSON, Size: size})
}

// incident is a deletion of two accounts, each with a token. The test revokes the second token.
type incident struct {
	target        time.Time
	kept, revoked client.WriteResult
}

// prepareIncident creates the accounts and waits until the vault has them.
func (c *restoreCluster) prepareIncident() incident {
	result := incident{kept: c.createAccountWithToken("app/kept"), revoked: c.createAccountWithToken("app/revoked")}
	c.commitWrite(client.UpdateToken{TokenID: result.kept.TokenID, Document: buildIncidentDocument(incidentTokenDocumentBytes)})
	result.target = c.commitWrite(client.UpdateAccount{Name: "app/kept", Document: new(buildIncidentDocument(incidentAccountDocumentBytes))}).CommitTime
	c.waitForArchive(result.target)
	return result
}

// causeIncident also revokes a token that is already deleted, and returns the last commit time.
func (c *restoreCluster) causeIncident(i incident) time.Time {
	c.commitWrite(client.UpdateAccount{Name: "app/kept", Document: new([]byte("overwritten"))})
	c.commitWrite(client.CreateAccount{Name: "app/late"})
	for _, token := range []client.WriteResult{i.kept, i.revoked} {
		c.commitWrite(client.DeleteToken{TokenID: token.TokenID})
	}
	c.commitWrite(client.DeleteAccount{Name: "app/kept"})
	c.commitWrite(client.DeleteAccount{Name: "app/revoked"})
	return c.revokeAndWatch(i.revoked).CommitTime
}

func (c *restoreCluster) restoreIncident(i incident) {
	c.t.Helper()
	job := c.restorePrefix("app/", i.target)
	require.Equal(c.t, restoreCounts{AccountsRecreated: 2, AccountsRemoved: 1, TokensRecreated: 2}, job.restoreCounts)
	c.requireValid(i.kept.Token)
	c.requireInvalid(i.revoked.Token, reasonRevoked)
	require.Equal(c.t, string(buildIncidentDocument(incidentAccountDocumentBytes)), c.runner.runJSON(exitSuccess, "account", "get", "app/kept").Document)
	require.Equal(c.t, string(buildIncidentDocument(incidentTokenDocumentBytes)), c.runner.runJSON(exitSuccess, "token", "get", i.kept.TokenID).Document)
}

func TestRestoreKeepsRevocationThatTheVaultLacks(t *testing.T) {
	c := startRestoreCluster(t, devcluster.Options{})
	i := c.prepareIncident()
	c.fillVaultDisks()
	c.waitForAlarm("disk_full", true)
	revokeTime := c.causeIncident(i)

	c.requireRefusedTime(formatTime(revokeTime))
	plan := c.vaultRunner.runRestoreCommand(exitSuccess, "plan", "--prefix", "app/", "--to", formatTime(i.target))
	require.True(t, plan.HistoryIncomplete)
	require.Zero(t, plan.KeptRevocationCount, "the vault has not seen the revocation")
	c.runner.runRestoreCommand(exitFailure, "run", "--yes", "--prefix", "app/", "--to", formatTime(i.target), "--changed-by", "operator:operator")
	jobID := c.liveRunner.runRestoreCommand(exitSuccess, "open", "--yes", "--prefix", "app/", "--to", formatTime(i.target), "--block", "client:thief").JobID
	require.Contains(t, c.vaultRunner.runJSON(exitFailure, "restore", "approve", jobID).Error.Message, "--accept-reinstated-writes")
	c.liveRunner.runRestoreCommand(exitSuccess, "cancel", jobID)
	c.restoreIncident(i)
}

func TestRestoreAcrossGapKeepsRevocationInIt(t *testing.T) {
	c := startRestoreCluster(t, devcluster.Options{ShardCount: 1, ConfigOverrides: map[string]any{
		"vault.backlog_budget": "1MiB", "raft.retained_log_size": "1MiB", "raft.segment_size": "1MiB", "store.flush_interval": "1s",
	}})
	i := c.prepareIncident()
	// A partition would not do: the entries that the stores had sent would arrive when it heals.
	require.NoError(t, c.StopNodes(c.listVaultNodes()...))
	revokeTime := c.causeIncident(i)
	c.truncateLogs()
	c.startNodes(c.listVaultNodes()...)
	afterGap := c.commitWrite(client.CreateAccount{Name: "after-gap"}).CommitTime
	for _, vaultCopy := range c.waitForArchive(afterGap) {
		require.NotEmpty(t, vaultCopy.Gaps)
	}

	c.requireRefusedTime(formatTime(revokeTime))
	beforeRestore := c.commitWrite(client.DeleteAccount{Name: "after-gap"}).CommitTime
	c.restoreIncident(i)
	c.restorePrefix("app/", beforeRestore)
	require.Equal(t, []string{"app/late"}, c.listAccountNames("app/"))
}

// truncateLogs writes to a cluster of one shard until every store has discarded the entries so far.
func (c *restoreCluster) truncateLogs() { c.truncateLogsOf(c.listGateways()...) }

func (c *restoreCluster) truncateLogsOf(stores ...string) {
	const account = "filler"
	c.commitWrite(client.CreateAccount{Name: account})
	var lastIndex uint64
	for _, name := range stores {
		lastIndex = max(lastIndex, c.getReplica(name, account).GetCommitIndex())
	}
	for _, name := range stores {
		c.waitUntil(func() error {
			c.commitWrite(client.UpdateAccount{Name: account, Document: new(generateDocument(200 << 10))})
			if first := c.getReplica(name, account).GetFirstIndex(); first <= lastIndex {
				return fmt.Errorf("store=%s: first_index=%d, expected more than %d", name, first, lastIndex)
			}
			return nil
		})
	}
}

// bulkRestore is a restore of many deleted accounts that has begun.
type bulkRestore struct {
	jobID  string
	tokens []client.WriteResult
}

func formatBulkName(index int) string { return fmt.Sprintf("app/%06d", index) }

// startBulkRestore deletes many accounts, revokes half of their tokens, calls beforeApproval, and returns when the
// restore has recreated some.
func (c *restoreCluster) startBulkRestore(beforeApproval func()) (restore bulkRestore) {
	target := c.writeInBulk(bulkAccountCount, func(index int) client.Operation { return client.CreateAccount{Name: formatBulkName(index)} })
	for index := 0; index < bulkAccountCount; index += bulkTokenInterval {
		restore.tokens = append(restore.tokens, c.commitWrite(client.IssueToken{Account: formatBulkName(index)}))
		target = restore.tokens[len(restore.tokens)-1].CommitTime
	}
	c.writeInBulk(bulkAccountCount, func(index int) client.Operation { return client.DeleteAccount{Name: formatBulkName(index)} })
	for index := 0; index < len(restore.tokens); index += 2 {
		c.revokeAndWatch(restore.tokens[index])
	}
	restore.jobID = c.openRestore("app/", target)
	c.waitForArchive(c.liveRunner.runRestoreCommand(exitSuccess, "status", restore.jobID).OpenTime)
	beforeApproval()
	require.NoError(c.t, c.SetNetworkDelay("vault", slowVaultDelay))
	c.vaultRunner.runRestoreCommand(exitSuccess, "approve", restore.jobID)
	c.waitUntil(func() error {
		if job, err := c.operator.GetRestore(c.ctx, restore.jobID); job.GetReport().GetAccountsRecreated() == 0 {
			return fmt.Errorf("job={%v} error=%v, expected progress", job, err) //nolint:errorlint // err may be nil.
		}
		return nil
	})
	return restore
}

func (c *restoreCluster) requireUnfinished(restore bulkRestore) {
	c.t.Helper()
	job, err := c.operator.GetRestore(c.ctx, restore.jobID)
	require.NoError(c.t, err)
	require.Less(c.t, int(job.GetReport().GetAccountsRecreated()), bulkAccountCount, "the fault came too late to test anything")
}

// finishBulkRestore revokes one more token, waits for the job, and requires that it recreated each account once.
func (c *restoreCluster) finishBulkRestore(restore bulkRestore) {
	c.t.Helper()
	last := len(restore.tokens) - 1
	c.revokeAndWatch(restore.tokens[last])
	job := c.liveRunner.runRestoreCommand(exitSuccess, "status", restore.jobID, "--wait")
	require.Equal(c.t, restoreCounts{AccountsRecreated: bulkAccountCount}, job.restoreCounts)
	require.Len(c.t, c.listAccountNames("app/"), bulkAccountCount)
	for index, token := range restore.tokens {
		result, err := c.operator.Check(c.ctx, token.Token)
		require.NoError(c.t, err)
		require.Equal(c.t, index%2 == 1 && index != last, result.Valid, "token number %d", index)
	}
}

func TestRestoreResumesAfterStoreLeaderIsKilled(t *testing.T) {
	c := startRestoreCluster(t, devcluster.Options{})
	restore := c.startBulkRestore(func() { c.pinLeader(formatBulkName(0), "a1") })
	require.NoError(t, c.KillNodes("a1"))
	c.requireUnfinished(restore)
	c.finishBulkRestore(restore)
}

func TestRestoreIsTakenOverFromKilledVaultCopies(t *testing.T) {
	c := startRestoreCluster(t, devcluster.Options{})
	restore := c.startBulkRestore(func() {})
	require.NoError(t, c.KillNodes("vault-a", "vault-b"))
	c.requireUnfinished(restore)
	c.finishBulkRestore(restore)
}

func TestRestoreResumesAfterEveryVaultNodeIsKilled(t *testing.T) {
	c := startRestoreCluster(t, devcluster.Options{})
	restore := c.startBulkRestore(func() {})
	require.NoError(t, c.KillNodes(c.listVaultNodes()...))
	c.requireUnfinished(restore)
	c.startNodes(c.listVaultNodes()...)
	c.finishBulkRestore(restore)
}

func TestRestoreContinuesWithOneSlowDisk(t *testing.T) {
	c := startRestoreCluster(t, devcluster.Options{})
	c.finishBulkRestore(c.startBulkRestore(func() { require.NoError(t, c.SetSyncDelay(c.ctx, "a1", 100*time.Millisecond)) }))
}

func TestCancelledRestoreCanBeUndone(t *testing.T) {
	c := startRestoreCluster(t, devcluster.Options{})
	restore := c.startBulkRestore(func() {})
	cancelled, err := c.operator.CancelRestore(c.ctx, restore.jobID)
	require.NoError(t, err)
	require.NoError(t, c.SetNetworkDelay("vault", 0))
	appliedCount := int(cancelled.GetReport().GetAccountsRecreated())
	require.Less(t, appliedCount, bulkAccountCount)
	require.Len(t, c.listAccountNames("app/"), appliedCount)

	require.Equal(t, restoreCounts{AccountsRemoved: appliedCount}, c.restorePrefix("app/", cancelled.GetOpenTime().AsTime()).restoreCounts)
	require.Empty(t, c.listAccountNames("app/"))
}

func TestRestoreOpensNoJobWhileTheVaultIsCutOff(t *testing.T) {
	c := startRestoreCluster(t, devcluster.Options{})
	i := c.prepareIncident()
	require.NoError(t, c.Isolate("vault"))
	c.causeIncident(i)
	c.runner.runRestoreCommand(exitUnavailable, "run", "--yes", "--prefix", "app/", "--to", formatTime(i.target))
	require.NoError(t, c.Heal())
	c.waitForArchive(c.commitWrite(client.CreateAccount{Name: "after-partition"}).CommitTime)
	// An open job would overlap this one.
	c.restoreIncident(i)
}
