package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A test machine's mutex blocks its Apply, and with it the worker.
func TestBlockedStateMachinesDelayNoOtherGroup(t *testing.T) {
	t.Parallel()
	const blockedGroupCount = 5
	c := newTestCluster(t, 1, nil)
	s := c.stores[1]
	for group := range uint32(blockedGroupCount + 1) {
		c.bootstrap(group, 1)
		c.commit(group, "first")
	}
	for group := range uint32(blockedGroupCount) {
		_, term := c.waitForLeader(group)
		s.getMachine(group).mutex.Lock()
		_, err := s.host.Replica(group).QueueProposal(term, []byte("blocked"))
		require.NoError(t, err)
	}
	c.commit(blockedGroupCount, "second")
	for group := range uint32(blockedGroupCount) {
		s.getMachine(group).mutex.Unlock()
		waitUntil(t, "the blocked entry is applied", func() bool { return s.getMachine(group).hasValue("blocked") })
	}
}
