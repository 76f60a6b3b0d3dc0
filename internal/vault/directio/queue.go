package directio

import "sync"

// A disk serves its requests in order, so every fsync on it waits for the bytes in progress. A process that keeps up has few in
// progress. One that falls behind gets a share of the bytes that wait, because a disk with a long latency needs parallel
// requests for its throughput. See journal/bulk-disk-bursts.md.
const (
	minActiveBytes, maxActiveBytes = 128 << 10, 1 << 20
	waitingBytesPerActiveByte      = 3
	// minRequestBytes is what a smaller request counts for.
	minRequestBytes = 4 << 10
)

// requestQueue bounds a process's disk requests of one kind. It is safe for concurrent use, and the zero value is ready.
type requestQueue struct {
	mutex                     sync.Mutex
	activeBytes, waitingBytes int
	// waiters is in the order of arrival.
	waiters []queuedRequest
}

type queuedRequest struct {
	byteCount int
	admitted  chan struct{}
}

// acquire blocks until a request may start. The caller then passes the same byteCount to release.
func (q *requestQueue) acquire(byteCount int) {
	added := queuedRequest{max(byteCount, minRequestBytes), make(chan struct{})}
	q.mutex.Lock()
	q.waiters, q.waitingBytes = append(q.waiters, added), q.waitingBytes+added.byteCount
	q.admitWaiters()
	q.mutex.Unlock()
	<-added.admitted
}

func (q *requestQueue) release(byteCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.activeBytes -= max(byteCount, minRequestBytes)
	q.admitWaiters()
}

// admitWaiters requires q.mutex.
func (q *requestQueue) admitWaiters() {
	for ; len(q.waiters) > 0; q.waiters = q.waiters[1:] {
		first := q.waiters[0]
		if q.activeBytes >= min(max(q.waitingBytes/waitingBytesPerActiveByte, minActiveBytes), maxActiveBytes) {
			return
		}
		q.activeBytes, q.waitingBytes = q.activeBytes+first.byteCount, q.waitingBytes-first.byteCount
		close(first.admitted)
	}
}
