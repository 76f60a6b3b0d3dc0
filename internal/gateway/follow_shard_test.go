package gateway

import (
	"bytes"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/core/registry"
)

// countLockWaiters returns the number of goroutines that wait for a lock with frame on their stacks.
func countLockWaiters(frame string) (count int) {
	buffer := make([]byte, 1<<20)
	for stack := range bytes.SplitSeq(buffer[:runtime.Stack(buffer, true)], []byte("\n\n")) {
		if bytes.Contains(stack, []byte("[sync.Mutex.Lock")) && bytes.Contains(stack, []byte(frame)) {
			count++
		}
	}
	return count
}

// A message from a store would queue behind every caller that waits for the shard's own lock.
func TestOnlyOneCallerQueuesForTheShardsLock(t *testing.T) {
	const callerCount = 100
	target := newShard(0, new(prober))
	var callers sync.WaitGroup
	defer callers.Wait()
	target.mutex.Lock()
	defer target.mutex.Unlock()
	for range callerCount {
		callers.Go(func() { target.submit("", freshness.Instant{}, 0, make(sequenceQuery)) })
	}
	for countLockWaiters("(*shard).submit(") < callerCount {
		time.Sleep(time.Millisecond)
	}
	require.Equal(t, 1, countLockWaiters("(*shard).updateHolder("))
}

// A single check would queue behind every stream's batch.
func TestOnlyOneBatchQueuesForTheCallersLock(t *testing.T) {
	const batchCount = 100
	g, target := new(Gateway), newShard(0, new(prober))
	g.metrics = &metrics{waitingChecks: prometheus.NewCounter(prometheus.CounterOpts{})}
	var batches sync.WaitGroup
	defer batches.Wait()
	target.callerMutex.Lock()
	defer target.callerMutex.Unlock()
	for range batchCount {
		waiting := &check{gateway: g, shard: target, access: new(registry.Access)}
		batches.Go(func() { waiting.submitFromBatch(minChecksPerMessage, func(*check) {}) })
	}
	for countLockWaiters("(*check).submitFromBatch(") < batchCount {
		time.Sleep(time.Millisecond)
	}
	require.Equal(t, 1, countLockWaiters("(*shard).submit("))
}
