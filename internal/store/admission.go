package store

import (
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Priority orders the tasks of a shard. A lower value is evaluated first and refused last.
type Priority int

// The priorities.
const (
	PriorityRevocation Priority = iota
	PriorityWrite
	// PriorityBackground is for the sweep, restores and imports.
	PriorityBackground

	priorityCount
)

// String returns the priority's metric label.
func (p Priority) String() string {
	return [priorityCount]string{"revocation", "write", "background"}[p]
}

const (
	// Each priority of a shard has its own queue, of which one principal may take this much, and all of them twice that.
	maxQueueLength = 4096
	maxQueueBytes  = 32 << 20
	// taskOverheadBytes is the approximate memory of a waiting call apart from its payload.
	taskOverheadBytes = 8 << 10
)

// Each priority is stopped by a lower total than the one before it, so that it cannot starve that one.
// A total may exceed its limit by one task.
var (
	// maxAdmittedBytes bounds the tasks that wait for evaluation or release, over all shards of a store.
	maxAdmittedBytes = [priorityCount]int64{768 << 20, 512 << 20, 128 << 20}
	// maxInFlightBytes bounds one shard's entries that are proposed but not applied.
	maxInFlightBytes = [priorityCount]int{64 << 20, 32 << 20, 16 << 20}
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

// appendJob requires q.mutex.
func (q *jobQueue) appendJob(added *job) {
	q.jobs[added.Priority] = append(q.jobs[added.Priority], added)
	q.byteCounts[added.Priority] += added.ByteCount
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

// pop removes the oldest job of the most urgent priority whose principal is not throttled. It returns nil if there
// is none, if the job is larger than maxBytes, or if inFlightBytes has reached its priority's limit.
func (q *jobQueue) pop(inFlightBytes, maxBytes int) *job {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for priority, jobs := range q.jobs {
		index := slices.IndexFunc(jobs, func(queued *job) bool { return !queued.submission.usage.isThrottled(queued.Priority) })
		if index < 0 {
			continue
		}
		next := jobs[index]
		if inFlightBytes >= maxInFlightBytes[priority] || next.ByteCount > maxBytes {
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
