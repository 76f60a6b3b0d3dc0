package tests

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func TestAcceptanceDoesNotDependOnTheOperatorsClock(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	revoked := c.commitWrite(client.IssueToken{Account: ledgerAccount, TTL: day})
	// Commit times stay ahead, so the present is not restorable.
	c.setLiveClockOffset(2 * time.Hour)
	c.setLiveClockOffset(0)
	c.stopC1WithEveryWrite()
	c.waitForArchive(c.commitWrite(client.RevokeToken{TokenID: revoked.TokenID}).CommitTime)
	c.forceRecoveryFromC1()

	status := c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait")
	_, stderr := c.runner.runText(exitSuccess, "recovery", "accept", "--yes", "--timeout", "1m", "--missing-since", formatTime(status.MissingSince))
	require.NotContains(t, stderr, "warning")
	c.requireInvalid(revoked.Token, reasonRevoked)
	c.waitForAlarm("fork", false)
	c.waitForArchive(c.commitWrite(client.CreateAccount{Name: "later"}).CommitTime)
}

func TestSecondAcceptanceIncludesTheRevocationsThatTheFirstRecoveryLost(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	revoked := c.createAccountWithToken(ledgerAccount)
	c.stopC1WithEveryWrite()
	c.waitForArchive(c.commitWrite(client.RevokeToken{TokenID: revoked.TokenID}).CommitTime)
	require.NoError(t, c.KillNodes(c.listVaultNodes()...))
	c.forceRecoveryFromC1()
	c.liveRunner.runRecoveryCommand(exitSuccess, "accept", "--without-vault", "--missing-since", formatTime(time.Unix(0, 0)))

	c.replaceDisks("a1", "b1")
	c.waitUntilLost(1)
	c.liveRunner.runRecoveryCommand(exitSuccess, "force")
	c.startVaultNodes(c.listVaultNodes()...)
	c.waitUntil(func() error { return c.vaultRunner.buildCommand("--yes", "recovery", "approve").Run() })
	status := c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait")
	status.requireShards(t, "quarantined", "store:")
	c.watchNeverValid(revoked.Token)
	c.acceptLoss(status)
	c.requireInvalid(revoked.Token, reasonRevoked)
}
