package gateway

import (
	"sync"

	"github.com/tessaly/registry/internal/freshness"
)

// maxReusedSubmissions bounds the capacity that an idle submissionQueue keeps.
const maxReusedSubmissions = 1024

// submission is a call of freshness.Holder.Submit, or of PrefetchProof if query is nil.
type submission struct {
	arrival  freshness.Instant
	sendTime int64
	query    query
}

// submissionQueue lets one goroutine at a time take a shard's lock for the queries of all. Without a lease, every request of an
// admin token goes to that token's shard, and the replies that answer them would wait for the lock behind them all. See journal/fan-out.md.
type submissionQueue struct {
	mutex   sync.Mutex
	pending []submission
	// isDraining is set while a goroutine is bound to take pending. batch belongs to that goroutine.
	isDraining bool
	batch      []submission
}

// add reports whether the caller must drain the queue.
func (q *submissionQueue) add(added submission) (mustDrain bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	mustDrain, q.isDraining, q.pending = !q.isDraining, true, append(q.pending, added)
	return mustDrain
}

func (q *submissionQueue) takeBatch() []submission {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.batch, q.pending = q.pending, q.batch
	return q.batch
}

// finishBatch reports whether the caller must drain the queue again.
func (q *submissionQueue) finishBatch() (hasMore bool) {
	if clear(q.batch); cap(q.batch) > maxReusedSubmissions {
		q.batch = nil
	}
	q.batch = q.batch[:0]
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isDraining = len(q.pending) > 0
	return q.isDraining
}

// submit has freshness.Holder.Submit called under the shard's lock, possibly after it has returned.
func (s *shard) submit(arrival freshness.Instant, sendTime int64, submitted query) {
	if s.submissions.add(submission{arrival, sendTime, submitted}) && s.submitBatch() {
		// The caller has work of its own, and must not serve the others for as long as they keep arriving.
		go s.drainSubmissions()
	}
}

// prefetchProof is submit for freshness.Holder.PrefetchProof.
func (s *shard) prefetchProof(arrival freshness.Instant, sendTime int64) {
	s.submit(arrival, sendTime, nil)
}

func (s *shard) drainSubmissions() {
	for s.submitBatch() {
	}
}

func (s *shard) submitBatch() (hasMore bool) {
	if !s.updateHolder(func() {
		for _, next := range s.submissions.takeBatch() {
			if next.query == nil {
				s.holder.PrefetchProof(next.arrival, next.sendTime)
			} else {
				s.holder.Submit(next.arrival, next.sendTime, next.query)
			}
		}
	}) {
		for _, next := range s.submissions.takeBatch() {
			if next.query != nil {
				next.query.Refuse()
			}
		}
	}
	return s.submissions.finishBatch()
}
