// Package poller is the event loop of a process. It serves many connections and timers on a few goroutines, called runners.
//
// The runtime's poller wakes a thread for most messages, makes a read that finds nothing after each, and leaves
// a stack per connection for the garbage collector to scan. Here ready connections wait in a queue for their turn, and
// another runner starts only when that queue grows long or old. journal/event-loops.md has the measurements.
//
// A Connection is attached to the runtime's poller, where it behaves like any net.Conn, or detached from it.
// A detached one attaches itself before any operation waits, so a slow peer never delays the other connections.
package poller

import (
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessaly/registry/internal/base/nonblocking"
	"github.com/tessaly/registry/internal/base/spin"
	"github.com/tessaly/registry/internal/base/workers"
)

const (
	// stallTimeout is the time without a new turn after which another runner starts. It bounds the delay behind a long
	// turn, or behind a runner that waits for a lock or a page.
	stallTimeout = time.Millisecond
	// processorCountInterval is the period at which GOMAXPROCS is read. It follows the process's CPU affinity and quota.
	processorCountInterval = 100 * time.Millisecond
	// maxRunnersPerProcessor bounds the runners that replace stalled ones.
	maxRunnersPerProcessor = 4
)

// Poller serves detached connections. A nil Poller detaches none.
type Poller struct {
	// start runs a function on another goroutine.
	start  func(func())
	events *eventSet
	timers timerList
	// stallTimer is postponed while turns begin, so it wakes no thread unless they stop.
	stallTimer nonblocking.Timer
	// isWaiting is true while a runner waits for an event, which one at a time does. It is set under mutex.
	isWaiting atomic.Bool

	// mutex guards the remaining fields. It may be locked under a connection's mutex.
	mutex spin.Mutex
	// slots is indexed by file descriptor.
	slots []slot
	queue turnQueue
	// runnerCount includes the waiting and the yielding runners. It falls to zero only after Close.
	runnerCount, yieldingCount int
	// idleRunners have no goroutine.
	idleRunners []*runner
	// unstarted is the runner that unlock will start.
	unstarted *runner
	// processorCount is a recent value of GOMAXPROCS.
	processorCount int
	// isRunnerRequested is true from a call of requestRunner until the runner has arrived.
	isRunnerRequested bool
	// collectTime is the last time at which events were collected, and turnTime the last at which a turn began.
	collectTime, turnTime time.Duration
	// meanWaitTime is a moving average of the waits for an event.
	meanWaitTime time.Duration
	// stallCheckTime is that for which stallTimer is set, and processorCountTime that of the last reading.
	stallCheckTime, processorCountTime time.Duration
	isClosing                          bool
}

// slot is the state of a detached connection that collecting its event needs.
type slot struct {
	connection *Connection
	isUrgent   bool
	// isQueued is true while the queue has a turn for the connection's input.
	isQueued bool
	// hasEnded is true if the input ends with an error or end of file, for which no further event follows.
	hasEnded bool
	// bulkUnitCount is the input of the last turn in bulkUnitBytes, or zero if that was less than maxBytesPerTurn.
	bulkUnitCount uint16
}

// event says that a connection may have input.
type event struct {
	fileDescriptor int
	hasEnded       bool
}

var getShared = sync.OnceValues(func() (*Poller, error) { return New(workers.NewPool(nil).Start) })

// GetShared returns the poller of the process, which must not be closed. A task that one of its connections posts to another
// needs no wake-up.
func GetShared() (*Poller, error) { return getShared() }

// New returns nil on a system other than Linux. start must run its argument on another goroutine without blocking.
func New(start func(func())) (*Poller, error) {
	events, err := newEventSet()
	if errors.Is(err, errors.ErrUnsupported) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("create a poller: %w", err)
	}
	p := &Poller{start: start, events: events, processorCount: runtime.GOMAXPROCS(0), meanWaitTime: maxCountedWaitTime}
	p.stallTimer = nonblocking.NewTimer(p.checkForStall)
	p.mutex.Lock()
	defer p.unlock()
	p.startRunner()
	return p, nil
}

// Close attaches every connection, so they remain usable. It may be called more than once.
func (p *Poller) Close() {
	if p == nil {
		return
	}
	p.mutex.Lock()
	slots := slices.Clone(p.slots)
	if !p.isClosing {
		p.isClosing = true
		p.events.wake()
	}
	p.mutex.Unlock()
	for _, slot := range slots {
		if slot.connection != nil {
			slot.connection.Attach()
		}
	}
}

// IsBusy reports whether several runners occupy at least half of the processors.
func (p *Poller) IsBusy() bool {
	if p == nil {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.runnerCount > 1 && 2*p.runnerCount >= p.processorCount
}

// IsSaturated reports whether runners occupy three quarters of the processors.
func (p *Poller) IsSaturated() bool {
	if p == nil {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isSaturated()
}

// MeasureInputAge returns how long the oldest input has waited, other than bulk input.
func (p *Poller) MeasureInputAge() time.Duration {
	if p == nil {
		return 0
	}
	now := ReadClock()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.queue.rings[priorityInput].getAge(now)
}

// isSaturated requires the mutex.
func (p *Poller) isSaturated() bool { return p.runnerCount >= p.processorCount-p.processorCount/4 }

// addConnection reports whether events of fileDescriptor will reach connection.
func (p *Poller) addConnection(fileDescriptor int, connection *Connection) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosing || p.events.add(fileDescriptor) != nil {
		return false
	}
	if missingCount := fileDescriptor + 1 - len(p.slots); missingCount > 0 {
		p.slots = append(p.slots, make([]slot, missingCount)...)
	}
	p.slots[fileDescriptor] = slot{connection: connection, isUrgent: connection.isUrgent}
	return true
}

func (p *Poller) removeConnection(fileDescriptor int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.runnerCount > 0 {
		p.events.remove(fileDescriptor)
	}
	p.slots[fileDescriptor] = slot{}
}

// queueTasks gives a paused connection a turn for its tasks.
func (p *Poller) queueTasks(fileDescriptor int) {
	now := ReadClock()
	p.mutex.Lock()
	defer p.unlock()
	if p.queue.add(priorityTasks, turn{fileDescriptor: fileDescriptor, readyTime: now}); p.isQueueLong() {
		p.requestRunner(p.processorCount)
	} else {
		p.requestRunnerIfIdle()
	}
}

// isQueueLong requires the mutex.
func (p *Poller) isQueueLong() bool { return p.queue.length > maxTurnsPerRunner*p.runnerCount }

// endBulkTurn makes the connection's next input wait among that of its group. It queues that turn if input may be left.
func (p *Poller) endBulkTurn(connection *Connection, group string, now time.Duration) {
	p.mutex.Lock()
	defer p.unlock()
	p.slots[connection.fileDescriptor].bulkUnitCount = uint16(min(connection.byteCount/bulkUnitBytes, math.MaxUint16))
	if connection.group = group; connection.mayHaveInput {
		p.queueInput(event{fileDescriptor: connection.fileDescriptor}, now)
		p.requestRunnerIfIdle()
	}
}

// queueInput requires the mutex. An event that was collected before its file descriptor was reused reaches the wrong
// connection, and only causes reads that find nothing.
func (p *Poller) queueInput(ready event, now time.Duration) {
	slot := &p.slots[ready.fileDescriptor]
	if slot.hasEnded = slot.hasEnded || ready.hasEnded; slot.isQueued {
		return
	}
	added := turn{fileDescriptor: ready.fileDescriptor, readyTime: now, hasInput: true, bulkUnitCount: slot.bulkUnitCount}
	switch slot.isQueued, slot.bulkUnitCount = true, 0; {
	case slot.isUrgent:
		p.queue.add(priorityUrgent, added)
	case added.bulkUnitCount > 0:
		p.queue.addBulk(slot.connection.group, added)
	default:
		p.queue.add(priorityInput, added)
	}
}

// requestRunnerIfIdle requires the mutex. A runner that is not waiting looks at the queue before it does.
func (p *Poller) requestRunnerIfIdle() {
	if p.runnerCount == 1 && p.isWaiting.Load() {
		p.requestRunner(1)
	}
}

// requestRunner wakes the waiting runner, or starts one if there are fewer than maxCount. It has the requirements of startRunner.
func (p *Poller) requestRunner(maxCount int) {
	switch {
	case p.isRunnerRequested || p.isClosing:
	case p.isWaiting.Load():
		p.isRunnerRequested = true
		p.events.wake()
	case p.runnerCount < maxCount:
		p.startRunner()
	}
}

// startRunner requires the mutex, which unlock must then release.
func (p *Poller) startRunner() {
	var started *runner
	if last := len(p.idleRunners) - 1; last >= 0 {
		started, p.idleRunners = p.idleRunners[last], p.idleRunners[:last]
	} else {
		started = newRunner(p)
	}
	p.runnerCount++
	p.isRunnerRequested, started.isNew = true, true
	p.unstarted = started
}

// unlock releases the mutex after a possible call of startRunner. Waking a thread takes longer than the other runners spin for the mutex.
func (p *Poller) unlock() {
	started := p.unstarted
	if started == nil {
		p.mutex.Unlock()
		return
	}
	p.unstarted = nil
	p.mutex.Unlock()
	p.start(started.run)
	// The scheduler reserves the goroutine that was woken last for the present processor, which a runner does not give up. An idle
	// processor takes that goroutine only after a sleep, and any other at once.
	go func() {}()
}

// removeRunner requires the mutex.
func (p *Poller) removeRunner(removed *runner) {
	p.idleRunners = append(p.idleRunners, removed)
	if p.runnerCount--; p.runnerCount > 0 && p.queue.length > 0 {
		p.requestRunnerIfIdle()
	} else if p.runnerCount == 0 {
		for _, idle := range p.idleRunners {
			idle.pollWaiter.Close()
		}
		p.stallTimer.Close()
		p.timers.close()
		p.events.close()
	}
}

// observeProgress precedes each turn or timer. It requires the mutex.
func (p *Poller) observeProgress(now time.Duration) {
	if p.turnTime = now; p.stallCheckTime-now < stallTimeout {
		p.scheduleStallCheck(now)
	}
	if now-p.processorCountTime > processorCountInterval {
		p.processorCount, p.processorCountTime = runtime.GOMAXPROCS(0), now
	}
}

// scheduleStallCheck requires the mutex.
func (p *Poller) scheduleStallCheck(now time.Duration) {
	p.stallCheckTime = now + 2*stallTimeout
	p.stallTimer.Reset(2 * stallTimeout)
}

// cancelStallCheck requires the mutex.
func (p *Poller) cancelStallCheck() {
	if p.stallCheckTime != 0 {
		p.stallCheckTime = 0
		p.stallTimer.Stop()
	}
}

// checkForStall repeats until the poller is idle, which then costs nothing.
func (p *Poller) checkForStall() {
	p.mutex.Lock()
	defer p.unlock()
	now, isWaiting := ReadClock(), p.isWaiting.Load()
	if now-p.turnTime >= stallTimeout && p.yieldingCount == 0 && (!isWaiting || p.queue.length > 0) {
		p.requestRunner(maxRunnersPerProcessor * p.processorCount)
	}
	if !p.isClosing && (!isWaiting || p.runnerCount > 1) {
		p.scheduleStallCheck(now)
	}
}
