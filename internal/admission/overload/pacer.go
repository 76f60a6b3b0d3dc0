package overload

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessaly/registry/internal/base/nonblocking"
)

const (
	// pacedSchedulingDelay is the wait for a CPU from which checks are paced.
	pacedSchedulingDelay = 2 * time.Millisecond
	// roundWork is the estimated CPU time that a round admits for each processor.
	roundWork = 500 * time.Microsecond
	// minTurnWork is the smallest part of a round that a flow gets, about one check's. Flows that do not fit are first in the next round.
	minTurnWork = roundWork / 10
	// roundTimeout starts a round although no processor has run out of work. So checks keep a quarter of the CPUs
	// during a flood of writes.
	roundTimeout = 4 * roundWork
	// minPacedWork per processor and sample keeps the pacing on, because the delay that it removes cannot.
	minPacedWork = sampleInterval / 8
)

// Pacer keeps an overload of checks out of the run queues, and refuses none.
//
// The runtime polls the network only on a processor that has run out of work, or else every 10 ms. While checks occupy
// all processors, each message of a revocation or a lease renewal would wait for that, and then behind the checks of
// thousands of connections. So checks wait here, and are admitted in rounds, which the waiting flows share equally. The
// next round starts when the network has been polled. The pacing is on only while goroutines wait for a CPU or a lock.
//
// It is safe for concurrent use. Run must be running for ObserveDelay to have an effect.
type Pacer struct {
	isPacing atomic.Bool
	// sampleCount counts the calls of ObserveDelay.
	sampleCount atomic.Int64
	// demand has a value after turns was empty and has become non-empty.
	demand chan struct{}
	// Locks counts the admitted checks that wait for a lock.
	Locks LockQueue

	mutex     sync.Mutex
	isRunning bool
	// spareWork is what any flow may use of a round that has left no waiter. The last admission may exceed it.
	spareWork time.Duration
	// queues has the members of turns and emptied.
	queues map[Flow]*flowQueue
	// turns has the queues with waiters, and emptied those whose last waiter the present round has admitted.
	turns, emptied []*flowQueue
	// sampledWork is the work that has arrived since the last sample.
	sampledWork time.Duration
}

// Flow identifies checks that are admitted in their order of arrival. A connection has one message at a time in the pacer, so
// it would get one turn for each of all other connections' messages if there were only one flow.
type Flow struct {
	Principal string
	Kind      MessageKind
}

// MessageKind separates a principal's callers that need a turn for each check from those that need few.
type MessageKind int

// The kinds of message.
const (
	KindSingleRequest MessageKind = iota
	KindSmallBatch
	KindLargeBatch
	KindRefusal
)

type flowQueue struct {
	flow Flow
	// remainingWork is the rest of the flow's turn. It is negative if later turns must repay an excess, and positive only without waiters.
	remainingWork time.Duration
	waiters       []pacedCheck
}

type pacedCheck struct {
	work     time.Duration
	admitted chan struct{}
}

// NewPacer returns a pacer that admits everything until Run.
func NewPacer() *Pacer {
	return &Pacer{demand: make(chan struct{}, 1), queues: map[Flow]*flowQueue{}}
}

// IsPacing reports whether Wait may block.
func (p *Pacer) IsPacing() bool { return p.isPacing.Load() }

// Wait returns when checks that need about that much CPU time may run. It needs no context, because the rounds depend on no caller.
// runningTime is the duration of the wait without any pause of the process, to within a sampleInterval.
func (p *Pacer) Wait(flow Flow, work time.Duration) (runningTime time.Duration) {
	startCount := p.sampleCount.Load()
	if admitted := p.admitOrEnqueue(flow, work); admitted != nil {
		<-admitted
	}
	return time.Duration(p.sampleCount.Load()-startCount) * sampleInterval
}

// admitOrEnqueue returns nil if the checks may run at once.
func (p *Pacer) admitOrEnqueue(flow Flow, work time.Duration) <-chan struct{} {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sampledWork += work
	queue := p.queues[flow]
	hasTurn := queue != nil && queue.remainingWork > 0
	if hasTurn {
		queue.remainingWork -= work
	}
	if hasTurn || p.spareWork > 0 || !p.isRunning {
		p.spareWork -= work
		return nil
	}
	if queue == nil {
		queue = &flowQueue{flow: flow}
		p.queues[flow] = queue
	}
	admitted := make(chan struct{})
	if queue.waiters = append(queue.waiters, pacedCheck{work, admitted}); len(queue.waiters) > 1 {
		return admitted
	}
	if p.turns = append(p.turns, queue); len(p.turns) == 1 {
		select {
		case p.demand <- struct{}{}:
		default:
		}
	}
	return admitted
}

// ObserveDelay takes the scheduling delay once per sampleInterval.
func (p *Pacer) ObserveDelay(delay time.Duration) {
	p.sampleCount.Add(1)
	minWork := minPacedWork * time.Duration(runtime.GOMAXPROCS(0))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isPacing.Store(p.isRunning && (delay >= pacedSchedulingDelay || p.sampledWork >= minWork || len(p.turns) > 0 || p.Locks.waiterCount.Load() >= pacedLockWaiterCount))
	p.sampledWork = 0
}

// Run starts the rounds until ctx ends, and then admits every check.
func (p *Pacer) Run(ctx context.Context) {
	var waiter nonblocking.PollWaiter
	defer waiter.Close()
	p.runRounds(ctx, func() { waiter.Wait(roundTimeout) })
}

func (p *Pacer) runRounds(ctx context.Context, waitForPoll func()) {
	p.setRunning(true)
	defer p.setRunning(false)
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.demand:
		}
		for hasWaiters := true; hasWaiters && ctx.Err() == nil; hasWaiters = p.startRound() {
			waitForPoll()
		}
	}
}

func (p *Pacer) setRunning(isRunning bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, queue := range p.turns {
		for _, waiter := range queue.waiters {
			close(waiter.admitted)
		}
	}
	clear(p.queues)
	p.isRunning, p.spareWork, p.turns, p.emptied = isRunning, 0, nil, nil
}

func (p *Pacer) startRound() (hasWaiters bool) {
	work := roundWork * time.Duration(runtime.GOMAXPROCS(0))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.removeIdleQueues()
	if len(p.turns) == 1 {
		// No other flow would gain from a repayment.
		p.turns[0].remainingWork = 0
	}
	p.spareWork = work
	turnWork := max(work/time.Duration(max(len(p.turns), 1)), minTurnWork)
	for ; work >= turnWork && len(p.turns) > 0; work -= turnWork {
		p.serveNextQueue(turnWork)
	}
	if len(p.turns) > 0 {
		p.spareWork = 0
	}
	return len(p.turns) > 0
}

// removeIdleQueues requires p.mutex.
func (p *Pacer) removeIdleQueues() {
	for _, queue := range p.emptied {
		if len(queue.waiters) == 0 {
			delete(p.queues, queue.flow)
		}
	}
	p.emptied = p.emptied[:0]
}

// serveNextQueue requires p.mutex.
func (p *Pacer) serveNextQueue(turnWork time.Duration) {
	queue := p.turns[0]
	p.turns = p.turns[1:]
	for queue.remainingWork += turnWork; queue.remainingWork > 0 && len(queue.waiters) > 0; queue.waiters = queue.waiters[1:] {
		next := queue.waiters[0]
		queue.remainingWork -= next.work
		p.spareWork -= next.work
		close(next.admitted)
	}
	if len(queue.waiters) > 0 {
		p.turns = append(p.turns, queue)
	} else {
		p.emptied = append(p.emptied, queue)
	}
}
