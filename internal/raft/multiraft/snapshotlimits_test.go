package multiraft

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// startGroupWithLaggingVoter returns a group whose stopped store 3 needs a snapshot, which would take days at the rate limit.
func startGroupWithLaggingVoter(t *testing.T) *testCluster {
	c := startGroup(t, 3, func(options *Options) {
		retainLittle(options)
		options.SnapshotBytesPerSecond = 1
	})
	c.commit(testGroup, "first")
	c.waitForConvergence(testGroup, 1, 2, 3)
	lastIndex := c.stores[3].getReplica().Status().LastIndex
	c.stores[3].stop()
	for _, letter := range []string{"a", "b", "c"} {
		c.commit(testGroup, strings.Repeat(letter, snapshotBurstBytes))
	}
	waitUntil(t, "the logs are truncated", func() bool {
		c.commitMany(testGroup, "v", 10)
		return min(c.stores[1].getReplica().FirstIndex(), c.stores[2].getReplica().FirstIndex()) > lastIndex+10
	})
	return c
}

func TestSnapshotForAQuorumNeedsNoOrdinarySlotAndIgnoresTheRateLimit(t *testing.T) {
	t.Parallel()
	c := startGroupWithLaggingVoter(t)
	c.waitForConvergence(testGroup, 1, 2)
	c.stores[2].stop()
	for range maxConcurrentSnapshots {
		c.stores[1].host.outgoingSnapshots.slots <- struct{}{}
	}
	c.stores[3].start()
	c.commit(testGroup, "last")
	c.waitForConvergence(testGroup, 1, 3)
	waitUntil(t, "the reservation has ended", func() bool { return c.stores[1].host.outgoingSnapshots.urgentCount.Load() == 0 })
}

func TestOrdinarySnapshotWaitsForUrgentOnes(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 4, func(*Options) {})
	c.commit(testGroup, "first")
	for _, store := range c.stores {
		store.host.outgoingSnapshots.urgentCount.Add(1)
	}
	c.changeConfiguration([]uint64{1, 2, 3}, []uint64{4})
	waitUntil(t, "store 4 needs a snapshot", func() bool {
		leader, _ := c.waitForLeader(testGroup)
		return findFollower(leader.getReplica().Status().Followers, 4).ReceivingSnapshot
	})
	tickCount := c.stores[1].tickCount.Load()
	waitUntil(t, "several election timeouts have passed", func() bool { return c.stores[1].tickCount.Load() > tickCount+3*electionTicks })
	require.False(t, c.stores[4].hasFirstValue())
	for _, store := range c.stores {
		store.host.outgoingSnapshots.urgentCount.Add(-1)
	}
	c.waitForConvergence(testGroup, 1, 2, 3, 4)
}

// Stores 1 and 2 have the state, and need one of stores 4 and 5 for a quorum. The snapshot to store 4 starts first, and never ends.
func TestQuorumDoesNotWaitForTheSnapshotOfAStoreThatCannotApply(t *testing.T) {
	t.Parallel()
	var isGated atomic.Bool
	gate := &snapshotGate{sinkID: 4, opened: make(chan struct{})}
	c := startGroup(t, 5, func(options *Options) {
		retainLittle(options)
		options.SnapshotTimeout = testTimeout
		if openMachine := options.OpenStateMachine; isGated.Load() {
			options.OpenStateMachine = func(replica *Replica) (StateMachine, error) {
				machine, err := openMachine(replica)
				return gatedMachine{machine, gate, options.StoreID}, err
			}
		}
	})
	t.Cleanup(func() { close(gate.opened) })
	c.commit(testGroup, "first")
	c.changeConfiguration([]uint64{1, 2, 3}, []uint64{4, 5})
	c.waitForConvergence(testGroup, 1, 2, 3, 4, 5)
	c.changeConfiguration([]uint64{1, 2, 3, 4, 5}, nil)
	c.commit(testGroup, "second")
	c.waitForConvergence(testGroup, 1, 2, 3, 4, 5)
	c.stores[4].stop()
	c.stores[5].stop()
	lastIndex := c.stores[1].getReplica().Status().LastIndex
	waitUntil(t, "the logs are truncated", func() bool {
		c.commitMany(testGroup, "v", 10)
		return min(c.stores[1].getReplica().FirstIndex(), c.stores[2].getReplica().FirstIndex()) > lastIndex+10
	})
	c.waitForConvergence(testGroup, 1, 2, 3)
	c.stores[3].stop()
	countUrgent := func() int32 {
		return c.stores[1].host.outgoingSnapshots.urgentCount.Load() + c.stores[2].host.outgoingSnapshots.urgentCount.Load()
	}

	isGated.Store(true)
	c.stores[4].start()
	waitUntil(t, "the snapshot to store 4 is blocked", func() bool { return gate.blockedCount.Load() > 0 })
	c.stores[4].isLagging.Store(true)
	c.stores[5].start()
	c.commit(testGroup, "last")
	waitUntil(t, "no reservation delays other snapshots", func() bool { return countUrgent() == 0 })
}
