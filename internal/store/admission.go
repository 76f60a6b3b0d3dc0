package store

import (
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Priority orders the tasks of a shard. A lower value is evaluated first and refused last.
type Priority int

// The priorities.
const (
	PriorityRevocation Priority = iota
	// The parts of a batch follow the small requests of their kind, which so never wait for more than one proposal.
	PriorityRevocationBatch
	PriorityWrite
	PriorityBatch
	// PriorityBackground is for the sweep, restores and imports.
	PriorityBackground

	priorityCount
)

// String returns the priority's metric label.
func (p Priority) String() string {
	return [priorityCount]string{"revocation", "revocation", "write", "write", "background"}[p]
}

func (p Priority) isBatch() bool { return p == PriorityRevocationBatch || p == PriorityBatch }

const (
	// Each priority of a shard has its own queue, of which one principal may take this much, and all of them twice that.
	maxQueueLength = 4096
	maxQueueBytes  = 32 << 20
	// taskOverheadBytes is the approximate memory of a waiting call apart from its payload.
	taskOverheadBytes = 8 << 10
	// maxBatchWait bounds the queue of batches from any number of gateways, each of which aims at a lower latency. It is below
	// registry.AuthorizationLifetime, after which the gateway would repeat the call, and could no longer report a refusal.
	maxBatchWait = 1400 * time.Millisecond
)

// Each priority is stopped by a lower total than the more urgent ones, so that it cannot starve those.
// A total may exceed its limit by one task.
var (
	// maxAdmittedBytes bounds the tasks that wait for evaluation or release, over all shards of a store.
	maxAdmittedBytes = [priorityCount]int64{768 << 20, 640 << 20, 512 << 20, 384 << 20, 128 << 20}
	// maxInFlightBytes bounds one shard's entries that are proposed but not applied.
	maxInFlightBytes = [priorityCount]int{64 << 20, 48 << 20, 32 << 20, 32 << 20, 16 << 20}
)

// checkAdmittedBytes lets a principal take as much as it leaves to the others, so the largest is refused first.
func checkAdmittedBytes(priority Priority, totalBytes, ownBytes int64) error {
	if ownBytes >= maxAdmittedBytes[priority]-totalBytes {
		return status.Errorf(codes.ResourceExhausted, "store has admitted_bytes=%d with %d of this principal, and priority=%s needs their sum to be below %d",
			totalBytes, ownBytes, priority, maxAdmittedBytes[priority])
	}
	return nil
}

// jobQueue holds the jobs of one shard and term that wait for evaluation.
type jobQueue struct {
	shard uint32
	// isHeld has the priorities that pop skips. It belongs to the caller of pop.
	isHeld [priorityCount]bool

	mutex      sync.Mutex
	jobs       [priorityCount][]*job
	byteCounts [priorityCount]int
	isClosed   bool
}

func (q *jobQueue) push(added *job) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	priority := added.Priority
	if q.isClosed {
		return buildNotLeaderError(q.shard)
	}
	if q.isFullFor(added) {
		return status.Errorf(codes.ResourceExhausted, "shard=%d priority=%s queue is full: length=%d bytes=%d",
			q.shard, priority, len(q.jobs[priority]), q.byteCounts[priority])
	}
	q.appendJob(added)
	return nil
}

// isFullFor requires q.mutex. A principal may take as much of the queue as it leaves to the others.
func (q *jobQueue) isFullFor(added *job) bool {
	length, byteCount := len(q.jobs[added.Priority]), q.byteCounts[added.Priority]
	if length < maxQueueLength && byteCount < maxQueueBytes {
		return false
	}
	for _, queued := range q.jobs[added.Priority] {
		if queued.submission.usage == added.submission.usage {
			length, byteCount = length+1, byteCount+queued.ByteCount
		}
	}
	return length >= 2*maxQueueLength || byteCount >= 2*maxQueueBytes
}

// pushAdmitted is push without a limit, for a queue that is not closed.
func (q *jobQueue) pushAdmitted(added *job) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.appendJob(added)
}

// appendJob keeps the parts of batches in the order of their submissions, which then end one after the other instead of all
// late. It requires q.mutex.
func (q *jobQueue) appendJob(added *job) {
	jobs := q.jobs[added.Priority]
	index := len(jobs)
	for added.Priority.isBatch() && index > 0 && jobs[index-1].submission.startTime > added.submission.startTime {
		index--
	}
	q.jobs[added.Priority] = slices.Insert(jobs, index, added)
	q.byteCounts[added.Priority] += added.ByteCount
}

// refuseLateBatches fails the refusable batches that have waited maxBatchWait for their first evaluation.
func (q *jobQueue) refuseLateBatches(now time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.jobs[PriorityBatch] = slices.DeleteFunc(q.jobs[PriorityBatch], func(queued *job) bool {
		wait := now - queued.submission.startTime
		if !queued.IsRefusable || wait < maxBatchWait {
			return false
		}
		q.byteCounts[PriorityBatch] -= queued.ByteCount
		queued.finish(status.Errorf(codes.ResourceExhausted, "shard=%d has earlier batches to commit: queue_wait=%s, expected less than %s", q.shard, wait, maxBatchWait))
		return true
	})
}

// getByteCounts returns the size of the queued jobs of each priority, with one more byte for each job.
func (q *jobQueue) getByteCounts() (byteCounts [priorityCount]int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for priority, jobs := range q.jobs {
		byteCounts[priority] = q.byteCounts[priority] + len(jobs)
	}
	return byteCounts
}

// pop removes the oldest job of the most urgent priority that is neither held nor at its limit of inFlightBytes, and whose
// principal is not throttled. It returns nil if there is none, or if the job is larger than maxBytes.
func (q *jobQueue) pop(inFlightBytes, maxBytes int) *job {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for priority, jobs := range q.jobs {
		if q.isHeld[priority] || inFlightBytes >= maxInFlightBytes[priority] {
			continue
		}
		index := slices.IndexFunc(jobs, func(queued *job) bool { return !queued.submission.usage.isThrottled(queued.Priority) })
		if index < 0 {
			continue
		}
		next := jobs[index]
		if next.ByteCount > maxBytes {
			return nil
		}
		copy(jobs[1:], jobs[:index])
		jobs[0], q.jobs[priority] = nil, jobs[1:]
		q.byteCounts[priority] -= next.ByteCount
		return next
	}
	return nil
}

// close fails the queued jobs and all later pushes.
func (q *jobQueue) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, jobs := range q.jobs {
		finishJobs(jobs, buildNotLeaderError(q.shard))
	}
	q.jobs, q.isClosed = [priorityCount][]*job{}, true
}
