package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// All timeouts are stopped, and each follower gets a single tick.
func TestBrokenStreamsElectTheHighestRankBeforeTheTimeout(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, func(o *Options) { o.ElectionTimeout = 4 * time.Second })
	terms := map[uint32]uint64{}
	for _, group := range []uint32{2, 3} {
		for _, s := range c.stores {
			require.NoError(t, s.host.Bootstrap(group, []uint64{1, 2, 3}))
		}
		require.NoError(t, c.stores[1].host.Replica(group).Campaign())
	}
	for _, group := range []uint32{2, 3} {
		terms[group] = c.moveLeader(group, 1)
		c.waitForConvergence(group, 1, 2, 3)
	}

	c.setStarved(true)
	c.stores[1].stop()
	for _, s := range []*testStore{c.stores[2], c.stores[3]} {
		waitUntil(t, "the leader's streams have ended", func() bool { return s.host.getPeer(1).incomingStreamCount.Load() == 0 })
		for _, replica := range s.host.Replicas() {
			replica.tick()
		}
		s.host.Flush()
	}
	for group, expectedID := range map[uint32]uint64{2: 2, 3: 3} {
		leader, term := c.waitForLeader(group)
		require.Equal(t, expectedID, leader.id, "group=%d", group)
		require.Equal(t, terms[group]+1, term, "no vote was split")
	}
}

// The ticks are stopped, so the stopped follower stays active.
func TestFollowerWithBrokenStreamsIsSilent(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	leader, _ := c.pinLeader()
	stopped := c.stores[leader.id%3+1]
	isSilent := func() bool { return findFollower(leader.getReplica().Status().Followers, stopped.id).IsSilent }
	waitUntil(t, "the follower has responded", func() bool { return !isSilent() })
	stopped.stop()
	waitUntil(t, "the follower is silent", isSilent)
}

func TestFlappingStoreIsOnProbationUntilItHasBeenPrompt(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	c.waitForConvergence(testGroup, 1, 2, 3)
	flapping := c.stores[3]
	waitUntil(t, "the store has returned from a cut on probation", func() bool {
		flapping.isIsolated.Store(true)
		waitUntil(t, "its peers miss its reports", func() bool { return c.stores[1].host.getHealth(3) == nil && c.stores[2].host.getHealth(3) == nil })
		flapping.isIsolated.Store(false)
		waitUntil(t, "it has its peers' reports", func() bool { return flapping.host.getHealth(1) != nil && flapping.host.getHealth(2) != nil })
		return flapping.host.Status().OnProbation
	})
	waitUntil(t, "the probation has ended", func() bool { return !flapping.host.Status().OnProbation })
}

// Store 1 is the old leader and store 2 the new one. In each case only one of the two that elect it knows of the confirmation.
func TestNewLeaderLearnsTheLastConfirmation(t *testing.T) {
	t.Parallel()
	confirmLeadership := func(c *testCluster, claim Claim) {
		isConfirmed := make(chan bool, 1)
		waitUntil(c.t, "a round has succeeded", func() bool {
			require.NoError(c.t, c.stores[1].host.ConfirmLeadership([]Claim{claim}, func(outcomes []Confirmation) { isConfirmed <- outcomes[0].Confirmed }))
			return <-isConfirmed
		})
	}
	for name, test := range map[string]struct {
		confirm  func(c *testCluster, term uint64)
		absentID uint64
	}{
		"a voter was the gateway store": {func(c *testCluster, _ uint64) { c.stores[3].host.ConfirmTerm(testGroup) }, 1},
		"a voter answered a round": {func(c *testCluster, term uint64) {
			c.stores[2].isIsolated.Store(true)
			defer c.stores[2].isIsolated.Store(false)
			confirmLeadership(c, Claim{Group: testGroup, Term: term})
		}, 1},
		"the old leader votes": {func(c *testCluster, term uint64) {
			confirmLeadership(c, Claim{Group: testGroup, Term: term, GatewayStoreID: 3})
		}, 3},
		"a voter has restarted": {func(c *testCluster, _ uint64) {
			c.stores[3].stop()
			c.stores[3].start()
			waitUntil(c.t, "the voter is verified", c.stores[3].getReplica().IsVerified)
		}, 1},
		"the voters have changed": {func(c *testCluster, _ uint64) { c.changeConfiguration([]uint64{1, 2}, nil) }, 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startGroup(t, 3, nil)
			c.stores[3].cannotLead.Store(true)
			var term uint64
			waitUntil(t, "store 1 is the pinned leader", func() bool {
				c.setStarved(false)
				c.moveLeader(testGroup, 1)
				var leader *testStore
				leader, term = c.pinLeader()
				return leader.id == 1
			})
			startTime := time.Now()
			test.confirm(c, term)
			c.waitForConvergence(testGroup, 1, 2)
			c.stores[test.absentID].stop()

			c.setStarved(false)
			c.moveLeader(testGroup, 2)
			age := c.stores[2].getReplica().ReadConfirmationAge()
			require.LessOrEqual(t, age, time.Since(startTime))
		})
	}
}

func TestElectionIsNoConfirmation(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	leader, _ := c.waitForLeader(testGroup)
	c.waitForConvergence(testGroup, 1, 2, 3)
	// A vote's age is short by the time that it travels, so the confirmations are made an hour old.
	for _, s := range c.stores {
		s.getReplica().confirmations.last.Add(-int64(time.Hour))
	}
	leader.stop()
	successor, _ := c.waitForLeader(testGroup)
	require.Greater(t, successor.getReplica().ReadConfirmationAge(), time.Hour-testTimeout)
}

func TestVoteWithoutAnAgeCountsAsAConfirmation(t *testing.T) {
	t.Parallel()
	var replica Replica
	startTime := time.Now()
	replica.confirmations.observeVote(&raftpb.Message{})
	require.LessOrEqual(t, replica.ReadConfirmationAge(), time.Since(startTime))
}
