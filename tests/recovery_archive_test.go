package tests

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/knownbug"
)

// pollBriefly returns the last result of a condition that is not expected to hold, after 3 s at most.
func pollBriefly(condition func() error) error {
	err := condition()
	for start := time.Now(); err != nil && time.Since(start) < 3*time.Second; err = condition() {
		time.Sleep(250 * time.Millisecond)
	}
	return err
}

// A copy that has the abandoned epoch can archive the new one only if its sequences and commit times are higher.
func TestCopyWithAnAbandonedEpochAheadOfTheClocksArchivesAgain(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	revoked := c.commitWrite(client.IssueToken{Account: ledgerAccount, TTL: day})
	c.waitForArchive(revoked.CommitTime)
	require.NoError(t, c.KillNodes("vault-b", "vault-c"))
	rebuildWithClockOffset := func(offset time.Duration) {
		require.NoError(t, c.KillNodes(c.listGateways()...))
		for _, name := range c.listGateways() {
			require.NoError(t, c.SetStartClockOffset(name, offset))
		}
		c.rebuildOneShard()
	}
	rebuildWithClockOffset(time.Hour)
	abandoned := c.commitWrite(client.RevokeAccountTokens{Account: ledgerAccount})
	c.waitUntilCopyHas("zone-a", abandoned.CommitTime)
	require.NoError(t, c.KillNodes(append(c.listGateways(), "vault-a")...))
	c.startVaultNodes("vault-c")
	rebuildWithClockOffset(0)
	c.startVaultNodes("vault-a")
	c.waitUntilRevoked(revoked.TokenID)

	c.runVaultCommand(exitSuccess, "epoch", "open", "--yes", "--copy", "zone-a")
	err := pollBriefly(func() error {
		alarms := c.runVaultCommand(exitSuccess, "status", "--copy", "zone-a")[0].Alarms
		return expectTrue(!slices.ContainsFunc(alarms, func(alarm alarmReport) bool { return alarm.Type == "epoch_pending" || alarm.Type == "fork" }), "alarms=%v", alarms)
	})
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.NoError(t, err) })
}

func TestBacklogOfAStoreThatReturnsAfterTheEpochOpenedIsArchived(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	c.waitForArchive(c.createAccountWithToken(versionedAccount).CommitTime)
	require.NoError(t, c.KillNodes(c.listVaultNodes()...))
	backlog := c.writeVersion("in the backlog")
	c.writeVersion("last of the first epoch")
	// A replacement starts from a snapshot, so only c1 keeps the backlog.
	for _, name := range []string{"a1", "b1"} {
		c.replaceDisks(name)
		c.waitUntilSafeToStopAZone()
	}
	require.NoError(t, errors.Join(c.KillNodes("b1", "c1"), c.ClearRuntimeDirectory("b1")))
	c.startNodes("b1")
	c.trustOneShard("--without-vault")
	unopened := c.writeVersion("second epoch")
	c.writeVersion("last")
	c.requireForkUntilAnEpochIsOpened(unopened.CommitTime)
	c.startNodes("c1")
	c.waitUntilSafeToStopAZone()

	c.waitUntilRestorable(backlog.CommitTime, unopened.CommitTime)
	c.requireRestoredVersion(backlog.CommitTime, "in the backlog")
	c.requireRestoredVersion(unopened.CommitTime, "second epoch")
	c.runVaultCommand(exitSuccess, "verify")
}

func TestTwoEpochsOfAVaultOutageBecomeRestorableWhenTheirSourceReturns(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	c.waitForArchive(c.createAccountWithToken(versionedAccount).CommitTime)
	require.NoError(t, c.KillNodes(c.listVaultNodes()...))
	c.writeVersion("first epoch")
	c.replaceDisks("a1", "b1")
	c.waitUntilLost(1)
	c.liveRunner.runRecoveryCommand(exitSuccess, "force", "--without-vault")
	status := c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait")
	c.liveRunner.runRecoveryCommand(exitSuccess, "accept", "--without-vault", "--missing-since", formatTime(status.MissingSince))
	c.waitUntilSafeToStopAZone()
	second := c.writeVersion("second epoch")
	c.writeVersion("last of the second epoch")
	require.NoError(t, errors.Join(c.KillNodes("b1", "c1"), c.ClearRuntimeDirectory("b1")))
	c.startNodes("b1")
	c.trustOneShard("--without-vault")
	third := c.writeVersion("third epoch")
	c.writeVersion("last")
	c.requireForkUntilAnEpochIsOpened(third.CommitTime)
	c.startNodes("c1")
	c.waitUntilSafeToStopAZone()

	c.waitUntilRestorable(second.CommitTime, third.CommitTime)
	c.requireRestoredVersion(second.CommitTime, "second epoch")
	c.requireRestoredVersion(third.CommitTime, "third epoch")
}

func (c *restoreCluster) waitUntilRestorable(targets ...time.Time) {
	for _, target := range targets {
		c.waitForCopies(func(status copyReport) error {
			hasTarget := func(interval intervalReport) bool {
				return !target.Before(interval.Start) && !target.After(interval.End)
			}
			return expectTrue(slices.ContainsFunc(status.RestorableIntervals, hasTarget), "expected %s to be restorable", target)
		})
	}
}
