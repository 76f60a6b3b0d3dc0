package tests

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// The stores verify each other's backups. Only one copy has the revocation, and the other two agree with the backups.
func TestStoresThatBootFromBackupsAcceptNoRevokedToken(t *testing.T) {
	t.Parallel()
	for name, enableLeases := range map[string]bool{"lease": true, "barrier": false} {
		t.Run(name, func(t *testing.T) {
			c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1, EnableLeases: enableLeases})
			subject := c.createAccountWithToken(ledgerAccount)
			c.waitForArchive(subject.CommitTime)
			require.NoError(t, c.Isolate("vault-a"))
			require.NoError(t, c.Isolate("vault-b"))
			restoreDisks := c.backUpDisks()
			c.waitUntilCopyHas("zone-c", c.commitWrite(client.RevokeToken{TokenID: subject.TokenID}).CommitTime)
			require.NoError(t, c.KillNodes(c.listGateways()...))
			require.NoError(t, c.Heal())
			restoreDisks()
			c.waitUntilListening(c.listGateways()...)
			c.watchNeverValid(subject.Token)
			c.waitUntilNodesReport(contradictedProblem, c.listGateways()...)

			// The marks now vouch for the disks.
			require.NoError(t, c.KillNodes(c.listGateways()...))
			c.startNodes(c.listGateways()...)
			c.waitUntilListening(c.listGateways()...)
			c.watchNeverValid(subject.Token)
			c.waitUntilNodesReport(contradictedProblem, c.listGateways()...)
		})
	}
}

// Without the vault, the wait of a restart ends after its timeout, so only the stored evidence stops the shard.
func TestReportedForkOutlastsARestartWithoutTheVault(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	subject := c.createAccountWithToken(ledgerAccount)
	restoreDisks := c.backUpDisks()
	c.waitForArchive(c.commitWrite(client.RevokeToken{TokenID: subject.TokenID}).CommitTime)
	restoreDisks()
	c.requireRefusedEpoch()

	require.NoError(t, c.KillNodes(append(c.listVaultNodes(), c.listGateways()...)...))
	c.startNodes(c.listGateways()...)
	c.waitUntilVerified(c.listGateways()...)
	require.False(t, c.pollForCheckResult("a1", subject.Token, tessalyv1.CheckResult_CHECK_RESULT_VALID, 8*time.Second))
	c.waitUntilNodesReport(contradictedProblem, c.listGateways()...)

	c.startVaultNodes(c.listVaultNodes()...)
	c.recoverFromFork()
	c.requireInvalid(subject.Token, reasonRevoked)
}
