package tests

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// requireFork starts the vault, whose history the cluster does not continue.
func (c *restoreCluster) requireFork(firstForkedWrite time.Time) {
	c.startVaultNodes(c.listVaultNodes()...)
	c.waitForAlarm("fork", true)
	for _, status := range c.runVaultCommand(exitSuccess, "status") {
		require.True(c.t, status.ArchivedThrough.Before(firstForkedWrite), "copy=%s has archived the fork", status.Copy)
	}
}

func (c *restoreCluster) requireForkUntilAnEpochIsOpened(firstForkedWrite time.Time) {
	c.requireFork(firstForkedWrite)
	c.openEpoch()
}

func (c *restoreCluster) openEpoch() {
	c.runVaultCommand(exitSuccess, "epoch", "open", "--yes")
	c.waitForAlarm("fork", false)
	c.waitForArchive(time.Now())
}

// requireRefusedEpoch waits for a fork without a recovery, and until 'recovery force' would select the shard.
func (c *restoreCluster) requireRefusedEpoch() {
	c.waitForAlarm("fork", true)
	stdout, stderr := c.vaultRunner.runText(exitFailure, "--timeout", "1m", "vault", "epoch", "open", "--yes")
	require.Contains(c.t, stdout+stderr, "tessaly recovery force")
	c.waitUntilNodesReport(contradictedProblem, c.listGateways()...)
	c.waitUntilLost(1)
}

// recoverFromFork follows 'Contradicted history' in the runbook.
func (c *restoreCluster) recoverFromFork() {
	c.requireRefusedEpoch()
	c.liveRunner.runRecoveryCommand(exitSuccess, "force")
	c.waitUntil(func() error { return c.vaultRunner.buildCommand("--yes", "recovery", "approve").Run() })
	c.acceptLoss(c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait"))
	c.waitForAlarm("fork", false)
}

// adoptNewCluster makes the vault archive a cluster that was bootstrapped again.
func (c *restoreCluster) adoptNewCluster() {
	c.requireRefusedEpoch()
	c.liveRunner.runRecoveryCommand(exitSuccess, "force", "--without-vault")
	status := c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait")
	c.openEpoch()
	c.acceptLoss(status)
}

func TestRecoveryWithoutTheVaultRaisesAForkAlarm(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	c.waitForCompleteHistory(c.commitWrite(client.CreateAccount{Name: versionedAccount}).CommitTime)
	require.NoError(t, c.StopNodes(c.listVaultNodes()...))
	c.replaceDisks("a1", "b1")
	c.waitUntilLost(1)
	c.liveRunner.runRecoveryCommand(exitSuccess, "force", "--without-vault")
	c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait")
	require.NoError(t, c.WaitUntilReady(c.ctx, c.listGateways()...))
	c.requireForkUntilAnEpochIsOpened(c.writeVersion("second epoch").CommitTime)
}

func TestNewClusterWithTheSameIDAndATruncatedLogRaisesAForkAlarm(t *testing.T) {
	overrides := buildShortLogOverrides()
	overrides["vault.backlog_budget"] = "1MiB"
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1, ConfigOverrides: overrides})
	c.waitForCompleteHistory(c.commitWrite(client.CreateAccount{Name: versionedAccount}).CommitTime)
	var archivedSequence uint64
	for _, status := range c.runVaultCommand(exitSuccess, "status") {
		archivedSequence = max(archivedSequence, status.Shards[0].ArchivedSequence)
	}
	require.NoError(t, c.StopNodes(c.listVaultNodes()...))
	c.replaceDisks(c.listGateways()...)
	c.liveRunner.runText(exitSuccess, "--timeout", "1m", "cluster", "bootstrap", "--shards", "1")
	require.NoError(t, c.WaitUntilReady(c.ctx, c.listGateways()...))
	first := c.commitWrite(client.CreateAccount{Name: versionedAccount})
	// The margin covers the entries that the vault archived between its status and its stop.
	for c.findFirstStoredSequence() < archivedSequence+100 {
		c.commitWrite(client.UpdateAccount{Name: versionedAccount, Document: new(generateDocument(32 << 10))})
	}
	c.requireFork(first.CommitTime)
	c.adoptNewCluster()
}

func TestRestoreIsRefusedWhereAllZonesHadWrongClocks(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	setClockOffsets := func(offset time.Duration) {
		for _, name := range c.listGateways() {
			require.NoError(t, c.SetClockOffset(c.ctx, name, offset))
		}
	}
	c.commitWrite(client.CreateAccount{Name: versionedAccount})
	before := c.writeVersion("before the step")
	setClockOffsets(time.Hour)
	c.waitForAlarm("commit_time_ahead", true)
	setClockOffsets(0)
	created := c.commitWrite(client.CreateAccount{Name: "new/account"})
	target := time.Now()
	c.waitForArchive(created.CommitTime)

	_, stderr := c.runner.runText(exitFailure, "restore", "run", "--yes", "--prefix", "new/", "--to", formatTime(target))
	require.Regexp(t, `history does not cover .* reason=clock_mismatch on shard=0 from \S+Z to \S+Z`, stderr)
	require.Equal(t, []string{"new/account"}, c.listAccountNames("new/"))
	c.waitForCopies(func(status copyReport) error {
		if !slices.ContainsFunc(status.Gaps, func(gap gapReport) bool {
			return gap.Reason == "clock_mismatch" && gap.Start.Before(target) && gap.End.After(target)
		}) {
			return fmt.Errorf("expected a clock_mismatch around %s", target)
		}
		return nil
	})
	c.writeVersion("after the step")
	c.requireRestoredVersion(before.CommitTime, "before the step")

	c.runVaultCommand(exitSuccess, "clock", "accept-commit-times", "--yes")
	c.runner.runText(exitSuccess, "restore", "plan", "--prefix", "new/", "--to", formatTime(target))
}
