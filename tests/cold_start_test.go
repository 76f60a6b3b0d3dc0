package tests

import (
	"testing"

	"github.com/stretchr/testify/require"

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

			// The marks now vouch for the disks, and the stores forget the vault's evidence.
			require.NoError(t, c.KillNodes(c.listGateways()...))
			c.startNodes(c.listGateways()...)
			c.waitUntilListening(c.listGateways()...)
			c.watchNeverValid(subject.Token)
			c.waitUntilNodesReport(contradictedProblem, c.listGateways()...)
		})
	}
}
