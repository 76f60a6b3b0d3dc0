package pacing

import (
	"sync/atomic"
	"time"

	"github.com/tessaly/registry/internal/base/nonblocking"
)

const (
	probeInterval = time.Millisecond
	// maxWakeupDelay is the delay above which a sample lowers every rate. About two samples per second do that at a steady
	// rate, so under 1% of the checks wait that long.
	maxWakeupDelay = 2 * time.Millisecond
)

// wakeupProbe measures how long a message waits for its goroutine, with a timer that expires through the network poller.
// The runtime's own latencies omit the longest part: a goroutine is not runnable until a processor has time to poll.
type wakeupProbe struct {
	readClock func() time.Duration
	timer     nonblocking.Timer
	// dueTime is when the timer expires, or zero while the probe is stopped.
	dueTime    atomic.Int64
	wasDelayed atomic.Bool
}

// newWakeupProbe returns a stopped probe whose timer the caller must close.
func newWakeupProbe(readClock func() time.Duration) *wakeupProbe {
	p := &wakeupProbe{readClock: readClock}
	p.timer = nonblocking.NewTimer(p.recordWakeup)
	return p
}

func (p *wakeupProbe) recordWakeup() {
	if dueTime := p.dueTime.Load(); dueTime != 0 {
		if p.readClock()-time.Duration(dueTime) > maxWakeupDelay {
			p.wasDelayed.Store(true)
		}
		p.setTimer(dueTime)
	}
}

// setTimer does nothing unless dueTime still has the previous value.
func (p *wakeupProbe) setTimer(previous int64) {
	if p.dueTime.CompareAndSwap(previous, int64(p.readClock()+probeInterval)) {
		p.timer.Reset(probeInterval)
	}
}

// takeSample reports whether a wake-up was delayed since the last call, and starts or stops the probe.
func (p *wakeupProbe) takeSample(shouldRun bool) (wasDelayed bool) {
	if shouldRun {
		p.setTimer(0)
	} else {
		p.dueTime.Store(0)
	}
	return p.wasDelayed.Swap(false)
}
