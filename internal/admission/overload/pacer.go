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
	// pacedSchedulingDelay is the wait for a CPU from which requests are paced.
	pacedSchedulingDelay = 2 * time.Millisecond
	// requestsPerRound for each processor take about 500 µs.
	requestsPerRound = 6
	// roundTimeout starts a round although no processor has run out of work. So checks keep a quarter of the CPUs
	// during a flood of writes.
	roundTimeout = 2 * time.Millisecond
	// minPacedRequests per processor and sample keep the pacing on, because the delay that it removes cannot.
	minPacedRequests = 30
)

// Pacer keeps an overload of checks that have a goroutine each, as in package net/http, out of the run queues.
//
// The runtime polls the network only on a processor that has run out of work, or else every 10 ms. While checks occupy
// all processors, each message of a revocation or a lease renewal would wait for that, and then behind the checks of
// thousands of connections. So checks wait here, and are admitted in rounds, which the waiting principals share equally. The
// next round starts when the network has been polled. The pacing is on only while goroutines wait for a CPU.
//
// It is safe for concurrent use. Run must be running for ObserveDelay to have an effect.
type Pacer struct {
	isPacing atomic.Bool
	// demand has a value after turns was empty and has become non-empty.
	demand chan struct{}

	mutex     sync.Mutex
	isRunning bool
	// spareCount is the rest of a round that has left no waiter.
	spareCount int
	// queues has the members of turns, which all have waiters.
	queues map[string]*principalQueue
	turns  []*principalQueue
	// sampledCount requests have arrived since the last sample.
	sampledCount int
	// runningTime advances with each sample, and so omits a pause of the process.
	runningTime time.Duration
	pause       pauseAllowance
}

type principalQueue struct {
	principal string
	waiters   []pacedRequest
}

type pacedRequest struct {
	arrivalTime time.Duration
	admitted    chan struct{}
}

// NewPacer returns a pacer that admits everything until Run.
func NewPacer() *Pacer {
	return &Pacer{demand: make(chan struct{}, 1), queues: map[string]*principalQueue{}}
}

// IsPacing reports whether Wait may block.
func (p *Pacer) IsPacing() bool { return p.isPacing.Load() }

// Wait returns true when a request may run. It needs no context, because the rounds depend on no caller. It returns false at
// once if the principal's queue is standing. A lower limit would not help, since such a refusal costs nearly as much as an answer.
func (p *Pacer) Wait(principal string) (isAdmitted bool) {
	admitted, isAdmitted := p.admitOrEnqueue(principal)
	if admitted != nil {
		<-admitted
	}
	return isAdmitted
}

// admitOrEnqueue returns a channel if the request must wait.
func (p *Pacer) admitOrEnqueue(principal string) (_ <-chan struct{}, isAdmitted bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.sampledCount++; p.spareCount > 0 || !p.isRunning {
		p.spareCount--
		return nil, true
	}
	queue := p.queues[principal]
	if queue == nil {
		queue = &principalQueue{principal: principal}
		p.queues[principal], p.turns = queue, append(p.turns, queue)
		select {
		case p.demand <- struct{}{}:
		default:
		}
	} else if p.runningTime-queue.waiters[0].arrivalTime >= p.pause.getStandingAge(p.runningTime) {
		return nil, false
	}
	admitted := make(chan struct{})
	queue.waiters = append(queue.waiters, pacedRequest{p.runningTime, admitted})
	return admitted, true
}

// ObserveDelay takes the scheduling delay once per sampleInterval.
func (p *Pacer) ObserveDelay(delay time.Duration) {
	minCount := minPacedRequests * runtime.GOMAXPROCS(0)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isPacing.Store(p.isRunning && (delay >= pacedSchedulingDelay || p.sampledCount >= minCount || len(p.turns) > 0))
	p.sampledCount, p.runningTime = 0, p.runningTime+sampleInterval
}

// ObservePause takes a time in which the process did not run, and which has just ended.
func (p *Pacer) ObservePause(duration time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pause.recordPause(p.runningTime, duration)
}

// Run starts the rounds until ctx ends, and then admits every request.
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
	for len(p.turns) > 0 {
		p.admitNext()
	}
	p.isRunning, p.spareCount = isRunning, 0
}

func (p *Pacer) startRound() (hasWaiters bool) {
	count := requestsPerRound * runtime.GOMAXPROCS(0)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.spareCount = count; p.spareCount > 0 && len(p.turns) > 0; p.spareCount-- {
		p.admitNext()
	}
	return len(p.turns) > 0
}

// admitNext requires the mutex and a waiter.
func (p *Pacer) admitNext() {
	queue := p.turns[0]
	close(queue.waiters[0].admitted)
	if p.turns, queue.waiters = p.turns[1:], queue.waiters[1:]; len(queue.waiters) > 0 {
		p.turns = append(p.turns, queue)
	} else {
		delete(p.queues, queue.principal)
	}
}
