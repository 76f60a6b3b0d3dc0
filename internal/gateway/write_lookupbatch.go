package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/transport"
)

// lookupBatch is one call of FindRequestID. Admission bounds its size.
type lookupBatch struct {
	request nodepb.FindRequestIDRequest
	// response is set before finished is closed, and is nil if the store has not answered.
	response *nodepb.FindRequestIDResponse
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

// waitForResult adds the answer to result. It returns false if the store fails or ctx ends.
func (q queuedLookup) waitForResult(ctx context.Context, result *lookupResult) (isAnswered bool) {
	select {
	case <-q.batch.finished:
	case <-ctx.Done():
	}
	select {
	case <-q.batch.finished:
	default:
		return false
	}
	response := q.batch.response
	isSet := func(flags []bool) bool { return q.index < len(flags) && flags[q.index] }
	if isSet(response.GetReused()) && len(result.unresolvedSecrets) == 0 {
		result.isReused, result.unresolvedSecrets = true, response.GetUnresolvedSecrets()[uint32(q.index)]
	}
	result.isContended = result.isContended || isSet(response.GetContended())
	return response != nil
}

// queueLookup has the session's store search at least the given shards. It does not wait.
func (s *session) queueLookup(lookup *nodepb.RequestLookup, shards []uint32) queuedLookup {
	s.lookups.mutex.Lock()
	defer s.lookups.mutex.Unlock()
	batch := s.openLookupBatch()
	request := &batch.request
	if !slices.Equal(request.Shards, shards) {
		request.Shards = slices.Compact(slices.Sorted(slices.Values(append(request.Shards, shards...))))
	}
	request.Lookups = append(request.Lookups, lookup)
	return queuedLookup{batch: batch, index: len(request.Lookups) - 1}
}

// queueRelease ends the reservation that lookup has asked for. It does not wait.
func (s *session) queueRelease(lookup *nodepb.RequestLookup) {
	s.lookups.mutex.Lock()
	defer s.lookups.mutex.Unlock()
	request := &s.openLookupBatch().request
	if index := slices.Index(request.Lookups, lookup); index >= 0 {
		// The look-up has timed out unsent, and the store would take the release first.
		request.Lookups[index] = new(nodepb.RequestLookup)
	} else {
		request.Releases = append(request.Releases, lookup)
	}
}

// openLookupBatch returns the batch that is sent next. It requires s.lookups.mutex.
func (s *session) openLookupBatch() *lookupBatch {
	queue := &s.lookups
	if queue.next == nil {
		queue.next = &lookupBatch{finished: make(chan struct{})}
	}
	if !queue.isSending {
		queue.isSending = true
		go s.sendLookups()
	}
	return queue.next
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
		batch.response = s.callFindRequestID(&batch.request)
		close(batch.finished)
		time.Sleep(lookupInterval - time.Since(startTime))
	}
}

// callFindRequestID returns nil if the call fails, or once the store has become silent.
func (s *session) callFindRequestID(request *nodepb.FindRequestIDRequest) *nodepb.FindRequestIDResponse {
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
	response, err := client.FindRequestID(ctx, request)
	if status.Code(err) == codes.Unimplemented {
		// The store is not upgraded yet, and a repeat would get no other answer.
		return new(nodepb.FindRequestIDResponse)
	}
	return response
}

func (s *session) mayAnswerLookups() bool { return s.isResponsive() || s.findLocalStore() != nil }
