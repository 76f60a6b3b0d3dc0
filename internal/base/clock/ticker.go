package clock

import "time"

// WakeInterval is the period of the instants at which a process's periodic work is due. Waking an idle process costs more
// than most of that work, so all of it shares the wake-ups. See journal/write-wake-ups.md.
const WakeInterval = 20 * time.Millisecond

// wakeOrigin differs among processes, so that those of a cluster do not all send at once.
var wakeOrigin = time.Now()

// AlignDelay shortens a positive multiple of WakeInterval by less than one, so that it ends at a shared wake-up. It
// returns any other delay unchanged.
func AlignDelay(delay time.Duration) time.Duration {
	if !isAlignable(delay) {
		return delay
	}
	return delay - (time.Since(wakeOrigin)%WakeInterval+WakeInterval)%WakeInterval
}

func isAlignable(delay time.Duration) bool { return delay > 0 && delay%WakeInterval == 0 }

// Ticker is a time.Ticker that ticks at shared wake-ups if its interval is a multiple of WakeInterval.
type Ticker struct {
	*time.Ticker
	interval time.Duration
}

// NewTicker returns a ticker whose receiver must call Advance at once after each tick.
func NewTicker(interval time.Duration) Ticker {
	return Ticker{time.NewTicker(AlignDelay(interval)), interval}
}

// Advance schedules the next tick.
func (t Ticker) Advance() {
	if isAlignable(t.interval) {
		t.Reset(AlignDelay(t.interval))
	}
}
