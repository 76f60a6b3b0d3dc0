package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// A candidate that is killed before its term is durable can campaign in that term again, with a shorter log. If the
// other voters had already elected it, one index and term could then name two different entries.
func TestCandidateRequestsVotesOnlyOnceItsTermIsDurable(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	leader, term := c.pinLeader()
	candidate := c.stores[leader.id%3+1]
	replica := candidate.getReplica()

	candidate.host.SetSyncDelay(500 * time.Millisecond)
	replica.mutex.Lock()
	replica.stepMessage(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &leader.id, Term: &term})
	replica.flush()
	replica.mutex.Unlock()

	waitUntil(t, "the vote request has reached the leader", func() bool { return leader.getReplica().Status().Term > term })
	durable := replica.log.HardState()
	require.Equal(t, term+1, durable.Term)
	require.Equal(t, candidate.id, durable.Vote)
	waitUntil(t, "the candidate leads", func() bool { return replica.isLeading(term + 1) })
}

func TestOutrankedCandidateStartsNoElectionWithTheGrantsOfOthers(t *testing.T) {
	t.Parallel()
	store := startIsolatedLeader(t)
	replica := store.getReplica()
	replica.mutex.Lock()
	defer replica.mutex.Unlock()
	receive := func(kind raftpb.MessageType, peerID uint64) {
		last := replica.log.LastPosition()
		message := &raftpb.Message{Type: kind.Enum(), From: &peerID, Term: new(replica.hardState.Term + 1), Index: new(last.Index + 9), LogTerm: &store.term}
		if replica.mayStep(message) {
			replica.stepMessage(message)
		}
	}
	for _, isOutranked := range []bool{true, false} {
		stepDown(replica.node, store.peerIDs[0])
		replica.stageOutput()
		replica.elector.campaignTicks = failoverTicks
		if replica.elector.requestPreVotes(); isOutranked {
			receive(raftpb.MsgPreVote, store.peerIDs[0])
		}
		for _, peerID := range store.peerIDs[1:] {
			receive(raftpb.MsgPreVoteResp, peerID)
		}
		require.Equal(t, isOutranked, replica.node.BasicStatus().GetTerm() == replica.hardState.Term)
	}
}

func TestHandoverForSlowLinksIsLaterTheSmallerTheirDelay(t *testing.T) {
	for delay, expectedTicks := range map[time.Duration]int{
		time.Second: 20, 200 * time.Millisecond: 20, 100 * time.Millisecond: 40, 24 * time.Millisecond: 160, 0: 160,
	} {
		var leader elector
		tickCount := 1
		for !leader.countIneligibleTick(&storeHealth{hasSlowLinks: true, linkDelay: delay}, false, DefaultElectionTimeout) {
			tickCount++
		}
		require.Equal(t, expectedTicks, tickCount, "link_delay=%s", delay)
	}
}
