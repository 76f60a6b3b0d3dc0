package tests

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/vault/setup"
)

func TestDrainEndsWithAVaultOfOneCopy(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1, NodesPerZone: 2})
	c.reconfigureVaultNodes(func(node *setup.Config) { node.Nodes = []setup.Member{node.GetSelf()} })
	require.NoError(t, c.StopNodes(c.listVaultNodes()[1:]...))
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	drained := c.getReplica(c.waitForLeader(ledgerAccount, c.listGateways()...), ledgerAccount).GetVoters()[0]
	c.changeMembership("drain-node", drained)
	c.changeMembership("remove-node", drained)
}
