package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStarvedFollowerRepeatsALostAcknowledgement(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	leader, term := c.pinLeader()
	follower := c.stores[leader.id%3+1]
	replica := follower.getReplica()

	// The follower is isolated between receiving the entry and acknowledging it.
	follower.host.SetSyncDelay(100 * time.Millisecond)
	index, err := leader.getReplica().Propose(term, []byte("value"))
	require.NoError(t, err)
	waitUntil(t, "the follower has received the entry", func() bool {
		replica.mutex.Lock()
		defer replica.mutex.Unlock()
		return replica.lastIndex >= index
	})
	follower.isIsolated.Store(true)
	waitUntil(t, "the entry is durable", func() bool { return replica.log.LastPosition().Index >= index })
	expectedCount := follower.tickCount.Load() + electionTicks
	waitUntil(t, "the acknowledgement is dropped", func() bool { return follower.tickCount.Load() >= expectedCount })
	follower.isIsolated.Store(false)

	waitUntil(t, "the leader has the acknowledgement", func() bool {
		return findFollower(leader.getReplica().Status().Followers, follower.id).MatchIndex >= index
	})
}
