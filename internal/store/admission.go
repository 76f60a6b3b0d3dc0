package store

import (
	"context"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/registry"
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

// Task is one entry for a shard's leader to evaluate and commit.
type Task struct {
	Priority Priority
	// Principal and RequestID are recorded in the entry.
	Principal string
	RequestID string
	// ObservedCommitTime is a commit time that the entry's should exceed, in Unix nanoseconds.
	ObservedCommitTime int64
	// ByteCount is the memory that the task retains, for admission.
	ByteCount int
	// Evaluate is called at most once, after every earlier task of the shard and before every later one.
	// The call can outlast a cancelled Submit. An error fails only this task, and creates no entry.
	Evaluate func(reader registry.Reader, environment registry.Environment) (registry.Outcome, error)
}

// Submit evaluates a task on the shard's leader and returns its outcome once the entry is released. An
// outcome without mutations gets an entry too: its release proves that the evaluation saw current state.
//
// The error is RESOURCE_EXHAUSTED if the task was refused and has no effect. After UNAVAILABLE or the end
// of ctx, the entry may still commit.
func (s *Store) Submit(ctx context.Context, shard uint32, task Task) (registry.Outcome, error) {
	outcomes, err := s.submitParts(ctx, shard, []Task{task})
	if err != nil {
		return registry.Outcome{}, err
	}
	return outcomes[0], nil
}

// submitParts is Submit for tasks of one priority that are admitted together. Each is queued when the one
// before it has entered the log, so more urgent tasks can come between them, and none commits unless all
// earlier ones do.
func (s *Store) submitParts(ctx context.Context, shard uint32, tasks []Task) ([]registry.Outcome, error) {
	running, err := s.findLeader(shard)
	if err != nil {
		return nil, err
	}
	var first *job
	startTime, byteCount := s.options.Clock.Monotonic(), int64(taskOverheadBytes)
	for _, task := range slices.Backward(tasks) {
		first = &job{Task: task, ctx: ctx, next: first, done: make(chan error, 1)}
		byteCount += int64(task.ByteCount)
	}
	defer s.admittedBytes.Add(-byteCount)
	var outcomes []registry.Outcome
	if err = s.checkCapacity(shard, first.Priority, s.admittedBytes.Add(byteCount)-byteCount); err == nil {
		err = running.queue.push(first)
	}
	if err == nil {
		outcomes, err = first.collectOutcomes()
	}
	s.metrics.recordTask(first.Priority, s.options.Clock.Monotonic()-startTime, err)
	return outcomes, err
}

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

// job is a submitted task. Once it is queued, exactly one result is sent on done, after outcome is set.
type job struct {
	Task
	ctx context.Context
	// next is queued when this job has entered the log.
	next    *job
	outcome registry.Outcome
	done    chan error
}

// collectOutcomes waits for the job and those that follow it.
func (j *job) collectOutcomes() ([]registry.Outcome, error) {
	var outcomes []registry.Outcome
	for part := j; part != nil; part = part.next {
		err := part.wait()
		if part != j && status.Code(err) == codes.ResourceExhausted {
			// That code promises that nothing took effect.
			err = status.Errorf(codes.Unavailable, "part=%d: %s", len(outcomes), status.Convert(err).Message())
		}
		if err != nil {
			return nil, err
		}
		outcomes = append(outcomes, part.outcome)
	}
	return outcomes, nil
}

func (j *job) wait() error {
	select {
	case err := <-j.done:
		return err
	case <-j.ctx.Done():
		return status.FromContextError(j.ctx.Err()).Err()
	}
}

// jobQueue holds the jobs of one shard and term that wait for evaluation.
type jobQueue struct {
	shard uint32
	// pushed has a value if a job was pushed since the last receive.
	pushed chan struct{}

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
	q.signal()
}

func (q *jobQueue) signal() {
	select {
	case q.pushed <- struct{}{}:
	default:
	}
}

// signalIfNotEmpty repeats the signal for the jobs that one proposal has left.
func (q *jobQueue) signalIfNotEmpty() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if slices.ContainsFunc(q.jobs[:], func(jobs []*job) bool { return len(jobs) > 0 }) {
		q.signal()
	}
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

func finishJobs(jobs []*job, err error) {
	for _, finished := range jobs {
		finished.done <- err
	}
}
