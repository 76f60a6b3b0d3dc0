package tests

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/cluster/placement"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// With six stores and one shard, the shard and the metadata group have no voter in common.
func TestChecksAndWritesContinueWithoutAMetadataLeader(t *testing.T) {
	runOnBothPaths(t, devcluster.Options{NodesPerZone: 2, ShardCount: 1}, func(t *testing.T, c *testCluster) {
		require.ElementsMatch(t, []string{"a1", "b1", "c1"}, c.getReplica("a1", ledgerAccount).GetVoters())
		require.ElementsMatch(t, []string{"a2", "b2", "c2"}, c.getMetadataReplica("c2").GetVoters())
		monitor, token := c.startMonitor(ledgerAccount)
		c.pinLeader(ledgerAccount, "a1")
		require.NoError(t, c.KillNodes("a2", "b2"))
		c.waitUntil(func() error {
			if leader := c.getMetadataReplica("c2").GetLeader(); leader != "" {
				return fmt.Errorf("metadata leader=%q, expected none", leader)
			}
			return nil
		})

		survivors := []string{"a1", "b1", "c1", "c2"}
		requireService := func() {
			for _, name := range survivors {
				registryClient := c.openGatewayClient(name)
				issued, err := registryClient.Write(c.ctx, client.IssueToken{Account: ledgerAccount})
				require.NoError(t, err, "gateway=%s", name)
				require.True(t, c.checkUntilAnswered(registryClient, issued.Token).Valid, "gateway=%s", name)
			}
			monitor.waitForAnswers(survivors...)
		}
		requireService()

		// Neither an election in the shard nor the restart of a store and gateway needs the metadata group.
		require.NoError(t, c.KillNodes("a1"))
		c.waitForLeader(ledgerAccount, "b1", "c1")
		monitor.revokeToken(token, "c2")
		c.startNodes("a1")
		requireService()
		require.Empty(t, c.getMetadataReplica("c2").GetLeader())
	})
}

func (c *testCluster) getMetadataReplica(name string) (found *tessalyv1.ReplicaStatus) {
	c.t.Helper()
	c.waitUntil(func() error {
		status, err := c.GetNodeStatus(c.ctx, name)
		replicas := status.GetStore().GetReplicas()
		index := slices.IndexFunc(replicas, func(replica *tessalyv1.ReplicaStatus) bool { return replica.GetGroup() == placement.MetadataGroup })
		if index < 0 {
			return cmp.Or(err, fmt.Errorf("node=%s has no replica of the metadata group", name))
		}
		found = replicas[index]
		return nil
	})
	return found
}
