package store

import (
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
	// PriorityBackground is for the sweep and restores.
	PriorityBackground

	priorityCount
)

// String returns the priority's metric label.
func (p Priority) String() string {
	return [priorityCount]string{"revocation", "write", "background"}[p]
}

const (
	// Each priority of a shard has its own queue with these limits.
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

func (s *Store) checkCapacity(shard uint32, priority Priority, admittedBytes int64) error {
	if admittedBytes >= maxAdmittedBytes[priority] {
		return status.Errorf(codes.ResourceExhausted, "store has admitted_bytes=%d, priority=%s needs less than %d",
			admittedBytes, priority, maxAdmittedBytes[priority])
	}
	if priority != PriorityRevocation && s.options.IsShortOfSpace(GetGroup(shard)) {
		return status.Errorf(codes.ResourceExhausted, "shard=%d accepts only revocations, because its stores are below store.minimum_free_space", shard)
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
	if len(q.jobs[priority]) >= maxQueueLength || q.byteCounts[priority] >= maxQueueBytes {
		return status.Errorf(codes.ResourceExhausted, "shard=%d priority=%s queue is full: length=%d bytes=%d",
			q.shard, priority, len(q.jobs[priority]), q.byteCounts[priority])
	}
	q.appendJob(added)
	return nil
}

// pushSuccessors queues the next part of each proposed job. Those were admitted with their first part.
func (q *jobQueue) pushSuccessors(proposed []*job) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, previous := range proposed {
		if previous.next != nil {
			q.appendJob(previous.next)
		}
	}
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

// pop removes the oldest job of the most urgent priority. It returns nil if there is none, if the job
// is larger than maxBytes, or if inFlightBytes has reached its priority's limit.
func (q *jobQueue) pop(inFlightBytes, maxBytes int) *job {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for priority, jobs := range q.jobs {
		if len(jobs) == 0 {
			continue
		}
		next := jobs[0]
		if inFlightBytes >= maxInFlightBytes[priority] || next.ByteCount > maxBytes {
			return nil
		}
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
