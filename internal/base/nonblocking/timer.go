package nonblocking

import "time"

// Timer calls a function on another goroutine after a delay. It is meant for delays of about a millisecond that are
// set and stopped thousands of times per second: a runtime timer is rounded up to a millisecond in an idle process, and
// setting the earliest one wakes a thread. A call can still follow Stop or Reset. It is safe for concurrent use.
type Timer interface {
	// Reset replaces the pending call, if there is one.
	Reset(delay time.Duration)
	Stop()
	// Close releases the timer. The other methods may still be called.
	Close()
}

// NewTimer returns a stopped timer. It uses the runtime's timers where the kernel offers none.
func NewTimer(expire func()) Timer {
	if timer, err := newKernelTimer(expire); err == nil {
		return timer
	}
	timer := runtimeTimer{time.AfterFunc(time.Hour, expire)}
	timer.Stop()
	return timer
}

type runtimeTimer struct{ timer *time.Timer }

func (t runtimeTimer) Reset(delay time.Duration) { t.timer.Reset(delay) }

func (t runtimeTimer) Stop() { t.timer.Stop() }

func (t runtimeTimer) Close() { t.timer.Stop() }
