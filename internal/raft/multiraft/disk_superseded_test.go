package multiraft

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessaly/registry/internal/nodepb"
)

// isolatedLeader leads six voters, and receives only the responses that a test injects.
type isolatedLeader struct {
	*testStore
	term    uint64
	peerIDs []uint64
	// isSuperseded makes the first peer start a new incarnation after its response.
	isSuperseded bool
}

// requireQuorumUnlessSuperseded runs hasQuorum with and without a new incarnation.
func requireQuorumUnlessSuperseded(t *testing.T, hasQuorum func(*testing.T, isolatedLeader) bool) {
	t.Parallel()
	for _, isSuperseded := range []bool{false, true} {
		t.Run(fmt.Sprint("is_superseded=", isSuperseded), func(t *testing.T) {
			leader := startIsolatedLeader(t)
			leader.isSuperseded = isSuperseded
			require.Equal(t, !isSuperseded, hasQuorum(t, leader))
		})
	}
}

func startIsolatedLeader(t *testing.T) isolatedLeader {
	c, voters := newTestCluster(t, 6, nil), []uint64{1, 2, 3, 4, 5, 6}
	c.bootstrap(testGroup, voters...)
	leader, term := c.pinLeader()
	waitUntil(t, "the leader knows every incarnation", func() bool { return len(leader.host.GetKnownIncarnations().ByStoreID) == len(voters) })
	peerIDs := slices.DeleteFunc(voters, leader.getReplica().isSelf)
	for _, peerID := range peerIDs {
		c.stores[peerID].losePower()
	}
	return isolatedLeader{testStore: leader, term: term, peerIDs: peerIDs}
}

// injectResponses completes a majority with three peers. The first one's response arrives a second time at the end.
func (l isolatedLeader) injectResponses(inject func(peerID, incarnation uint64)) {
	incarnations := l.host.GetKnownIncarnations().ByStoreID
	for index, peerID := range slices.Concat(l.peerIDs[:3], l.peerIDs[:1]) {
		if inject(peerID, incarnations[peerID]); index == 0 && l.isSuperseded {
			l.host.incarnations.record(map[uint64]uint64{peerID: newIncarnation(incarnations[peerID])})
		}
	}
}

func (l isolatedLeader) injectMessages(t *testing.T, kind raftpb.MessageType, term, index uint64) Status {
	require.NoError(t, l.host.log.WaitDurable())
	l.injectResponses(func(peerID, incarnation uint64) {
		l.getReplica().receiveMessage(&raftpb.Message{Type: kind.Enum(), From: &peerID, To: &l.id, Term: &term, Index: &index}, incarnation)
	})
	return l.getReplica().Status()
}

func TestSupersededAcknowledgementCommitsNothing(t *testing.T) {
	requireQuorumUnlessSuperseded(t, func(t *testing.T, leader isolatedLeader) bool {
		index, err := leader.getReplica().Propose(leader.term, []byte("revocation"))
		require.NoError(t, err)
		return leader.injectMessages(t, raftpb.MsgAppResp, leader.term, index).CommitIndex >= index
	})
}

func TestSupersededVoteElectsNobody(t *testing.T) {
	requireQuorumUnlessSuperseded(t, func(t *testing.T, leader isolatedLeader) bool {
		replica := leader.getReplica()
		waitUntil(t, "the replica is a candidate", func() bool {
			replica.mutex.Lock()
			defer replica.mutex.Unlock()
			restartTerm(replica.node, leader.peerIDs[0])
			replica.flush()
			return replica.hardState.Vote == leader.id
		})
		return leader.injectMessages(t, raftpb.MsgVoteResp, replica.Status().Term, 0).IsLeader
	})
}

// confirmWithResponses returns the outcome of a claim whose round receives what respond injects.
func (l isolatedLeader) confirmWithResponses(t *testing.T, gatewayStoreID uint64, respond func(confirm func(peerID, incarnation uint64))) bool {
	outcomes, confirmer := make(chan bool, 1), l.host.confirmer
	response := &nodepb.ConfirmationResponse{Round: confirmer.nextNumber, Confirmed: []bool{true}}
	require.NoError(t, l.host.ConfirmLeadership([]Claim{{Group: testGroup, Term: l.term, GatewayStoreID: gatewayStoreID}}, func(confirmations []Confirmation) {
		outcomes <- confirmations[0].Confirmed
	}))
	respond(func(peerID, incarnation uint64) { confirmer.receiveResponse(peerID, incarnation, response) })
	confirmer.expireRounds(true)
	return <-outcomes
}

func TestSupersededConfirmationConfirmsNothing(t *testing.T) {
	requireQuorumUnlessSuperseded(t, func(t *testing.T, leader isolatedLeader) bool {
		return leader.confirmWithResponses(t, 0, leader.injectResponses)
	})
}

// The gateway store may be the only member of the quorum that knows of another member's new incarnation.
func TestGatewayStoreIsNoPartOfALargerQuorum(t *testing.T) {
	t.Parallel()
	leader := startIsolatedLeader(t)
	require.False(t, leader.confirmWithResponses(t, leader.peerIDs[0], func(confirm func(peerID, incarnation uint64)) {
		for _, peerID := range leader.peerIDs[1:3] {
			confirm(peerID, leader.host.incarnations.getHighest(peerID))
		}
	}))
}
