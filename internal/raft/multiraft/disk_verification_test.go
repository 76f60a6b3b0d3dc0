package multiraft

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// waitForTicks lets the store's host run for several election timeouts. An unverified replica does
// not count ticks, so the health measurement of each tick is used.
func (s *testStore) waitForTicks() {
	for range 10 * electionTicks {
		previous := s.host.health.Load()
		waitUntil(s.cluster.t, "the host ticks", func() bool { return s.host.health.Load() != previous })
	}
}

func TestRestartWithinOneBootNeedsOneOtherVoter(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	c.commit(testGroup, "a")
	c.waitForConvergence(testGroup, 1, 2, 3)
	c.stores[1].stop()
	c.stores[2].stop()
	c.stores[2].start()
	require.Contains(t, c.waitForConvergence(testGroup, 2, 3), "a")
}

func TestMarkOfAnEarlierIncarnationIsNoEvidence(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	moved := c.stores[2]
	moved.stop()
	older, firstMark := moved.copyDisk(), moved.runtimeDirectory
	moved.runtimeDirectory = vfs.NewMem()
	moved.start()
	c.waitForConvergence(testGroup, 1, 2, 3)
	c.stores[3].stop()
	c.commit(testGroup, "revocation")
	c.stores[1].stop()
	moved.restoreDisk(older)
	moved.runtimeDirectory = firstMark
	c.stores[3].start()
	for range 2 {
		moved.start()
		c.requireWaitingForStore1()
		moved.stop()
	}
	moved.start()
	c.stores[1].start()
	require.Contains(t, c.waitForConvergence(testGroup, 1, 2, 3), "revocation")
}

// The process has been paused, and a copy of its disk has run meanwhile.
func TestProcessOfAnEarlierIncarnationStops(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	paused := c.stores[2]
	c.stores[1].host.incarnations.record(map[uint64]uint64{paused.id: newIncarnation(paused.host.incarnations.getOwn())})
	require.ErrorContains(t, <-paused.runResult, "newer than this process")
	paused.runResult <- nil
	paused.stop()
	c.stores[1].stop()
	paused.start()
	c.requireWaitingForStore1()
	c.stores[1].start()
	c.waitForConvergence(testGroup, 1, 2, 3)
}

func TestWholeClusterRestartsUnaidedAfterPowerLoss(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	expected := c.commitMany(testGroup, "v", 10)
	for _, s := range c.stores {
		s.losePower()
	}
	for _, s := range c.stores {
		s.start()
	}
	require.Subset(t, c.waitForConvergence(testGroup, 1, 2, 3), expected)
}

// loseRevocation lets stores 1 and 2 commit a value while 3 is cut off. Then 1 goes down, 2 returns
// with a disk from before that value, and 3 rejoins.
func loseRevocation(t *testing.T, rebootCount int) *testCluster {
	c := startGroup(t, 3, nil)
	c.waitForConvergence(testGroup, 1, 2, 3)
	older := c.stores[2].copyDisk()
	c.stores[3].isIsolated.Store(true)
	c.commit(testGroup, "revocation")
	c.stores[1].stop()
	c.stores[2].restoreDisk(older)
	c.stores[2].bootCount += rebootCount
	c.stores[2].start()
	c.stores[3].isIsolated.Store(false)
	return c
}

func (c *testCluster) requireWaitingForStore1() {
	waitUntil(c.t, "store 2 waits for store 1 only", func() bool {
		return slices.Equal([]uint64{1}, c.stores[2].getReplica().Status().AwaitedStores)
	})
	c.stores[2].waitForTicks()
	require.False(c.t, c.stores[2].getReplica().IsVerified())
	waitUntil(c.t, "no store leads", func() bool {
		leader, _ := c.findLeader(testGroup)
		return leader == nil
	})
}

func TestOlderDiskWaitsForTheOnlyVoterWithTheEntry(t *testing.T) {
	t.Parallel()
	for rebootCount := range 2 {
		t.Run(fmt.Sprint("reboots=", rebootCount), func(t *testing.T) {
			t.Parallel()
			c := loseRevocation(t, rebootCount)
			c.requireWaitingForStore1()
			// The mark that the unverified process wrote must not vouch for the next one.
			c.stores[2].stop()
			c.stores[2].start()
			c.requireWaitingForStore1()

			c.stores[1].start()
			require.Contains(t, c.waitForConvergence(testGroup, 1, 2, 3), "revocation")
		})
	}
}

// The leader still counts the entries that the follower has lost, and the group is idle, so only a
// heartbeat can reveal the loss.
func TestOlderDiskCatchesUpUnderAnIdleLeader(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	c.moveLeader(testGroup, 1)
	c.waitForConvergence(testGroup, 1, 2, 3)
	older := c.stores[2].copyDisk()
	c.commit(testGroup, "a")
	c.waitForConvergence(testGroup, 1, 2, 3)
	c.stores[2].restoreDisk(older)
	c.stores[2].start()
	waitUntil(t, "store 2 has the lost value again", func() bool { return c.stores[2].getMachine(testGroup).hasValue("a") })
	require.False(t, c.stores[2].getReplica().Status().Recovering)
}

func TestOlderDiskFromBeforeAConfigurationChangeFindsTheNewVoters(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 4, nil)
	c.waitForConvergence(testGroup, 1, 2, 3)
	older := c.stores[2].copyDisk()
	c.changeConfiguration([]uint64{1, 2, 3}, []uint64{4})
	c.changeConfiguration([]uint64{1, 2, 4}, nil)
	c.waitForConvergence(testGroup, 1, 2, 4)
	c.stores[3].stop()
	c.stores[4].stop()
	c.stores[2].restoreDisk(older)
	c.stores[2].start()
	waitUntil(t, "store 2 waits for the new voter only", func() bool {
		return slices.Equal([]uint64{4}, c.stores[2].getReplica().Status().AwaitedStores)
	})
	c.stores[4].start()
	c.waitForConvergence(testGroup, 1, 2, 4)
}

// A new replica looks like a disk from before the bootstrap, which may have lost what it acknowledged.
func TestVoterThatMissedTheBootstrapWaitsForBothOthers(t *testing.T) {
	t.Parallel()
	c, voters := newTestCluster(t, 3, nil), []uint64{1, 2, 3}
	for _, id := range voters[:2] {
		require.NoError(t, c.stores[id].host.Bootstrap(testGroup, voters))
	}
	waitUntil(t, "two voters are verified", func() bool { return c.stores[1].getReplica().IsVerified() && c.stores[2].getReplica().IsVerified() })
	c.stores[3].stop()
	c.commit(testGroup, "first")
	c.stores[1].stop()
	c.stores[3].restoreDisk(diskImage{disk: vfs.NewCrashableMem(), durable: newDurableStates()})
	c.stores[3].start()
	require.NoError(t, c.stores[3].host.Bootstrap(testGroup, voters))
	waitUntil(t, "the third voter waits for the first alone", func() bool { return slices.Equal(c.stores[3].getReplica().Status().AwaitedStores, voters[:1]) })
	require.False(t, c.stores[3].getReplica().IsVerified())

	c.stores[1].start()
	require.Contains(t, c.waitForConvergence(testGroup, voters...), "first")
}
