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
