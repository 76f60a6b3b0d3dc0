package store

import (
	"context"
	"fmt"
	"time"

	"github.com/tessaly/registry/internal/logentry"
	"github.com/tessaly/registry/internal/store/statedb"
	"github.com/tessaly/registry/internal/store/storepb"
)

const (
	// maxApplyQueueBytes bounds the memory of the committed entries that wait for the state database, over
	// all shards of a store. maxApplyQueueLength bounds the batches of one shard.
	maxApplyQueueBytes  = 256 << 20
	maxApplyQueueLength = 16_384
)

// applier changes one shard of the state database, in commit order and on its own goroutine.
type applier struct {
	store *Store
	shard uint32
	// applied is the state that new views contain, or an earlier one.
	applied observable[*storepb.AppliedState]
	tasks   chan applyTask
	// running ends when the applier is stopped or the store has stopped.
	running context.Context
	cancel  context.CancelFunc
	done    chan struct{}
}

type applyTask struct {
	enqueueTime time.Duration
	byteCount   int64
	run         func() error
}

func startApplier(store *Store, shard uint32, state *storepb.AppliedState) *applier {
	a := &applier{store: store, shard: shard, tasks: make(chan applyTask, maxApplyQueueLength), done: make(chan struct{})}
	a.applied.set(state)
	a.running, a.cancel = context.WithCancel(store.running)
	go a.runTasks()
	return a
}

// stop waits for the running task and drops the queued ones. No enqueue call may be running or follow.
func (a *applier) stop() {
	a.cancel()
	close(a.tasks)
	<-a.done
}

func (a *applier) runTasks() {
	defer close(a.done)
	for task := range a.tasks {
		a.waitForDelay(task.enqueueTime)
		if a.running.Err() == nil {
			if err := task.run(); err != nil {
				a.store.stop(err)
			}
		}
		a.store.applyQueueBytes.Release(task.byteCount)
	}
}

// waitForDelay blocks until the injected apply delay has passed since enqueueTime.
func (a *applier) waitForDelay(enqueueTime time.Duration) {
	for a.running.Err() == nil {
		delay, changed := a.store.applyDelay.watch()
		remaining := delay - (a.store.options.Clock.Monotonic() - enqueueTime)
		if remaining <= 0 {
			return
		}
		select {
		case <-time.After(remaining):
		case <-changed:
		case <-a.running.Done():
		}
	}
}

// enqueue schedules run after the earlier tasks, and blocks while the queue is full. An error from run
// fails the store.
func (a *applier) enqueue(byteCount int, run func() error) error {
	task := applyTask{enqueueTime: a.store.options.Clock.Monotonic(), byteCount: min(int64(byteCount), maxApplyQueueBytes), run: run}
	if a.store.applyQueueBytes.Acquire(a.running, task.byteCount) != nil {
		return a.buildStoppedError()
	}
	a.tasks <- task
	return nil
}

func (a *applier) buildStoppedError() error {
	return fmt.Errorf("applier has stopped: shard=%d: %w", a.shard, context.Cause(a.running))
}

// enqueueWrite schedules entries, after which the shard has the given state.
func (a *applier) enqueueWrite(entries []*logentry.Entry, state *storepb.AppliedState) error {
	byteCount := 0
	for _, entry := range entries {
		byteCount += storepb.EstimateMemoryBytes(entry)
	}
	return a.enqueue(byteCount, func() error {
		if err := a.store.db.Write(a.shard, entries, state); err != nil {
			return err
		}
		a.applied.set(state)
		return nil
	})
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
