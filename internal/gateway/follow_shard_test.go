package gateway

import (
	"bytes"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/freshness"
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
