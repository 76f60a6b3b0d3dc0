package directio

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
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
					defer queue.release(queue.acquire(test.byteCount, time.Hour))
					time.Sleep(time.Millisecond)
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

func TestStalledRequestDelaysOnlyOneOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue requestQueue
		stalled, startTime := queue.acquire(maxActiveBytes, maxReadDelay), time.Now()
		for range 100 {
			queue.release(queue.acquire(maxWriteBytes, maxReadDelay))
		}
		require.Equal(t, maxReadDelay, time.Since(startTime))
		queue.release(stalled)
		require.Zero(t, queue.activeBytes+queue.waitingBytes+len(queue.waiters))
	})
}

// slowFile stands for a disk whose queue other processes fill, so that each request takes the same time.
type slowFile struct{ vfs.File }

const slowWriteTime = 15 * time.Millisecond

func (slowFile) Write(data []byte) (int, error) {
	time.Sleep(slowWriteTime)
	return len(data), nil
}

func (slowFile) SyncData() error { return nil }

func TestQueueDelaysAFrameByABoundedTime(t *testing.T) {
	const shardCount, partCount = 12, 16
	synctest.Test(t, func(t *testing.T) {
		var shards sync.WaitGroup
		for range shardCount {
			shards.Go(func() {
				output := &file{File: slowFile{}}
				for range 3 {
					startTime := time.Now()
					_, err := output.Write(make([]byte, partCount*maxWriteBytes))
					assert.NoError(t, errors.Join(err, output.SyncData()))
					assert.LessOrEqual(t, time.Since(startTime), partCount*slowWriteTime+maxWriteDelay)
				}
			})
		}
		shards.Wait()
	})
}
