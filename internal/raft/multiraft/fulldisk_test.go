package multiraft

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestFullDiskTakesOnlyTheEntriesThatAQuorumNeeds(t *testing.T) {
	t.Parallel()
	var isFull, isExhausted atomic.Bool
	c := startGroup(t, 3, func(o *Options) {
		if o.StoreID == 3 {
			o.IsDiskFull, o.DeferCatchUp = isFull.Load, isExhausted.Load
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

	isExhausted.Store(true)
	isDropped := func(commitDistance uint64, entries ...*raftpb.Entry) bool {
		r := full.getReplica()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return r.lacksSpaceForAppend(&raftpb.Message{Commit: new(r.lastIndex + commitDistance), Entries: entries})
	}
	small, large := &raftpb.Entry{Data: []byte("small")}, &raftpb.Entry{Data: make([]byte, 2*maxSmallAppendBytes)}
	require.True(t, isDropped(1, large))
	require.True(t, isDropped(maxSmallLagCount+1))
	waitUntil(t, "the stopped store's report has expired", func() bool { return !isDropped(0, large) && !isDropped(1, small) && !isDropped(1) })
	isExhausted.Store(false)

	c.stores[2].start()
	c.commit(testGroup, "later")
	isFull.Store(false)
	require.Contains(t, c.waitForConvergence(testGroup, 1, 2, 3), "later")
}

// The full store hears both others, which cannot reach each other.
func TestFullDiskTakesTheEntriesThatItsLeaderCannotCommitOtherwise(t *testing.T) {
	t.Parallel()
	var isFull atomic.Bool
	c := startGroup(t, 3, func(o *Options) {
		if o.StoreID == 3 {
			o.IsDiskFull, o.DeferCatchUp = isFull.Load, func() bool { return false }
		}
	})
	c.moveLeader(testGroup, 1)
	c.waitForConvergence(testGroup, 1, 2, 3)
	isFull.Store(true)
	c.stores[1].unreachableID.Store(2)
	c.commit(testGroup, "needed")
}
