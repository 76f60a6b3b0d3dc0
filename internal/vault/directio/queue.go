package directio

import (
	"slices"
	"sync"
	"time"
)

// A disk serves its requests in order, so every fsync on it waits for the bytes in progress. A process that keeps up has few in
// progress. One that falls behind gets a share of the bytes that wait, because a disk with a long latency needs parallel
// requests for its throughput. See journal/bulk-disk-bursts.md.
const (
	minActiveBytes, maxActiveBytes = 128 << 10, 1 << 20
	waitingBytesPerActiveByte      = 3
	// minRequestBytes is what a smaller request counts for.
	minRequestBytes = 4 << 10
	// The requests in progress stop counting once none has started or ended for stallTimeout, and a waiter has timed out.
	stallTimeout = 100 * time.Millisecond
)

// requestQueue bounds a process's disk requests of one kind. It is safe for concurrent use, and the zero value is ready.
type requestQueue struct {
	mutex                     sync.Mutex
	activeBytes, waitingBytes int
	// waiters is in the order of arrival.
	waiters []*queuedRequest
	// progressTime is when a request last started or ended. stallCount is how often activeBytes has been reset.
	progressTime time.Time
	stallCount   int
}

type queuedRequest struct {
	byteCount int
	// stallCount is that of the queue when admitted was closed.
	stallCount int
	admitted   chan struct{}
}

// acquire blocks until a request may start, but at most for timeout. The caller then passes the result to release.
func (q *requestQueue) acquire(byteCount int, timeout time.Duration) *queuedRequest {
	added := &queuedRequest{byteCount: max(byteCount, minRequestBytes), admitted: make(chan struct{})}
	q.mutex.Lock()
	q.waiters, q.waitingBytes = append(q.waiters, added), q.waitingBytes+added.byteCount
	q.admitWaiters()
	isAdmitted := len(q.waiters) == 0
	q.mutex.Unlock()
	if isAdmitted {
		return added
	}
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-added.admitted:
	case <-timer.C:
		q.admitLateWaiter(added)
	}
	return added
}

func (q *requestQueue) admitLateWaiter(late *queuedRequest) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := slices.Index(q.waiters, late)
	if index < 0 {
		return
	}
	if time.Since(q.progressTime) >= stallTimeout {
		q.activeBytes, q.stallCount = 0, q.stallCount+1
	}
	q.waiters = slices.Delete(q.waiters, index, index+1)
	q.admit(late)
}

func (q *requestQueue) release(request *queuedRequest) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if request.stallCount == q.stallCount {
		q.activeBytes -= request.byteCount
	}
	q.progressTime = time.Now()
	q.admitWaiters()
}

// admitWaiters requires q.mutex.
func (q *requestQueue) admitWaiters() {
	for ; len(q.waiters) > 0; q.waiters = q.waiters[1:] {
		if q.activeBytes >= min(max(q.waitingBytes/waitingBytesPerActiveByte, minActiveBytes), maxActiveBytes) {
			return
		}
		q.admit(q.waiters[0])
	}
}

// admit requires q.mutex.
func (q *requestQueue) admit(request *queuedRequest) {
	q.activeBytes, q.waitingBytes = q.activeBytes+request.byteCount, q.waitingBytes-request.byteCount
	request.stallCount, q.progressTime = q.stallCount, time.Now()
	close(request.admitted)
}
