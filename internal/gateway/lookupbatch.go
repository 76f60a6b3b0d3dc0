package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/transport"
)

// lookupBatch is one call of FindRequestID. Admission bounds its size.
type lookupBatch struct {
	request nodepb.FindRequestIDRequest
	// isReused is set before finished is closed, and is empty if the store has not answered.
	isReused []bool
	finished chan struct{}
}

// lookupQueue keeps one call of FindRequestID to a store in flight, and collects the next. A call costs far more than the
// reads of a look-up. The zero value is ready to use, and it is safe for concurrent use.
type lookupQueue struct {
	mutex     sync.Mutex
	next      *lookupBatch
	isSending bool
}

// queuedLookup is a look-up's position in its batch.
type queuedLookup struct {
	batch *lookupBatch
	index int
}

// waitForResult returns false if the store fails or ctx ends.
func (q queuedLookup) waitForResult(ctx context.Context) (isReused bool) {
	select {
	case <-q.batch.finished:
	case <-ctx.Done():
	}
	select {
	case <-q.batch.finished:
		return q.index < len(q.batch.isReused) && q.batch.isReused[q.index]
	default:
		return false
	}
}

// queueLookup has the session's store search at least the given shards, which are in ascending order. It does not wait.
func (s *session) queueLookup(lookup *nodepb.RequestLookup, shards []uint32) queuedLookup {
	queue := &s.lookups
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.next == nil {
		queue.next = &lookupBatch{finished: make(chan struct{})}
	}
	request := &queue.next.request
	if !slices.Equal(request.Shards, shards) {
		request.Shards = slices.Compact(slices.Sorted(slices.Values(append(request.Shards, shards...))))
	}
	request.Lookups = append(request.Lookups, lookup)
	if !queue.isSending {
		queue.isSending = true
		go s.sendLookups()
	}
	return queuedLookup{batch: queue.next, index: len(request.Lookups) - 1}
}

// takeBatch returns nil if there is none, after which the caller must stop sending.
func (q *lookupQueue) takeBatch() (batch *lookupBatch) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batch, q.next, q.isSending = q.next, nil, q.next != nil
	return batch
}

func (s *session) sendLookups() {
	for batch := s.lookups.takeBatch(); batch != nil; batch = s.lookups.takeBatch() {
		startTime := time.Now()
		batch.isReused = s.callFindRequestID(&batch.request)
		close(batch.finished)
		time.Sleep(lookupInterval - time.Since(startTime))
	}
}

// callFindRequestID returns nil if the call fails, or once the store has become silent.
func (s *session) callFindRequestID(request *nodepb.FindRequestIDRequest) []bool {
	client, err := s.dial(transport.LaneRequest)
	if err != nil || !s.mayAnswerLookups() {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), requestLookupTimeout)
	defer cancel()
	defer time.AfterFunc(silenceTimeout, func() {
		if !s.mayAnswerLookups() {
			cancel()
		}
	}).Stop()
	response, _ := client.FindRequestID(ctx, request) // A write does not depend on the stores of other shards.
	return response.GetReused()
}

func (s *session) mayAnswerLookups() bool { return s.isResponsive() || s.findLocalStore() != nil }
