package multiraft

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFullDiskTakesOnlyTheEntriesThatAQuorumNeeds(t *testing.T) {
	t.Parallel()
	var isFull atomic.Bool
	c := startGroup(t, 3, func(o *Options) {
		if o.StoreID == 3 {
			o.IsDiskFull = isFull.Load
		}
	})
	c.waitForConvergence(testGroup, 1, 2, 3)
	isFull.Store(true)
	full := c.stores[3]
	waitUntil(t, "the peers know of the full disk", func() bool { return c.stores[1].host.hasStalledDisk(3) && c.stores[2].host.hasStalledDisk(3) })
	// A peer whose report is late on a busy machine makes the store necessary for a moment.
	waitUntil(t, "the full store has missed a committed entry", func() bool {
		lastIndex := full.getReplica().log.LastPosition().Index
		c.commitMany(testGroup, "missed", 10)
		return full.getReplica().log.LastPosition().Index == lastIndex
	})

	c.stores[2].stop()
	c.commit(testGroup, "needed")
	require.Contains(t, c.waitForConvergence(testGroup, 1, 3), "needed")

	c.stores[2].start()
	c.commit(testGroup, "later")
	isFull.Store(false)
	require.Contains(t, c.waitForConvergence(testGroup, 1, 2, 3), "later")
}
