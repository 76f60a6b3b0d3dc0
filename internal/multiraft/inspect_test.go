package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A recovery counts quorums by these voters. With the replaced one among them, trust-disk would skip the group.
func TestInspectReportsTheNewestVotersAfterTheStateMachineHasGoneBack(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 4, nil)
	c.waitForConvergence(testGroup, 1, 2, 3)
	restarted := c.stores[2]
	flushed := restarted.getMachine(testGroup).getState()
	c.changeConfiguration([]uint64{1, 2, 3}, []uint64{4})
	c.changeConfiguration([]uint64{1, 2, 4}, nil)
	c.waitForConvergence(testGroup, 1, 2, 4)
	require.NoError(t, restarted.host.log.WaitDurable())
	durable := restarted.getMachine(testGroup).durable
	for _, s := range c.stores {
		s.stop()
	}
	durable.setState(testGroup, flushed)
	restarted.start()

	inspected := restarted.getReplica().Inspect()
	require.False(t, inspected.Verified)
	require.Equal(t, []uint64{1, 2, 4}, inspected.Voters)
}
