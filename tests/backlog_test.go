package tests

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

const (
	backlogAccountCount  = 96
	backlogDocumentBytes = 64 << 10
	backlogBatchLength   = 4
	backlogStepCount     = 8
)

func formatBacklogAccount(index int) string { return fmt.Sprint("bulk/", index%backlogAccountCount) }

// startOutage stops the vault once it has the accounts, and returns a client whose large writes the quota may refuse.
func (c *restoreCluster) startOutage() *client.Client {
	writer := c.openWriter("bulk/", client.IssueToken{})
	c.writeInBulk(backlogAccountCount, func(index int) client.Operation { return client.CreateAccount{Name: formatBacklogAccount(index)} })
	c.waitForCompleteHistory(c.commitWrite(client.CreateAccount{Name: versionedAccount}).CommitTime)
	require.NoError(c.t, c.KillNodes(c.listVaultNodes()...))
	return writer
}

// overwriteAccounts spreads large documents over all shards, and fails if one is refused.
func (c *restoreCluster) overwriteAccounts(writer *client.Client, byteCount, bytesPerSecond int) {
	limiter := rate.NewLimiter(rate.Limit(bytesPerSecond), backlogBatchLength*backlogDocumentBytes)
	for start := 0; start < byteCount/backlogDocumentBytes; start += backlogBatchLength {
		require.NoError(c.t, limiter.WaitN(c.ctx, backlogBatchLength*backlogDocumentBytes))
		var operations []client.Operation
		for index := range backlogBatchLength {
			operations = append(operations, client.UpdateAccount{Name: formatBacklogAccount(start + index), Document: new(generateDocument(backlogDocumentBytes))})
		}
		results, err := writer.WriteBatch(c.ctx, operations)
		require.NoError(c.t, err, "written_bytes=%d", start*backlogDocumentBytes)
		for _, result := range results {
			require.NoError(c.t, result.Err, "written_bytes=%d", start*backlogDocumentBytes)
		}
	}
}

// waitForBacklogRoom keeps a test from depending on how fast the stores delete their surplus copies.
func (c *restoreCluster) waitForBacklogRoom() {
	for _, name := range c.listGateways() {
		c.waitUntil(func() error {
			backlogBytes, budgetBytes := c.readMetric(name, "tessaly_store_backlog_bytes"), c.readMetric(name, "tessaly_store_backlog_budget_bytes")
			if backlogBytes > 0.7*budgetBytes {
				return fmt.Errorf("node=%s has backlog_bytes=%.0f, expected at most 70%% of budget_bytes=%.0f", name, backlogBytes, budgetBytes)
			}
			return nil
		})
	}
}

// requireOutageWithoutLoss writes byteCount while the vault is down, and then loses a zone's stores before the vault returns.
func (c *restoreCluster) requireOutageWithoutLoss(byteCount, bytesPerSecond int) {
	writer := c.startOutage()
	var early client.WriteResult
	for step := range backlogStepCount {
		c.waitForBacklogRoom()
		if c.overwriteAccounts(writer, byteCount/backlogStepCount, bytesPerSecond); step == 1 {
			early = c.writeVersion("early")
		}
	}
	last := c.writeVersion("last")
	for _, name := range c.listGateways() {
		require.Zero(c.t, c.readMetric(name, "tessaly_store_discarded_entries"), "node=%s", name)
	}
	for _, name := range c.listGateways() {
		if strings.HasPrefix(name, "c") {
			require.NoError(c.t, c.KillNodes(name))
		}
	}
	c.startVaultNodes(c.listVaultNodes()...)
	c.waitForCompleteHistory(last.CommitTime)
	c.requireRestoredVersion(early.CommitTime, "early")
}

func TestVotersShareABacklogThatExceedsEachBudget(t *testing.T) {
	overrides := buildShortLogOverrides()
	overrides["vault.backlog_budget"] = "40MiB"
	c := startIdleRestoreCluster(t, devcluster.Options{VotersPerZone: 2, ShardCount: 3, ConfigOverrides: overrides})
	c.extendTimeout(longTestTimeout)
	c.requireOutageWithoutLoss(48<<20, 8<<20)
}

func TestDiscardedBacklogIsReportedAndItsStartIsRestorable(t *testing.T) {
	overrides := buildShortLogOverrides()
	overrides["vault.backlog_budget"] = "12MiB"
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1, ConfigOverrides: overrides})
	c.startOutage()
	early := c.writeVersion("early")
	c.writeVersion("late")
	c.overwriteAccounts(c.operator, 40<<20, 4<<20)
	const discardProblem = "has discarded entries of shards [0]"
	c.waitForProblem("a1", discardProblem)
	// The store logs the discard after it has added it to its status.
	c.waitUntil(func() error {
		return expectTrue(strings.Contains(c.readLog("a1"), `level=ERROR msg="the backlog is full`), "the log of node=a1 lacks the discard")
	})
	require.Positive(t, c.readMetric("a1", "tessaly_store_discarded_entries"))

	c.startVaultNodes(c.listVaultNodes()...)
	c.waitUntil(func() error {
		status, err := c.GetNodeStatus(c.ctx, "a1")
		problems := strings.Join(status.GetProblems(), "; ")
		return cmp.Or(err, expectTrue(!strings.Contains(problems, discardProblem), "problems=%q, expected none with %q", problems, discardProblem))
	})
	c.waitForArchive(c.writeVersion("latest").CommitTime)
	c.requireRestoredVersion(early.CommitTime, "early")
}
