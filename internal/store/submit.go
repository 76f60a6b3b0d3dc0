package store

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/admission/pacing"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
)

// maxQueueWait is the age at which a task is dropped, since a call on a write stream has no deadline.
const maxQueueWait = registry.MaxWriteDelay

// Task is one entry for a shard's leader to evaluate and commit.
type Task struct {
	Priority Priority
	// Principal, TokenGroup and RequestID are recorded in the entry.
	Principal  string
	TokenGroup uint64
	RequestID  string
	// ObservedCommitTime is a commit time that the entry's should exceed, in Unix nanoseconds.
	ObservedCommitTime int64
	// ByteCount is the memory that the task retains, for admission.
	ByteCount int
	DiskUse   DiskUse
	// BytesPerMinute is the principal's limit on the size of its entries, or zero.
	BytesPerMinute uint64
	// IndexUsage is a gateway's measurement of the shard. Only a task that has one is held to the index's limit.
	IndexUsage *nodepb.IndexUsage
	// Pacer, unless nil, delays the task until PacedBytes are due. Its shard's other tasks pass it meanwhile.
	Pacer      *pacing.Pacer
	PacedBytes int
	// IsRefusable is set for the first part of a batch whose refusal its caller would learn as such.
	IsRefusable bool
	// GatewayStore is nil unless the task is the only one of its submission.
	GatewayStore *GatewayStore
	// Evaluate is called at most once, and never concurrently with that of another task of the shard.
	// The call can outlast a cancelled Submit. An error fails only this task, and creates no entry.
	Evaluate func(reader registry.Reader, environment registry.Environment) (registry.Outcome, error)
}

// Submit evaluates a task on the shard's leader and returns its outcome once the entry is released. An
// outcome without mutations gets an entry too, unless it sets NeedsNoEntry. Either way the evaluation saw current state.
//
// The error is RESOURCE_EXHAUSTED if the task was refused and has no effect. After UNAVAILABLE or the end
// of ctx, the entry may still commit. Several tasks are the parts of submitParts.
func (s *Store) Submit(ctx context.Context, shard uint32, tasks ...Task) (registry.Outcome, error) {
	return waitForResult(ctx, func(done func(registry.Outcome, error)) { s.submitParts(ctx, shard, tasks, done) })
}

// waitForResult calls start, and returns what it passes to done unless ctx ends first.
func waitForResult[Result any](ctx context.Context, start func(done func(Result, error))) (zero Result, err error) {
	var result Result
	finished := make(chan error, 1)
	start(func(value Result, err error) {
		result = value
		finished <- err
	})
	select {
	case err := <-finished:
		return result, err
	case <-ctx.Done():
		return zero, status.FromContextError(ctx.Err()).Err()
	}
}

// submitParts is Submit for tasks of one priority that are admitted together. Each is queued when the one
// before it has entered the log, so more urgent tasks can come between them, and none commits unless all
// earlier ones do.
//
// It does not wait. It calls done once, with the first task's outcome and the results of all tasks. done must
// neither block nor call the store. A task whose ctx has ended is not evaluated.
func (s *Store) submitParts(ctx context.Context, shard uint32, tasks []Task, done func(registry.Outcome, error)) {
	running, err := s.findLeader(shard)
	if err != nil {
		done(registry.Outcome{}, err)
		return
	}
	submitted := &submission{
		store: s, ctx: ctx, done: done, jobs: make([]job, len(tasks)), startTime: s.options.Clock.Monotonic(), byteCount: taskOverheadBytes,
	}
	for index, task := range tasks {
		submitted.jobs[index] = job{Task: task, submission: submitted}
		submitted.byteCount += int64(task.ByteCount)
		if index > 0 {
			submitted.jobs[index-1].next = &submitted.jobs[index]
		}
	}
	first := &submitted.jobs[0]
	var ownBytes int64
	submitted.usage, ownBytes = s.principals.admitBytes(first.Principal, submitted.byteCount)
	err = cmp.Or(checkAdmittedBytes(first.Priority, s.admittedBytes.Add(submitted.byteCount)-submitted.byteCount, ownBytes),
		s.checkDiskSpace(shard, first.DiskUse, submitted.byteCount), s.checkBulkLag(tasks))
	if err != nil {
		first.finish(err)
	} else if first.Pacer != nil {
		running.queuePacedJob(first)
	} else {
		running.queueJob(first)
	}
}

// queueJob fails the job if the queue refuses it.
func (l *leader) queueJob(added *job) {
	if err := l.queue.push(added); err != nil {
		added.finish(err)
		return
	}
	l.replica.store.rounds.schedule(l)
}

// queuePacedJob is queueJob on another goroutine, once the job's pacer allows it.
func (l *leader) queuePacedJob(added *job) {
	added.isScheduled = true
	added.Pacer.Schedule(added.PacedBytes, func() { l.queueJob(added) })
}

// queueSuccessors records a proposal in l.applyLimit, and queues the next part of each proposed job. Those were admitted with their first part.
func (l *leader) queueSuccessors(proposed []*job) {
	for _, previous := range proposed {
		l.applyLimit.proposedSequences[previous.Priority] = l.position.GetSequence()
		if next := previous.next; next != nil && next.Pacer != nil {
			l.queuePacedJob(next)
		} else if next != nil {
			l.queue.pushAdmitted(next)
		}
	}
}

// submission is the jobs of one call of submitParts.
type submission struct {
	store      *Store
	usage      *principalUsage
	ctx        context.Context
	done       func(registry.Outcome, error)
	jobs       []job
	startTime  time.Duration
	byteCount  int64
	isFinished atomic.Bool
}

// checkDeadline returns an error if the submission's remaining jobs must not be evaluated.
func (s *submission) checkDeadline() error {
	if err := s.ctx.Err(); err != nil {
		return status.FromContextError(err).Err()
	}
	if wait := s.store.options.Clock.Monotonic() - s.startTime; wait > maxQueueWait {
		return status.Errorf(codes.Unavailable, "task has queue_wait=%s, expected at most %s", wait, maxQueueWait)
	}
	return nil
}

// job is a submitted task. Once it is queued, finish is called exactly once.
type job struct {
	Task
	submission *submission
	// next is queued when this job has entered the log.
	next    *job
	outcome registry.Outcome
	// unreleasedBytes is the job's part of principalUsage.unreleasedBytes.
	unreleasedBytes int64
	// isScheduled is set if the job's pacer awaits its end.
	isScheduled bool
}

// finish records the job's release or failure. The submission ends with its first failure, or with the release
// of its last job, which implies that of the earlier ones.
func (j *job) finish(err error) {
	submitted := j.submission
	j.addUnreleasedBytes(-j.unreleasedBytes)
	if j.isScheduled {
		j.Pacer.Finish(j.PacedBytes)
	}
	if (err == nil && j.next != nil) || submitted.isFinished.Swap(true) {
		return
	}
	var outcome registry.Outcome
	if err == nil {
		outcome = submitted.jobs[0].outcome
		for part := submitted.jobs[0].next; part != nil; part = part.next {
			outcome.Results = append(outcome.Results, part.outcome.Results...)
		}
	} else if j != &submitted.jobs[0] && status.Code(err) == codes.ResourceExhausted {
		// That code promises that nothing took effect.
		err = status.Errorf(codes.Unavailable, "a later part was refused: %s", status.Convert(err).Message())
	}
	store := submitted.store
	store.admittedBytes.Add(-submitted.byteCount)
	submitted.usage.admittedBytes.Add(-submitted.byteCount)
	latency := store.options.Clock.Monotonic() - submitted.startTime
	if store.metrics.recordTask(j.Priority, latency, err); err == nil {
		store.pacing.recordTask(&submitted.jobs[0].Task, latency)
	}
	submitted.done(outcome, err)
}

func finishJobs(jobs []*job, err error) {
	for _, finished := range jobs {
		finished.finish(err)
	}
}
