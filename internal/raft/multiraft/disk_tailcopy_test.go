package multiraft

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// leaveTail lets a store append a value that no other receives, and cuts its power.
func (c *testCluster) leaveTail(s *testStore, value string) {
	waitUntil(c.t, "the isolated leader has appended the value", func() bool {
		s.isIsolated.Store(false)
		term := c.moveLeader(testGroup, s.id)
		s.isIsolated.Store(true)
		_, err := s.getReplica().Propose(term, []byte(value))
		return err == nil
	})
	require.NoError(c.t, s.host.log.WaitDurable())
	s.restoreDisk(s.copyDisk())
	s.isIsolated.Store(false)
	s.bootCount++
}

// Store 1 has uncommitted entries of an earlier term, and store 2 the newest log, whose end only it has.
func TestRebootedVotersCopyTheNewestTail(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	c.leaveTail(c.stores[1], "replaced")
	c.commit(testGroup, "committed")
	c.leaveTail(c.stores[2], "tail")
	c.stores[3].losePower()
	c.setStarved(true) // No store campaigns.
	for _, s := range c.stores {
		s.start()
	}
	waitUntil(t, "stores 1 and 3 are verified", func() bool { return c.stores[1].getReplica().IsVerified() && c.stores[3].getReplica().IsVerified() })
	expected := c.stores[2].getReplica().log.LastPosition()
	c.stores[2].stop()
	for _, id := range []uint64{1, 3} {
		require.Equal(t, expected, c.stores[id].getReplica().log.LastPosition(), "store=%d", id)
	}
	c.setStarved(false)
	values := c.waitForConvergence(testGroup, 1, 3)
	require.Subset(t, values, []string{"committed", "tail"})
	require.False(t, slices.Contains(values, "replaced"))
}

// cutPowerWhenApplied returns the last index of a store that restarts with no unapplied entry.
func (c *testCluster) cutPowerWhenApplied(s *testStore) (lastIndex uint64) {
	waitUntil(c.t, "the store has stopped with its whole log applied", func() bool {
		c.waitForConvergence(testGroup, s.id)
		log := s.getReplica().log
		appliedIndex := s.getMachine(testGroup).TruncatableIndex()
		s.losePower()
		if lastIndex = log.LastPosition().Index; lastIndex != appliedIndex {
			s.start()
		}
		return lastIndex == appliedIndex
	})
	return lastIndex
}

// Store 3 can copy no tail, so it takes part below its required position. It could not vote for a store that lacks the end of
// the newest log, and may have acknowledged entries that it does not have.
func TestVoterThatNeedsASnapshotVouchesForItsLogOnlyAtItsRequiredPosition(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, retainLittle)
	rebooted := c.stores[3]
	lastIndex := c.cutPowerWhenApplied(rebooted)
	c.commitMany(testGroup, "v", 40)
	for _, id := range []uint64{1, 2} {
		waitUntil(t, "the log is truncated", func() bool { return c.stores[id].getReplica().FirstIndex() > lastIndex+10 })
	}
	c.stores[1].stop()
	c.stores[2].stop()
	c.setStarved(true) // No store campaigns.
	isVouching := func() []bool {
		_, isReadable := rebooted.getReplica().ReadUnappliedLog()
		return []bool{rebooted.getReplica().Status().HasVerifiedLog(), isReadable}
	}
	rebooted.start()
	require.Equal(t, []bool{false, false}, isVouching(), "during the verification")

	c.stores[1].start()
	c.stores[2].start()
	waitUntil(t, "store 3 takes part in the group", rebooted.getReplica().IsVerified)
	require.Equal(t, []bool{false, false}, isVouching(), "below the required position")

	c.setStarved(false)
	waitUntil(t, "store 3 has caught up", func() bool { return slices.Equal(isVouching(), []bool{true, true}) })
}
