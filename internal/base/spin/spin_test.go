package spin

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
)

const goroutineCount, iterationCount = 4, 1000

func TestMutexExcludesOtherHolders(t *testing.T) {
	var mutex Mutex
	var group sync.WaitGroup
	count := 0
	for range goroutineCount {
		group.Go(func() {
			for range iterationCount {
				mutex.Lock()
				previous := count
				runtime.Gosched()
				count = previous + 1
				mutex.Unlock()
			}
		})
	}
	if group.Wait(); count != goroutineCount*iterationCount {
		t.Errorf("count=%d, expected %d", count, goroutineCount*iterationCount)
	}
}

func TestReadersSeeNoPartialWrite(t *testing.T) {
	var mutex RWMutex
	var group sync.WaitGroup
	first, second := 0, 0
	for range goroutineCount {
		group.Go(func() {
			for range iterationCount {
				mutex.Lock()
				first++
				runtime.Gosched()
				second++
				mutex.Unlock()

				mutex.RLock()
				observed := first
				if runtime.Gosched(); observed != second {
					t.Errorf("first=%d and second=%d, expected equal values", observed, second)
				}
				mutex.RUnlock()
			}
		})
	}
	group.Wait()
}

func TestWaitingWriterBlocksNewReaders(t *testing.T) {
	var mutex RWMutex
	var writer sync.WaitGroup
	mutex.RLock()
	writer.Go(mutex.Lock)
	for mutex.TryRLock() {
		mutex.RUnlock()
		runtime.Gosched()
	}
	mutex.RUnlock()
	if writer.Wait(); mutex.TryRLock() {
		t.Error("TryRLock()=true, expected the writer to hold the mutex")
	}
}

func TestSpinEndsUnderAStoppedClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		attemptCount := 0
		if retryLock(func() bool { attemptCount++; return false }) || attemptCount != maxAttemptCount {
			t.Errorf("attempt_count=%d, expected a failure after %d", attemptCount, maxAttemptCount)
		}
	})
}
