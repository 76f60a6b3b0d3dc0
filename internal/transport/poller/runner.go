package poller

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/tessaly/registry/internal/base/nonblocking"
)

const (
	// maxQueueAge is the wait for a turn from which another runner is requested. A larger one saves thread wake-ups.
	maxQueueAge = 200 * time.Microsecond
	// maxTurnsPerRunner is the queue's length from which another runner is requested at once. That many short turns take maxQueueAge.
	maxTurnsPerRunner = 12
	// collectInterval bounds the time for which a queue that is not empty hides urgent input.
	collectInterval = 50 * time.Microsecond

	// A runner waits in the kernel, which saves the runtime's wake-ups, while the mean wait is below maxKernelWaitTime.
	// Otherwise those cost less than the runtime's monitor thread, which a blocking system call wakes.
	maxKernelWaitTime  = time.Millisecond
	maxCountedWaitTime = 4 * time.Millisecond
	waitAverageWeight  = 16
	// The monitor thread takes the processor of a goroutine that was not rescheduled for 10 ms, and then polls every 20 µs.
	rescheduleInterval = 5 * time.Millisecond
	// minKernelWaitProcessors keeps a runner, which holds its processor during a system call, from delaying other goroutines.
	minKernelWaitProcessors = 3

	// Runners that occupy three quarters of the processors let the other goroutines run after each yieldInterval, for at most yieldTimeout. So
	// Raft and revocations pass an overload of checks, and checks keep a share during a flood of writes.
	yieldInterval = time.Millisecond
	yieldTimeout  = 2 * time.Millisecond
)

// runner takes turns from the queue. One goroutine at a time owns it.
type runner struct {
	poller *Poller
	// current is the connection whose reader the owner is running. Whoever clears it becomes the owner.
	current atomic.Pointer[Connection]
	// run is serveTurns, allocated once.
	run        func()
	buffer     eventBuffer
	pollWaiter nonblocking.PollWaiter
	// busyTime is the time of the last wait or yield.
	busyTime time.Duration
	// scheduleTime is that of the last rescheduling before a wait in the kernel.
	scheduleTime time.Duration
	isNew        bool
	// hasLeftRuntimePoller is true if no thread may have replaced this one in the runtime's poller.
	hasLeftRuntimePoller bool
}

func newRunner(owner *Poller) *runner {
	r := &runner{poller: owner}
	r.run = r.serveTurns
	return r
}

func (r *runner) serveTurns() {
	for {
		state, next, isRunning := r.takeTurn()
		if !isRunning {
			return
		}
		if connection := state.connection; connection != nil && connection.claimReader(r, next, state.hasEnded) {
			connection.resume()
			if !r.current.CompareAndSwap(connection, nil) {
				return
			}
		}
	}
}

// takeTurn waits for a turn, unless the runner is no longer needed.
func (r *runner) takeTurn() (state slot, next turn, isRunning bool) {
	p, now := r.poller, ReadClock()
	p.timers.runDue(now)
	p.mutex.Lock()
	defer p.unlock()
	if r.isNew {
		r.isNew, r.busyTime, p.isRunnerRequested = false, now, false
	} else if now-r.busyTime > yieldInterval {
		if p.runnerCount > p.processorCount {
			// A stall has ended.
			p.removeRunner(r)
			return slot{}, turn{}, false
		}
		now = r.yield(now)
	}
	if p.queue.length > 0 && now-p.collectTime > collectInterval && !p.isWaiting.Load() {
		r.collectEvents(now)
	}
	for p.queue.length == 0 && !p.isWaiting.Load() && !p.isClosing {
		now = r.waitForEvents(now)
	}
	if p.queue.length == 0 {
		p.removeRunner(r)
		return slot{}, turn{}, false
	}
	p.observeProgress(now)
	next = p.queue.take(now)
	state = p.slots[next.fileDescriptor]
	p.slots[next.fileDescriptor].isQueued = state.isQueued && !next.hasInput
	if p.isQueueLong() || p.queue.getAge(now) > maxQueueAge {
		p.requestRunner(p.processorCount)
	}
	return state, next, true
}

// yield releases the poller's mutex meanwhile, and returns the time.
func (r *runner) yield(now time.Duration) time.Duration {
	p := r.poller
	if isSaturated := p.isSaturated(); isSaturated || r.hasLeftRuntimePoller {
		p.yieldingCount++
		p.mutex.Unlock()
		if r.hasLeftRuntimePoller = isSaturated; isSaturated {
			r.pollWaiter.Wait(yieldTimeout)
		} else {
			runtime.Gosched()
		}
		now = ReadClock()
		p.mutex.Lock()
		p.yieldingCount--
	}
	r.busyTime = now
	return now
}

// collectEvents releases the poller's mutex meanwhile.
func (r *runner) collectEvents(now time.Duration) {
	p := r.poller
	p.collectTime = now
	p.mutex.Unlock()
	events := p.events.collect(&r.buffer)
	p.mutex.Lock()
	for _, ready := range events {
		p.queueInput(ready, now)
	}
}

// waitForEvents releases the poller's mutex meanwhile, and returns the time. It may find no event.
func (r *runner) waitForEvents(startTime time.Duration) time.Duration {
	p := r.poller
	waitsInKernel := p.meanWaitTime < maxKernelWaitTime && p.processorCount >= minKernelWaitProcessors
	if p.isWaiting.Store(true); !waitsInKernel && p.runnerCount == 1 {
		p.cancelStallCheck()
	}
	p.mutex.Unlock()
	p.timers.setAlarm(p.events)
	var events []event
	if waitsInKernel {
		// Rescheduling also wakes a successor for the runtime's poller, without which its sockets and timers would wait 10 to 20 ms.
		if r.hasLeftRuntimePoller || startTime-r.scheduleTime > rescheduleInterval {
			runtime.Gosched()
			r.scheduleTime = startTime
		}
		events = p.events.waitInKernel(&r.buffer)
	} else {
		events = p.events.waitInRuntime(&r.buffer)
	}
	now := ReadClock()
	p.mutex.Lock()
	p.isWaiting.Store(false)
	p.meanWaitTime += (min(now-startTime, maxCountedWaitTime) - p.meanWaitTime) / waitAverageWeight
	p.isRunnerRequested, p.collectTime, r.hasLeftRuntimePoller = false, now, !waitsInKernel
	if now-startTime > collectInterval {
		r.busyTime = now
	}
	for _, ready := range events {
		p.queueInput(ready, now)
	}
	p.observeProgress(now)
	if p.timers.isDue(now) {
		p.mutex.Unlock()
		p.timers.runDue(now)
		p.mutex.Lock()
	}
	return now
}
