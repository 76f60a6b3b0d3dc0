package overload

import (
	"sync"
	"sync/atomic"
)

// pacedLockWaiterCount is the length of a LockQueue from which checks are paced.
const pacedLockWaiterCount = 32

// LockQueue counts the goroutines that wait for the locks of checks. On several processors an overload queues there, where the
// scheduling delay does not show it. The zero value is ready, and nil counts nothing. It is safe for concurrent use.
type LockQueue struct{ waiterCount atomic.Int32 }

// Lock locks mutex, and counts the caller while it waits.
func (q *LockQueue) Lock(mutex *sync.Mutex) {
	if mutex.TryLock() {
		return
	}
	if q != nil {
		q.waiterCount.Add(1)
		defer q.waiterCount.Add(-1)
	}
	mutex.Lock()
}
