// Package poller reads many connections that each carry few messages, without a goroutine per connection.
//
// The runtime's poller wakes a thread for most messages, makes a read that finds nothing after each, and leaves
// a stack per connection for the garbage collector to scan. Here one goroutine serves the ready connections in
// batches, and another starts only when a batch is full. journal/many-connections.md has the measurements.
//
// A Connection is attached to the runtime's poller, where it behaves like any net.Conn, or detached from it.
// A detached one attaches itself before any operation waits, so a slow peer never delays the other connections.
package poller

import (
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// batchSize is the number of ready connections that one runner takes. A larger one saves thread wake-ups,
	// and a smaller one shortens the queue behind a busy runner.
	batchSize = 8
	// minProcessorCount keeps a runner, which holds its processor also while it waits, from delaying other goroutines.
	minProcessorCount = 3
	// probeInterval is the period at which another runner starts while none waits. It bounds the delay behind
	// a runner whose thread has stalled, for example in a page fault.
	probeInterval = time.Millisecond
)

// Poller serves detached connections. A nil Poller detaches none.
type Poller struct {
	// start runs a function on another goroutine.
	start  func(func())
	events *eventSet
	// runnerCount counts the runners. Only the last one waits for an event, and it ends only after Close.
	runnerCount atomic.Int32
	// isWaiting is true while a runner waits for an event. probeTimer then stops, so an idle poller costs nothing.
	isWaiting, isProbeScheduled atomic.Bool
	probeTimer                  *time.Timer
	// isClosing is set under mutex.
	isClosing atomic.Bool

	mutex sync.RWMutex
	// connections holds the detached connections by their file descriptors.
	connections []*Connection

	// postedMutex guards posted, the file descriptors of the paused connections that have a task, oldest first.
	postedMutex sync.Mutex
	posted      []int

	timers timerList
}

var getShared = sync.OnceValues(func() (*Poller, error) { return New(func(task func()) { go task() }) })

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
	p := &Poller{start: start, events: events}
	p.probeTimer = time.AfterFunc(time.Hour, p.probe)
	p.probeTimer.Stop()
	p.runnerCount.Store(1)
	start((&runner{poller: p}).run)
	return p, nil
}

// Close attaches every connection, so they remain usable. It may be called more than once.
func (p *Poller) Close() {
	if p == nil {
		return
	}
	p.mutex.Lock()
	connections := append([]*Connection(nil), p.connections...)
	wasClosing := p.isClosing.Swap(true)
	p.mutex.Unlock()
	if wasClosing {
		return
	}
	for _, connection := range connections {
		if connection != nil {
			connection.attach()
		}
	}
	p.events.interrupt()
}

// addConnection reports whether events of fileDescriptor will reach connection.
func (p *Poller) addConnection(fileDescriptor int, connection *Connection) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosing.Load() || p.events.add(fileDescriptor) != nil {
		return false
	}
	if missingCount := fileDescriptor + 1 - len(p.connections); missingCount > 0 {
		p.connections = append(p.connections, make([]*Connection, missingCount)...)
	}
	p.connections[fileDescriptor] = connection
	return true
}

func (p *Poller) removeConnection(fileDescriptor int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.events.remove(fileDescriptor)
	p.connections[fileDescriptor] = nil
}

// addPosted requires that the connection stays detached until it returns.
func (p *Poller) addPosted(fileDescriptor int) {
	p.postedMutex.Lock()
	p.posted = append(p.posted, fileDescriptor)
	isFirst := len(p.posted) == 1
	p.postedMutex.Unlock()
	// A runner sets isWaiting before it last looks at the list.
	if isFirst && p.isWaiting.Load() {
		p.events.wake()
	}
}

// takePosted appends up to batchSize events.
func (p *Poller) takePosted(events []event) []event {
	p.postedMutex.Lock()
	defer p.postedMutex.Unlock()
	count := min(len(p.posted), batchSize)
	for _, fileDescriptor := range p.posted[:count] {
		events = append(events, event{fileDescriptor: fileDescriptor})
	}
	p.posted = p.posted[count:]
	return events
}

// event says that a connection may have input or a task. One that was collected before its file descriptor was reused
// reaches the wrong connection, and only causes reads that find nothing.
type event struct {
	fileDescriptor int
	hasInput       bool
	// hasEnded is true if the input ends with an error or end of file, for which no further event follows.
	hasEnded bool
}

// runner is a batch of events. One goroutine at a time owns it.
type runner struct {
	poller *Poller
	// current is the connection whose reader the owner is running. Whoever clears it becomes the owner.
	current atomic.Pointer[Connection]
	buffer  eventBuffer
	batch   [batchSize]event
	// unserved is a part of batch.
	unserved []event
	// isSaturated is true if the batch was full, and no further runner could start.
	isSaturated bool
}

func (r *runner) run() {
	for len(r.unserved) > 0 || r.collectEvents() {
		next := r.unserved[0]
		r.unserved = r.unserved[1:]
		r.poller.mutex.RLock()
		connection := r.poller.connections[next.fileDescriptor]
		r.poller.mutex.RUnlock()
		if connection != nil && connection.claimReader(r, next) {
			connection.workingSet.load()
			connection.resume()
			if !r.current.CompareAndSwap(connection, nil) {
				return
			}
		}
	}
}

// collectEvents returns false if the runner has ended. Tasks complete requests, so they precede new input: under
// overload the backlog then stays in the kernel, where it costs nothing and delays no other goroutine.
func (r *runner) collectEvents() bool {
	p := r.poller
	if r.isSaturated {
		// The goroutines that renew leases and commit writes may need more than the one processor that is left.
		runtime.Gosched()
	}
	for mayWait := false; ; mayWait = true {
		if p.timers.runDue(); mayWait {
			p.isWaiting.Store(true)
			p.timers.setAlarm(p.events)
		}
		events, isInterrupted := p.takePosted(r.batch[:0]), false
		if len(events) == 0 {
			events, isInterrupted = p.events.collect(events, &r.buffer, mayWait)
		}
		if mayWait {
			p.isWaiting.Store(false)
			p.scheduleProbe()
		}
		r.unserved, r.isSaturated = events, len(events) == batchSize && !p.addRunner()
		if len(events) > 0 {
			return true
		}
		for count := p.runnerCount.Load(); count > 1; count = p.runnerCount.Load() {
			if p.runnerCount.CompareAndSwap(count, count-1) {
				return false
			}
		}
		if isInterrupted && p.runnerCount.CompareAndSwap(1, 0) {
			p.timers.close()
			p.events.close()
			return false
		}
	}
}

func (p *Poller) scheduleProbe() {
	if p.isProbeScheduled.CompareAndSwap(false, true) {
		p.probeTimer.Reset(probeInterval)
	}
}

func (p *Poller) probe() {
	if p.isProbeScheduled.Store(false); !p.isWaiting.Load() && !p.isClosing.Load() {
		p.scheduleProbe()
		p.addRunner()
	}
}

// addRunner leaves one processor for the runtime's poller, which runs only on a processor that has no other work.
func (p *Poller) addRunner() (isStarted bool) {
	count := p.runnerCount.Load()
	if isStarted = count > 0 && int(count) < runtime.GOMAXPROCS(0)-1 && p.runnerCount.CompareAndSwap(count, count+1); isStarted {
		p.start((&runner{poller: p}).run)
	}
	return isStarted
}
