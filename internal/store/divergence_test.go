package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/store/storepb"
)

// Two leaders of one term leave replicas whose Raft logs agree in every index and term, but not in their entries.
func TestReplicaWithAnotherHashChainRefusesAndStops(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, nil)
	leader := cluster.waitForLeader(0)
	others := cluster.listOtherNodes(leader)
	divergent := others[0].store.getReplica(0)
	others[0].read(buildGetAccount("account/0", leader.createAccounts("account", 1)))
	waitUntil(t, "the follower has another hash", func() bool {
		current := divergent.committed.Load()
		position := &logentry.Position{Sequence: current.GetPosition().GetSequence(), Hash: make([]byte, len(current.GetPosition().GetHash()))}
		divergent.committed.CompareAndSwap(current, &storepb.AppliedState{Index: current.GetIndex(), Position: position})
		leader.write(buildIssueToken("account/0"))
		return others[0].store.IsOffChain(GetGroup(0))
	})
	require.False(t, divergent.canServe())

	cluster.transferLeadership(leader, others[1])
	waitUntil(t, "the other follower leads", func() bool { return others[1].getStatus().Leading })
	others[1].write(buildIssueToken("account/0"))
	waitUntil(t, "the divergent replica stops", func() bool { return divergent.raft.Status().Diverged && !divergent.raft.IsVerified() })
	require.False(t, leader.store.IsOffChain(GetGroup(0)))
}
