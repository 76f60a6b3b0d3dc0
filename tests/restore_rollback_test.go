package tests

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/nodepb"
)

// backUpDisks restarts every store. restoreDisks boots them from that moment's disks, and does not wait for them.
func (c *testCluster) backUpDisks() (restoreDisks func()) {
	restoreDisks = c.backUpDisksWithoutWaiting()
	require.NoError(c.t, c.WaitUntilReady(c.ctx, c.listGateways()...))
	return restoreDisks
}

func (c *testCluster) backUpDisksWithoutWaiting() (restoreDisks func()) {
	stores := devcluster.ListNames(c.ListNodes(devcluster.RoleStore))
	require.NoError(c.t, c.KillNodes(stores...))
	for _, name := range stores {
		require.NoError(c.t, c.SaveData(name))
	}
	c.startNodes(stores...)
	return func() {
		require.NoError(c.t, c.KillNodes(stores...))
		for _, name := range stores {
			require.NoError(c.t, errors.Join(c.RestoreData(name), c.ClearRuntimeDirectory(name)))
		}
		c.startNodes(stores...)
	}
}

// reportEmptyCopies ends the cold-start wait of a cluster with one shard, as the named vault nodes would if they had lost their disks.
func (c *restoreCluster) reportEmptyCopies(names ...string) {
	request := &nodepb.AcknowledgeArchiveRequest{Heads: map[uint32]*logentry.Position{0: {}}, CopyCount: uint32(len(c.listVaultNodes()))}
	for _, name := range names {
		c.callEveryFeed(name, func(feed nodepb.FeedServiceClient) error {
			_, err := feed.AcknowledgeArchive(c.ctx, request)
			return err
		})
	}
	require.NoError(c.t, c.WaitUntilReady(c.ctx, c.listGateways()...))
}

// rollBackWithoutVault ends the wait of the cold start before the vault reports the fork, so the stores take writes.
func (c *restoreCluster) rollBackWithoutVault(rollBack func()) {
	require.NoError(c.t, c.StopNodes(c.listVaultNodes()...))
	rollBack()
	c.reportEmptyCopies(c.listVaultNodes()...)
	c.startVaultNodes(c.listVaultNodes()...)
	c.waitUntilNodesReport(contradictedProblem, c.listGateways()...)
}

// rollbackTokens are tokens of one account, whose revocation a rollback has lost.
type rollbackTokens struct {
	// revoked precedes the backup, lost is between it and the revocation, and later follows the rollback.
	revoked, lost, later client.WriteResult
}

// recoverFromLostRevocation requires a cluster with one shard.
func (c *restoreCluster) recoverFromLostRevocation() (tokens rollbackTokens) {
	tokens.revoked = c.createAccountWithToken(versionedAccount)
	restoreDisks := c.backUpDisks()
	for range 40 {
		c.writeVersion("lost")
	}
	tokens.lost = c.commitWrite(client.IssueToken{Account: versionedAccount})
	c.waitForCompleteHistory(c.commitWrite(client.RevokeAccountTokens{Account: versionedAccount}).CommitTime)
	c.rollBackWithoutVault(restoreDisks)
	c.watchNeverValid(tokens.revoked.Token)
	// Its sequence is below that of the lost revocation.
	tokens.later = c.commitWrite(client.IssueToken{Account: versionedAccount})
	// The recovery continues from the longer history.
	for _, status := range c.runVaultCommand(exitSuccess, "status") {
		for c.writeVersion("forked").Revision <= status.Shards[0].ArchivedSequence {
			require.NoError(c.t, c.ctx.Err())
		}
	}
	c.recoverFromFork()
	c.requireInvalid(tokens.revoked.Token, reasonRevoked)
	// The alarm ends before a copy has the image at which the new epoch's restorable interval starts.
	c.waitForArchive(time.Now())
	return tokens
}

func TestRecoveryMergesARevocationThatARollbackLost(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	tokens := c.recoverFromLostRevocation()
	target := c.writeVersion("target").CommitTime
	c.waitForArchive(target)
	c.runner.runText(exitSuccess, "restore", "run", "--yes", "--timeout", "1m", "--prefix", "app/", "--to", formatTime(target))
	c.requireInvalid(tokens.revoked.Token, reasonRevoked)
	c.requireValid(tokens.later.Token)
}

// The merge has lowered the revocation's sequence below that of the later token. A job that returns to the revocation's own history
// sends it again with the original sequence.
func TestRestoreToALostHistoryReappliesItsRevocation(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	tokens := c.recoverFromLostRevocation()
	c.watchNeverValid(tokens.lost.Token)
	var report struct {
		RevocationsReapplied int `json:"revocations_reapplied"`
	}
	c.runner.decodeJSON(&report, exitSuccess, "restore", "run", "--yes", "--timeout", "2m", "--prefix", "app/", "--to", formatTime(tokens.lost.CommitTime))
	require.Equal(t, 1, report.RevocationsReapplied)
	c.requireInvalid(tokens.revoked.Token, reasonRevoked)
	// A restore recreates no token whose issuance the live cluster has no record of.
	c.requireInvalid(tokens.lost.Token, client.InvalidUnknown)
	c.requireInvalid(tokens.later.Token, client.InvalidUnknown)
	c.requireValid(c.commitWrite(client.IssueToken{Account: versionedAccount}).Token)
}
