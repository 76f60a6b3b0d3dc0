package nonblocking

import (
	"runtime"
	"sync"
	"time"
)

// timeSlice is how long bulk work computes between two yields, and the longest that a yield waits for a poll. So it cannot
// starve, and neither can a goroutine that waits for its lock.
const timeSlice = 500 * time.Microsecond

// pollWaiters holds idle waiters. The runtime closes the pipe of one that the pool drops.
var pollWaiters = sync.Pool{New: func() any { return new(PollWaiter) }}

// Yield lets the runnable goroutines go first, and those whose sockets have input. It stands for the low priority that the
// Go scheduler lacks. See journal/bulk-work.md.
func Yield() {
	waiter, _ := pollWaiters.Get().(*PollWaiter)
	defer pollWaiters.Put(waiter)
	startTime := time.Now()
	if waiter.Wait(timeSlice); time.Since(startTime) >= timeSlice {
		// The timeout has put this goroutine ahead of the runnable ones.
		runtime.Gosched()
	}
}

// Yielder divides a long computation into time slices. The zero value is ready. One goroutine at a time may use it.
type Yielder struct{ sliceStartTime time.Time }

// YieldIfDue calls Yield if the time slice has ended. The first call starts one.
func (y *Yielder) YieldIfDue() {
	if y.sliceStartTime.IsZero() {
		y.sliceStartTime = time.Now()
	} else if time.Since(y.sliceStartTime) >= timeSlice {
		Yield()
		y.sliceStartTime = time.Now()
	}
}
