package tests

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// The store is down while its group moves away, so no leader ever compares their logs.
func TestMoveKeepsTheOnlyReplicaWithARevocation(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{DisableVault: true, ShardCount: 1, NodesPerZone: 2})
	subject := c.createAccountWithToken(ledgerAccount)
	intact := c.getReplica(c.waitForLeader(ledgerAccount, c.listGateways()...), ledgerAccount).GetVoters()[0]
	others := slices.DeleteFunc(c.listGateways(), func(name string) bool { return name == intact })
	rollBack := c.saveStores(others...)
	c.commitWrite(client.RevokeToken{TokenID: subject.TokenID})
	// The second write makes the first one's commit durable.
	for range 2 {
		c.commitWrite(client.IssueToken{Account: ledgerAccount})
		committed := c.getReplica(c.waitForLeader(ledgerAccount, c.listGateways()...), ledgerAccount).GetCommitIndex()
		c.waitUntil(func() error {
			return expectTrue(c.getReplica(intact, ledgerAccount).GetAppliedIndex() >= committed, "store=%s lags", intact)
		})
	}
	lastIndex := c.getReplica(intact, ledgerAccount).GetLastIndex()
	require.NoError(t, c.KillNodes(intact))
	rollBack()
	require.NoError(t, c.WaitUntilReady(c.ctx, others...))
	c.changeMembership("drain-node", intact, "--detach")
	c.waitUntilNoVoter(intact)
	for c.getReplica(c.waitForLeader(ledgerAccount, others...), ledgerAccount).GetAppliedIndex() < lastIndex+10 {
		c.commitWrite(client.IssueToken{Account: ledgerAccount})
	}

	c.startNodes(intact)
	c.waitForProblem(intact, "shards [0]: the replica's history differs")
	require.GreaterOrEqual(t, c.getReplica(intact, ledgerAccount).GetLastIndex(), lastIndex)
}
