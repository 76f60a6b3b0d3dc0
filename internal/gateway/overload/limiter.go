// Package overload keeps a process responsive when it is offered more requests than its CPUs can serve.
//
// Go runs goroutines in arrival order, so thousands of runnable requests delay lease renewals and Raft
// heartbeats until the cluster stops working. A Limiter parks the excess before it uses CPU, and refuses
// what would wait long. journal/overload.md has the measurements.
package overload

import (
	"container/list"
	"context"
	"errors"
	"runtime"
	"sync"
	"time"
)

const (
	sampleInterval = 20 * time.Millisecond
	// targetSchedulingDelay is the wait for a CPU above which the limit falls. The signal is not request
	// latency, which also rises during an election, when refusing requests would not help.
	targetSchedulingDelay = 10 * time.Millisecond
	// The limit falls by decreaseFactor in each sample, or further if the delay exceeds the sample interval.
	decreaseFactor = 0.8
	increaseFactor = 1.1
	// The limit stays at or above minLimitPerCPU for each CPU, so that requests which wait for the network
	// keep the CPUs busy even if the delay has another cause.
	minLimitPerCPU = 64
	// The limit grows to at most headroomFactor times the running weight or the lowest limit, so that the
	// start of an overload cannot fill the run queue before the next sample.
	headroomFactor = 4

	// A request is refused on arrival while the oldest one has waited for maxQueueAge, and otherwise after
	// maxWait.
	maxQueueAge = 500 * time.Millisecond
	maxWait     = time.Second
)

// ErrOverloaded reports a refused request.
var ErrOverloaded = errors.New("the CPUs are saturated")

// Limiter bounds the total weight of the running requests. Run lowers the bound while goroutines wait
// for a CPU, and raises it otherwise. It is safe for concurrent use.
type Limiter struct {
	minLimit float64

	mutex         sync.Mutex
	limit         float64
	runningWeight int
	// waiters holds a *waiter for each parked request, oldest first.
	waiters list.List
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

// Run adapts the limit until ctx ends.
func (l *Limiter) Run(ctx context.Context) {
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		// A goroutine that yields joins the global run queue, as one does whose socket has become readable.
		startTime := time.Now()
		runtime.Gosched()
		l.observeDelay(time.Since(startTime))
	}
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
func (l *Limiter) Acquire(ctx context.Context, weight int) error {
	queued, err := l.admitOrEnqueue(weight)
	if queued == nil {
		return err
	}
	admitted := queued.Value.(*waiter).admitted
	select {
	case <-admitted:
		return nil
	case <-ctx.Done():
	case <-time.After(maxWait):
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	select {
	case <-admitted:
		return nil
	default:
		l.waiters.Remove(queued)
		return ErrOverloaded
	}
}

// admitOrEnqueue returns neither an element nor an error if the request may run.
func (l *Limiter) admitOrEnqueue(weight int) (*list.Element, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if float64(l.runningWeight) < l.limit {
		l.runningWeight += weight
		return nil, nil
	}
	if oldest := l.waiters.Front(); oldest != nil && time.Since(oldest.Value.(*waiter).arrivalTime) >= maxQueueAge {
		return nil, ErrOverloaded
	}
	return l.waiters.PushBack(&waiter{weight: weight, arrivalTime: time.Now(), admitted: make(chan struct{})}), nil
}

// Release ends a request that Acquire has admitted.
func (l *Limiter) Release(weight int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.runningWeight -= weight
	l.admitWaiters()
}

// admitWaiters requires l.mutex. Afterwards there are waiters only if the limit is reached.
func (l *Limiter) admitWaiters() {
	for l.waiters.Len() > 0 && float64(l.runningWeight) < l.limit {
		next := l.waiters.Remove(l.waiters.Front()).(*waiter)
		l.runningWeight += next.weight
		close(next.admitted)
	}
}
