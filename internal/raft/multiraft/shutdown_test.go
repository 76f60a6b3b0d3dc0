package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A removal holds the lifecycle lock while it waits for the replica's apply tasks, and a host that is stopping has no
// ticker to start a worker for them. Before Run there is none either, which makes that order certain.
func TestCloseEndsARemovalThatWaitsForApplyTasks(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, nil)
	c.bootstrap(testGroup, 1)
	c.commit(testGroup, "first")
	c.stores[1].stop()
	host, err := Open(c.stores[1].buildOptions())
	require.NoError(t, err)
	replica := host.Replica(testGroup)
	replica.mutex.Lock()
	replica.applier.queueTask(applyTask{run: func() error { return nil }})
	replica.mutex.Unlock()

	go func() { _ = host.RemoveReplica(testGroup) }()
	<-replica.ctx.Done()
	closed := make(chan error, 1)
	go func() { closed <- host.Close() }()
	select {
	case err := <-closed:
		require.NoError(t, err)
	case <-time.After(testTimeout):
		require.FailNow(t, "timeout waiting for Close")
	}
}
