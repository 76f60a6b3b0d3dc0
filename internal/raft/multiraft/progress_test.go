package multiraft

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// stallDisk returns once the other running stores know that no fsync of the store finishes.
func (c *testCluster) stallDisk(stalled *testStore) {
	host := stalled.host
	host.SetSyncDelay(time.Hour)
	c.t.Cleanup(func() { host.SetSyncDelay(0) })
	go func() { _ = host.log.Probe() }()
	for _, other := range c.stores {
		if other != stalled && other.host != nil {
			waitUntil(c.t, "the stall is reported", func() bool { return other.host.hasStalledDisk(stalled.id) })
		}
	}
}

// waitForFollower waits for any leader's view of the store.
func (c *testCluster) waitForFollower(storeID uint64, description string, condition func(FollowerStatus) bool) {
	c.t.Helper()
	waitUntil(c.t, description, func() bool {
		leader, _ := c.waitForLeader(testGroup)
		follower := findFollower(leader.getReplica().Status().Followers, storeID)
		return follower.StoreID != 0 && condition(follower)
	})
}

func TestMemberOfAnIdleGroupFailsWhileItsDiskIsStalled(t *testing.T) {
	t.Parallel()
	for name, storeID := range map[string]uint64{"voter": 3, "learner": 4} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startGroup(t, 4, nil)
			c.changeConfiguration([]uint64{1, 2, 3}, []uint64{4})
			c.waitForConvergence(testGroup, 1, 2, 3, 4)
			c.stallDisk(c.stores[storeID])
			c.waitForFollower(storeID, "the store has failed", func(f FollowerStatus) bool { return f.Active && f.IsSlow() && f.HasFailed() })
			c.stores[storeID].host.SetSyncDelay(0)
			c.waitForFollower(storeID, "the store has recovered", func(f FollowerStatus) bool { return f.CaughtUp && !f.IsSlow() && !f.HasFailed() })
		})
	}
}

func TestFollowerThatLacksOneEntryForLongHasFailed(t *testing.T) {
	t.Parallel()
	// LogLag counts the ticks of one term. On starved CPUs, a short election timeout ends every term before FailureTimeout.
	c := startGroup(t, 3, func(options *Options) { options.ElectionTimeout = time.Second })
	c.moveLeader(testGroup, 1)
	c.stallDisk(c.stores[3])
	c.commit(testGroup, "missing")
	c.waitForFollower(3, "the store lags", func(f FollowerStatus) bool { return f.Active && !f.CaughtUp && f.LogLag >= FailureTimeout })
}

func TestNewLeaderDoesNotRepeatEntriesToAStalledDisk(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	stalled := c.stores[3]
	c.moveLeader(testGroup, 1)
	c.stallDisk(stalled)
	c.commit(testGroup, "first")
	c.moveLeader(testGroup, 2)
	c.commit(testGroup, "second")
	waitUntil(t, "ten heartbeats bring no entry", func() bool {
		entryCount, tickCount := stalled.receivedEntryCount.Load(), c.stores[2].tickCount.Load()
		waitUntil(t, "the heartbeats are sent", func() bool { return c.stores[2].tickCount.Load() > tickCount+10*heartbeatTicks })
		return stalled.receivedEntryCount.Load() == entryCount
	})
	stalled.host.SetSyncDelay(0)
	require.Contains(t, c.waitForConvergence(testGroup, 1, 2, 3), "second")
}

func TestLogLagSpansTheIntervalsOfASteadyDelay(t *testing.T) {
	t.Parallel()
	const delayTicks = 300
	r := &Replica{host: &Host{tickInterval: 20 * time.Millisecond}}
	e := &elector{replica: r, lagMeters: map[uint64]*lagMeter{}}
	for ; e.tickCount < 5*delayTicks; e.tickCount++ {
		r.hardState.Commit = uint64(e.tickCount) + delayTicks
		e.observeMatch(2, uint64(e.tickCount))
		if e.tickCount >= delayTicks {
			require.Equal(t, 6*time.Second, e.getLogLag(2, uint64(e.tickCount)), "tick=%d", e.tickCount)
		}
	}
	require.Zero(t, e.getLogLag(2, r.hardState.Commit))
}

func TestPeerIsSlowOnlyBesideAFastMajority(t *testing.T) {
	t.Parallel()
	const fast, busy, slow, silent = time.Millisecond, 150 * time.Millisecond, 500 * time.Millisecond, 0
	for _, test := range []struct {
		roundTrips  []time.Duration
		expectedIDs []uint64
	}{
		{[]time.Duration{fast, fast, fast, slow, slow}, []uint64{5, 6}},
		{[]time.Duration{fast, fast, silent, slow, slow}, []uint64{5, 6}},
		{[]time.Duration{fast, fast, fast, fast, busy}, nil},
		{[]time.Duration{busy, busy, busy, busy, slow}, nil},
		{[]time.Duration{slow, slow, slow, slow, slow}, nil},
		{[]time.Duration{silent, slow}, nil},
	} {
		h := &Host{options: Options{StoreID: 1, ElectionTimeout: DefaultElectionTimeout}, tickInterval: DefaultElectionTimeout / electionTicks, peers: map[uint64]*peer{}}
		h.health.Store(new(storeHealth))
		var storeIDs []uint64
		for index, roundTrip := range test.roundTrips {
			p := new(peer)
			if storeIDs, h.peers[uint64(index+2)] = append(storeIDs, uint64(index+2)), p; roundTrip != silent {
				p.health.Store(&storeHealth{linkRoundTrip: roundTrip, receiveTime: time.Now().Add(time.Hour)})
			}
		}
		for range FailureTimeout / (healthReportTicks * h.tickInterval) {
			h.measureSlowPeers(storeIDs, storeIDs)
		}
		failedIDs := slices.DeleteFunc(storeIDs, func(storeID uint64) bool { return h.peers[storeID].getSlowTime() < FailureTimeout })
		require.ElementsMatch(t, test.expectedIDs, failedIDs, "round_trips=%v", test.roundTrips)
	}
}

func TestChangeToAMajorityWithAStalledDiskIsRefused(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	c.stallDisk(c.stores[3])
	waitUntil(t, "the change is refused", func() bool {
		leader, _ := c.waitForLeader(testGroup)
		r := leader.getReplica()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return leader.id != 3 && r.leadership.IsLeader &&
			fmt.Sprint(r.checkVotersReady([]uint64{leader.id, 3})) ==
				fmt.Sprintf("%v: every majority of voters=%016x needs a store that is slow or behind", ErrNotReady, []uint64{leader.id, 3})
	})
}

func TestOrderlyRebootsBesideAStalledDiskNeedOnlyTheWitness(t *testing.T) {
	t.Parallel()
	for _, stalledID := range []uint64{1, 3} {
		c, otherID := startGroup(t, 3, nil), 4-stalledID
		c.waitForConvergence(testGroup, 1, 2, 3)
		c.waitUntilAbleToSeal()
		c.moveLeader(testGroup, 2)
		c.stallDisk(c.stores[stalledID])
		for _, storeID := range []uint64{2, otherID, 2} {
			rebooted := c.stores[storeID]
			sealed := rebooted.getReplica()
			rebooted.shutDownInOrder()
			require.Equal(t, 2+otherID-storeID, sealed.record.Seal.GetWitnessStoreId())
			rebooted.bootCount++
			rebooted.start()
			c.waitForConvergence(testGroup, 2, otherID)
		}
	}
}

func TestOrderlyRebootBesideSlowLinksNeedsOnlyTheWitness(t *testing.T) {
	t.Parallel()
	const peerTimeout = 9 * time.Second
	c := startGroup(t, 3, func(options *Options) { options.PeerTimeout = peerTimeout })
	c.waitForConvergence(testGroup, 1, 2, 3)
	c.waitUntilAbleToSeal()
	rebooted, witness, slow := c.stores[1], c.stores[2], c.stores[3]
	slow.callDelay.Store(int64(peerTimeout * 2 / 3))
	sealed := rebooted.getReplica()
	rebooted.shutDownInOrder()
	require.Equal(t, witness.id, sealed.record.Seal.GetWitnessStoreId())

	// A limit at the slow store would prevent the witness's own seal.
	callCount := slow.delayedCallCount.Load()
	waitUntil(t, "the witness has called the slow store twice", func() bool { return slow.delayedCallCount.Load() >= callCount+2 })
	require.False(t, witness.host.incarnations.getSentLimit(slow.id).GetActive())
	slow.callDelay.Store(int64(time.Hour))
	rebooted.bootCount++
	rebooted.start()
	c.waitForConvergence(testGroup, 1, 2)
}
