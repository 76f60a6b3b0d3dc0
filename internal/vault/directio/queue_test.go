package directio

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestActiveBytesGrowWithTheBacklogUpToTheirMaximum(t *testing.T) {
	for _, test := range []struct{ callerCount, byteCount, expected int }{
		{1, 2 * maxActiveBytes, 2 * maxActiveBytes},
		{4, maxWriteBytes, minActiveBytes},
		{12, maxWriteBytes, 3 * maxWriteBytes},
		{100, maxWriteBytes, maxActiveBytes},
		{100, 1, minActiveBytes},
	} {
		synctest.Test(t, func(t *testing.T) {
			var queue requestQueue
			var callers sync.WaitGroup
			for range test.callerCount {
				callers.Go(func() {
					queue.acquire(test.byteCount)
					time.Sleep(time.Millisecond)
					queue.release(test.byteCount)
				})
			}
			synctest.Wait()
			queue.mutex.Lock()
			activeBytes := queue.activeBytes
			queue.mutex.Unlock()
			callers.Wait()
			require.Equal(t, test.expected, activeBytes, "caller_count=%d byte_count=%d", test.callerCount, test.byteCount)
			require.Zero(t, queue.activeBytes+queue.waitingBytes+len(queue.waiters))
		})
	}
}
