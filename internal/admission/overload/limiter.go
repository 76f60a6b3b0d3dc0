// Package overload keeps a process responsive when it is offered more requests than its CPUs can serve.
//
// Go runs goroutines in arrival order, so thousands of runnable requests delay lease renewals and Raft
// heartbeats until the cluster stops working. A Limiter parks the excess before it uses CPU, and refuses
// what would wait long. A Pacer does the same for checks that have a goroutine. The others wait in the poller's queue, of
// which a Shedder refuses the excess. journal/overload.md has the measurements.
package overload

import (
	"container/list"
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/tessaly/registry/internal/base/clock"
)

const (
	sampleInterval = 20 * time.Millisecond
	// targetSchedulingDelay is the wait for a CPU above which the limit falls. The signal is not request
	// latency, which also rises during an election, when refusing requests would not help.
	targetSchedulingDelay = 10 * time.Millisecond
	// The delay is the least of the last sampleCount samples. A single sample is often long because a flush or
	// another process holds the CPU for a time slice, which a lower limit does not change.
	sampleCount = 3
	// The limit falls by decreaseFactor in each sample, or further if the delay exceeds the sample interval.
	decreaseFactor = 0.8
	increaseFactor = 1.1
	// The limit stays at or above minLimitPerCPU for each CPU, so that requests which wait for the network
	// keep the CPUs busy even if the delay has another cause.
	minLimitPerCPU = 64
	// The limit grows to at most headroomFactor times the running weight or the lowest limit, so that the
	// start of an overload cannot fill the run queue before the next sample.
	headroomFactor = 4

	// Urgent requests may exceed the limit by urgentReserveFactor times the lowest limit.
	urgentReserveFactor = 3
	// waitFactor multiplies a priority's entry in maxQueueAges to give the longest wait.
	waitFactor = 2
)

// Priority decides which requests run when the CPUs are saturated. All count toward one limit, so each
// urgent request that runs displaces a normal one.
type Priority int

// The priorities.
const (
	PriorityUrgent Priority = iota
	PriorityNormal

	priorityCount
)

// A request is refused on arrival while the oldest one of its priority has waited this long.
var maxQueueAges = [priorityCount]time.Duration{time.Second, 500 * time.Millisecond}

// ErrOverloaded reports a refused request.
var ErrOverloaded = errors.New("the CPUs are saturated")

// Limiter bounds the total weight of the running requests. Run lowers the bound while goroutines wait
// for a CPU, and raises it otherwise. It is safe for concurrent use.
type Limiter struct {
	mutex         sync.Mutex
	minLimit      float64
	limit         float64
	runningWeight int
	// waiters holds a *waiter for each parked request, oldest first.
	waiters [priorityCount]list.List
}

type waiter struct {
	weight      int
	arrivalTime time.Time
	admitted    chan struct{}
}

// NewLimiter returns a limiter for a process with cpuCount CPUs.
func NewLimiter(cpuCount int) *Limiter {
	minLimit := float64(minLimitPerCPU * cpuCount)
	return &Limiter{minLimit: minLimit, limit: headroomFactor * minLimit}
}

// Run adapts the limit until ctx ends. It also passes each scheduling delay to observeDelay.
func (l *Limiter) Run(ctx context.Context, observeDelay func(time.Duration)) {
	ticker := clock.NewTicker(sampleInterval)
	defer ticker.Stop()
	var delays delayWindow
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			ticker.Advance()
		}
		// A goroutine that yields joins the global run queue, as one does whose socket has become readable.
		startTime := time.Now()
		runtime.Gosched()
		delay := time.Since(startTime)
		l.setCPUCount(runtime.GOMAXPROCS(0))
		delay = delays.addSample(delay)
		l.observeDelay(delay)
		observeDelay(delay)
	}
}

// delayWindow holds the latest samples, oldest first.
type delayWindow [sampleCount]time.Duration

// addSample returns the delay that has lasted for the whole window.
func (w *delayWindow) addSample(delay time.Duration) time.Duration {
	w[copy(w[:], w[1:])] = delay
	return slices.Min(w[:])
}

// setCPUCount follows the runtime, which follows the process's CPU affinity and quota.
func (l *Limiter) setCPUCount(cpuCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.minLimit = float64(minLimitPerCPU * cpuCount)
}

func (l *Limiter) observeDelay(delay time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if delay > targetSchedulingDelay {
		factor := min(decreaseFactor, sampleInterval.Seconds()/delay.Seconds())
		l.limit = max(min(l.limit, float64(l.runningWeight))*factor, l.minLimit)
	} else {
		l.limit = min(l.limit*increaseFactor, headroomFactor*max(float64(l.runningWeight), l.minLimit))
		l.admitWaiters()
	}
}

// GetLimit returns the current bound.
func (l *Limiter) GetLimit() float64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.limit
}

// Acquire returns nil once the request may run; the caller then calls Release with the same weight. It
// fails with ErrOverloaded, also if ctx ends first.
func (l *Limiter) Acquire(ctx context.Context, priority Priority, weight int) error {
	queued, err := l.admitOrEnqueue(priority, weight)
	if queued == nil {
		return err
	}
	admitted := queued.Value.(*waiter).admitted
	select {
	case <-admitted:
		return nil
	case <-ctx.Done():
	case <-time.After(waitFactor * maxQueueAges[priority]):
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	select {
	case <-admitted:
		return nil
	default:
		l.waiters[priority].Remove(queued)
		return ErrOverloaded
	}
}

// TryAcquire is Acquire for a request that runs at once or not at all.
func (l *Limiter) TryAcquire(priority Priority, weight int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isAdmitted := l.hasCapacity(priority)
	if isAdmitted {
		l.runningWeight += weight
	}
	return isAdmitted
}

// admitOrEnqueue returns neither an element nor an error if the request may run.
func (l *Limiter) admitOrEnqueue(priority Priority, weight int) (*list.Element, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.hasCapacity(priority) {
		l.runningWeight += weight
		return nil, nil
	}
	waiters := &l.waiters[priority]
	if oldest := waiters.Front(); oldest != nil && time.Since(oldest.Value.(*waiter).arrivalTime) >= maxQueueAges[priority] {
		return nil, ErrOverloaded
	}
	return waiters.PushBack(&waiter{weight: weight, arrivalTime: time.Now(), admitted: make(chan struct{})}), nil
}

// hasCapacity requires l.mutex.
func (l *Limiter) hasCapacity(priority Priority) bool {
	if priority == PriorityUrgent {
		return float64(l.runningWeight) < l.limit+urgentReserveFactor*l.minLimit
	}
	return float64(l.runningWeight) < l.limit
}

// Release ends a request that Acquire has admitted.
func (l *Limiter) Release(weight int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.runningWeight -= weight
	l.admitWaiters()
}

// admitWaiters requires l.mutex. Afterwards a priority has waiters only if it has no capacity.
func (l *Limiter) admitWaiters() {
	for priority := range priorityCount {
		for waiters := &l.waiters[priority]; waiters.Len() > 0 && l.hasCapacity(priority); {
			next := waiters.Remove(waiters.Front()).(*waiter)
			l.runningWeight += next.weight
			close(next.admitted)
		}
	}
}
