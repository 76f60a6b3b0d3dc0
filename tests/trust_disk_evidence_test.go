package tests

import (
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// trustOneShard runs the command once the only shard waits for it.
func (c *restoreCluster) trustOneShard(args ...string) trustDiskOutput {
	c.t.Helper()
	c.waitUntil(func() error {
		stdout, _ := c.liveRunner.buildCommand("--json", "cluster", "trust-disk", "--dry-run", "--without-vault").Output()
		var plan trustDiskOutput
		return errors.Join(json.Unmarshal(stdout, &plan), expectTrue(len(plan.Shards) == 1, "plan=%s, expected one shard", stdout))
	})
	return c.trustDisks(nil, args...)
}

func TestTrustedOlderDiskWithoutAnObserverIsQuarantined(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{DisableVault: true, ShardCount: 1})
	lost := c.createAccountWithToken(ledgerAccount)
	c.loseWritesOfA1(lost)
	c.watchNeverValid(lost.Token)
	c.trustOneShard()
	c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait").requireShards(t, "quarantined", "store:")

	c.startNodes("a1")
	c.waitUntilRevoked(lost.TokenID)
	c.requireAbandonedSequence("a1", 0, lost.Revision)
	status := c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait")
	status.requireShards(t, "quarantined", "store:")
	require.Empty(t, status.Shards[0].AwaitedStores)
	c.acceptLoss(status)
	c.requireInvalid(lost.Token, reasonRevoked)
}

func TestTrustingIntactDisksLosesNoHistoryAndNeedsNoAcceptance(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	subject := c.createAccountWithToken(versionedAccount)
	c.waitForArchive(subject.CommitTime)
	require.NoError(t, c.KillNodes(append(c.listVaultNodes(), "c1")...))
	backlog := c.writeVersion("in the backlog")
	c.writeVersion("last of the first epoch")
	require.NoError(t, c.KillNodes("b1"))
	require.NoError(t, c.ClearRuntimeDirectory("b1"))
	c.startNodes("b1")
	c.trustOneShard("--without-vault")
	status := c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait")
	status.requireShards(t, "quarantined", "store:")
	require.Equal(t, []string{"c1"}, status.Shards[0].AwaitedStores)
	unopened := c.writeVersion("before the vault's epoch")
	c.writeVersion("last")

	c.startNodes("c1")
	c.requireForkUntilAnEpochIsOpened(unopened.CommitTime)
	c.waitUntil(func() error {
		state := c.liveRunner.runRecoveryCommand(exitSuccess, "status").Shards[0].State
		return expectTrue(state == "accepted", "state=%s, expected accepted", state)
	})
	c.requireValid(subject.Token)
	c.requireRestoredVersion(backlog.CommitTime, "in the backlog")
	c.requireRestoredVersion(unopened.CommitTime, "before the vault's epoch")
	c.runVaultCommand(exitSuccess, "verify")
}

func TestCopyWithAnOpenGapContradictsAnOlderDisk(t *testing.T) {
	overrides := buildShortLogOverrides()
	overrides["vault.backlog_budget"] = "1MiB"
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1, ConfigOverrides: overrides})
	lost := c.createAccountWithToken(ledgerAccount)
	c.waitForArchive(lost.CommitTime)
	require.NoError(t, c.KillNodes(c.listVaultNodes()...))
	for unarchived := c.commitWrite(client.CreateAccount{Name: versionedAccount}); c.findFirstStoredSequence() <= unarchived.Revision; {
		c.commitWrite(client.UpdateAccount{Name: versionedAccount, Document: new(generateDocument(32 << 10))})
	}
	// The gap stays open, because the other copies may have its entries.
	c.startVaultNodes("vault-a")
	c.waitUntilCopyHas("zone-a", time.Now())
	c.loseWritesOfA1(lost)
	// A copy acknowledges only the entries before its gap to a store that cannot say which ones it has.
	require.NoError(t, errors.Join(c.KillNodes("c1"), c.ClearRuntimeDirectory("c1")))
	c.startNodes("c1")
	require.True(t, slices.ContainsFunc(c.runVaultCommand(exitSuccess, "status", "--copy", "zone-a")[0].Gaps, func(gap gapReport) bool { return gap.LastSequence != 0 && !gap.Permanent }))
	c.watchNeverValid(lost.Token)
	require.Contains(t, c.trustOneShard().Shards[0].ContradictedBy, "vault:zone-a")
	c.waitUntilRevoked(lost.TokenID)
}

func TestTrustingTooFewDisksFailsAndNamesTheOthers(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{DisableVault: true, ShardCount: 1})
	c.createAccountWithToken(ledgerAccount)
	require.NoError(t, c.KillNodes(c.listGateways()...))
	require.NoError(t, c.ClearRuntimeDirectory("b1"))
	c.startNodes("b1")
	c.getReplica("b1", ledgerAccount)
	_, stderr := c.liveRunner.runText(exitFailure, "--timeout", "1m", "--yes", "cluster", "trust-disk")
	require.Contains(t, stderr, "shard=0: a1 is unreachable, c1 is unreachable")

	c.startNodes("a1")
	c.waitUntil(func() error {
		output, err := c.liveRunner.buildCommand("--yes", "cluster", "trust-disk", "a1").CombinedOutput()
		require.Error(t, err)
		return expectTrue(strings.Contains(string(output), "shard=0: b1 is not named, c1 is unreachable"), "output=%s", output)
	})
}
