package overload

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessaly/registry/internal/transport/nonblocking"
)

const (
	// pacedSchedulingDelay is the wait for a CPU from which checks are paced.
	pacedSchedulingDelay = 2 * time.Millisecond
	// roundWork is the estimated CPU time that a round admits for each processor.
	roundWork = 500 * time.Microsecond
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
// thousands of connections. So checks wait here in their order of arrival, and are admitted in rounds. The next round
// starts when the network has been polled. The pacing is on only while goroutines wait for a CPU.
//
// It is safe for concurrent use. Run must be running for ObserveDelay to have an effect.
type Pacer struct {
	isPacing atomic.Bool
	// demand has a value after waiters was empty and has become non-empty.
	demand chan struct{}

	mutex     sync.Mutex
	isRunning bool
	// remainingWork is what the present round may still admit. Its last admission may exceed that.
	remainingWork time.Duration
	waiters       []pacedCheck
	// sampledWork is the work that has arrived since the last sample.
	sampledWork time.Duration
}

type pacedCheck struct {
	work     time.Duration
	admitted chan struct{}
}

// NewPacer returns a pacer that admits everything until Run.
func NewPacer() *Pacer { return &Pacer{demand: make(chan struct{}, 1)} }

// IsPacing reports whether Wait may block.
func (p *Pacer) IsPacing() bool { return p.isPacing.Load() }

// Wait returns when checks that need about that much CPU time may run. It needs no context, because the rounds depend on no caller.
func (p *Pacer) Wait(work time.Duration) {
	p.mutex.Lock()
	if p.sampledWork += work; !p.isRunning || p.remainingWork > 0 {
		p.remainingWork -= work
		p.mutex.Unlock()
		return
	}
	admitted := make(chan struct{})
	if p.waiters = append(p.waiters, pacedCheck{work, admitted}); len(p.waiters) == 1 {
		select {
		case p.demand <- struct{}{}:
		default:
		}
	}
	p.mutex.Unlock()
	<-admitted
}

// ObserveDelay takes the scheduling delay once per sampleInterval.
func (p *Pacer) ObserveDelay(delay time.Duration) {
	minWork := minPacedWork * time.Duration(runtime.GOMAXPROCS(0))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isPacing.Store(p.isRunning && (delay >= pacedSchedulingDelay || p.sampledWork >= minWork || len(p.waiters) > 0))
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
	p.isRunning, p.remainingWork = isRunning, 0
	p.admitWaiters()
}

func (p *Pacer) startRound() (hasWaiters bool) {
	work := roundWork * time.Duration(runtime.GOMAXPROCS(0))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.remainingWork = work
	p.admitWaiters()
	return len(p.waiters) > 0
}

// admitWaiters requires p.mutex. Afterwards there are waiters only if no work remains.
func (p *Pacer) admitWaiters() {
	for ; len(p.waiters) > 0 && (p.remainingWork > 0 || !p.isRunning); p.waiters = p.waiters[1:] {
		p.remainingWork -= p.waiters[0].work
		close(p.waiters[0].admitted)
	}
}
