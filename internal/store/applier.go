package store

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/store/statedb"
	"github.com/tessaly/registry/internal/store/storepb"
)

const (
	// maxApplyQueueBytes bounds the memory of the committed entries that wait for the state database, over
	// all shards of a store.
	maxApplyQueueBytes = 256 << 20
	// applyBacklogBytes is the queue size from which background work yields. The rest of the queue absorbs what
	// the leaders send until they have slowed down.
	applyBacklogBytes = maxApplyQueueBytes / 4
	// applyTaskOverheadBytes is the approximate memory of a task apart from its entries.
	applyTaskOverheadBytes = 512
	// The applier writes a shard once per applyInterval, unless a reader waits or targetApplyBytes are
	// queued. No acknowledgement depends on it. See journal/write-path-cost.md.
	applyInterval    = 100 * time.Millisecond
	targetApplyBytes = 2 << 20
)

// applier changes one shard of the state database, in commit order and on its own goroutine. It merges
// consecutive writes into one batch.
type applier struct {
	store *Store
	shard uint32
	// applied is the state that new views contain, or an earlier one.
	applied observable[*storepb.AppliedState]
	// running ends when the applier is stopped or the store has stopped.
	running context.Context
	cancel  context.CancelFunc
	done    chan struct{}

	// queued has a value after a task was added, and urgent if the tasks must not wait for applyInterval.
	queued, urgent chan struct{}
	waiterCount    atomic.Int32
	// isEnqueueBlocked is set while a task waits for space in the store's queue, which stops the shard's commits.
	isEnqueueBlocked atomic.Bool
	// runningSince is the enqueue time of the oldest task that was taken and has not finished, or zero.
	runningSince atomic.Int64

	mutex       sync.Mutex
	tasks       []applyTask
	queuedBytes int64
}

// applyTask is either a function, or entries after which the shard has the given state.
type applyTask struct {
	enqueueTime time.Duration
	byteCount   int64
	run         func() error
	entries     []*logentry.Entry
	state       *storepb.AppliedState
}

func startApplier(store *Store, shard uint32, state *storepb.AppliedState) *applier {
	a := &applier{store: store, shard: shard, done: make(chan struct{}), queued: make(chan struct{}, 1), urgent: make(chan struct{}, 1)}
	a.applied.set(state)
	a.running, a.cancel = context.WithCancel(store.running)
	go a.run()
	return a
}

// stop waits for the running task and drops the queued ones. No enqueue call may be running or follow.
func (a *applier) stop() {
	a.cancel()
	<-a.done
	a.runTasks(a.takeTasks(nil))
}

func (a *applier) run() {
	defer close(a.done)
	timer := time.NewTimer(0)
	defer timer.Stop()
	var tasks []applyTask
	for {
		select {
		case <-timer.C:
		case <-a.urgent:
		case <-a.running.Done():
			return
		}
		select {
		case <-a.queued:
		case <-a.running.Done():
			return
		}
		tasks = a.takeTasks(tasks)
		a.runTasks(tasks)
		a.runningSince.Store(0)
		clear(tasks)
		timer.Reset(applyInterval)
	}
}

// takeTasks empties the queue, which continues in the capacity of spare.
func (a *applier) takeTasks(spare []applyTask) []applyTask {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	tasks := a.tasks
	a.tasks, a.queuedBytes = spare[:0], 0
	return tasks
}

// runTasks skips the tasks that remain when the applier stops.
func (a *applier) runTasks(tasks []applyTask) {
	for len(tasks) > 0 {
		a.runningSince.Store(int64(tasks[0].enqueueTime))
		dueTime := a.waitForDelay(tasks[0].enqueueTime)
		count, byteCount := 1, tasks[0].byteCount
		for tasks[0].run == nil && count < len(tasks) && tasks[count].run == nil && tasks[count].enqueueTime <= dueTime && byteCount < targetApplyBytes {
			count, byteCount = count+1, byteCount+tasks[count].byteCount
		}
		if a.running.Err() == nil {
			if err := a.runBatch(tasks[:count]); err != nil {
				a.store.stop(err)
			}
		}
		clear(tasks[:count])
		a.store.unappliedBytes.Add(-byteCount)
		a.store.applyQueueBytes.Release(byteCount)
		tasks = tasks[count:]
	}
}

// runBatch runs one function, or any number of writes.
func (a *applier) runBatch(tasks []applyTask) error {
	last := tasks[len(tasks)-1]
	if last.run != nil {
		return last.run()
	}
	var entries []*logentry.Entry
	for _, task := range tasks {
		entries = append(entries, task.entries...)
	}
	if err := a.store.db.Write(a.shard, entries, last.state); err != nil {
		return err
	}
	a.applied.set(last.state)
	return nil
}

// waitForDelay blocks until the injected apply delay has passed since enqueueTime. It returns the latest
// enqueue time for which that holds.
func (a *applier) waitForDelay(enqueueTime time.Duration) (dueTime time.Duration) {
	for a.running.Err() == nil {
		delay, changed := a.store.applyDelay.watch()
		if dueTime = a.store.options.Clock.Monotonic() - delay; enqueueTime <= dueTime {
			break
		}
		select {
		case <-time.After(enqueueTime - dueTime):
		case <-changed:
		case <-a.running.Done():
		}
	}
	return dueTime
}

// enqueue schedules run after the earlier tasks, and blocks while the queue is full. An error from run
// fails the store.
func (a *applier) enqueue(byteCount int, run func() error) error {
	return a.enqueueTask(applyTask{byteCount: int64(byteCount), run: run})
}

// enqueueWrite schedules entries, after which the shard has the given state.
func (a *applier) enqueueWrite(entries []*logentry.Entry, state *storepb.AppliedState) error {
	byteCount := 0
	for _, entry := range entries {
		byteCount += storepb.EstimateMemoryBytes(entry)
	}
	return a.enqueueTask(applyTask{byteCount: int64(byteCount), entries: entries, state: state})
}

func (a *applier) enqueueTask(task applyTask) error {
	task.enqueueTime, task.byteCount = a.store.options.Clock.Monotonic(), min(task.byteCount+applyTaskOverheadBytes, maxApplyQueueBytes)
	if !a.store.applyQueueBytes.TryAcquire(task.byteCount) {
		a.isEnqueueBlocked.Store(true)
		defer a.isEnqueueBlocked.Store(false)
		if a.store.applyQueueBytes.Acquire(a.running, task.byteCount) != nil {
			return a.buildStoppedError()
		}
	}
	a.store.unappliedBytes.Add(task.byteCount)
	a.mutex.Lock()
	a.tasks, a.queuedBytes = append(a.tasks, task), a.queuedBytes+task.byteCount
	isFull := a.queuedBytes >= targetApplyBytes
	a.mutex.Unlock()
	wakeup.Signal(a.queued)
	if isFull || task.run != nil || a.waiterCount.Load() > 0 {
		wakeup.Signal(a.urgent)
	}
	return nil
}

// measureLag returns how long the running tasks have waited. A queued one runs within applyInterval of them.
func (a *applier) measureLag() time.Duration {
	if since := time.Duration(a.runningSince.Load()); since != 0 {
		return a.store.options.Clock.Monotonic() - since
	}
	return 0
}

func (a *applier) buildStoppedError() error {
	return fmt.Errorf("applier has stopped: shard=%d: %w", a.shard, context.Cause(a.running))
}

// waitUntil blocks until the applied state satisfies condition or ctx ends. Meanwhile no task waits for
// applyInterval.
func (a *applier) waitUntil(ctx context.Context, condition func(*storepb.AppliedState) bool) error {
	a.waiterCount.Add(1)
	defer a.waiterCount.Add(-1)
	wakeup.Signal(a.urgent)
	return a.applied.waitUntil(ctx, condition)
}

// install waits for the queued tasks, and then replaces the shard with an import that has the given state.
func (a *applier) install(staged *statedb.Import, state *storepb.AppliedState) error {
	drained := make(chan struct{})
	if err := a.enqueue(0, func() error { close(drained); return nil }); err != nil {
		return err
	}
	select {
	case <-drained:
	case <-a.running.Done():
		return a.buildStoppedError()
	}
	if err := staged.Install(); err != nil {
		return err
	}
	a.applied.set(state)
	return nil
}
