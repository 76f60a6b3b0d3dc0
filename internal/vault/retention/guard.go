package retention

import (
	"sync"
	"time"
)

const (
	// maxClockShift is the largest accumulated difference between wall and monotonic time that is not a jump.
	maxClockShift = 10 * time.Minute
	// maxDowntime is the longest interval between two processes that is believed without confirmation. No
	// monotonic clock spans a reboot, so a longer one cannot be told from a jump.
	maxDowntime = time.Hour
	// maxUnmeasuredAdvance bounds the sum of the downtimes and forward shifts, by which expiry is delayed.
	maxUnmeasuredAdvance = 24 * time.Hour
	// maxReadingTime is the longest pause between a wall and a monotonic reading that are compared.
	maxReadingTime = time.Second
)

// Clock is the vault's clock. *clock.Clock implements it.
type Clock interface {
	Now() time.Time
	Monotonic() time.Duration
}

// Guard detects jumps of the wall clock. It is safe for concurrent use.
type Guard struct {
	clock           Clock
	mutex           sync.Mutex
	anchorTime      time.Time
	anchorMonotonic time.Duration
	jumped          bool
	// earlierAdvance is the unmeasured advance up to anchorTime, and forwardShift the largest one since.
	earlierAdvance, forwardShift time.Duration
}

// NewGuard starts from lastRecorded, the last time that an earlier process stored, or the zero time.
// unmeasuredAdvance is the value of GetUnmeasuredAdvance that was stored with it.
func NewGuard(clock Clock, lastRecorded time.Time, unmeasuredAdvance time.Duration) *Guard {
	guard := &Guard{clock: clock}
	guard.Confirm()
	if guard.anchorTime.Before(lastRecorded) {
		guard.anchorTime = lastRecorded
	}
	if !lastRecorded.IsZero() {
		downtime := guard.anchorTime.Sub(lastRecorded)
		guard.jumped, guard.earlierAdvance = downtime > maxDowntime, unmeasuredAdvance+downtime
	}
	return guard
}

// Observe returns the time to record, and whether the clock has jumped since the last Confirm. The time
// ignores backward steps, because an object with too early a time would expire too early.
func (g *Guard) Observe() (now time.Time, jumped bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now, monotonic := g.readClocks()
	expected := g.anchorTime.Add(monotonic - g.anchorMonotonic)
	g.forwardShift = max(g.forwardShift, now.Sub(expected))
	g.jumped = g.jumped || now.Sub(expected).Abs() > maxClockShift || g.earlierAdvance+g.forwardShift > maxUnmeasuredAdvance
	if now.Before(expected) {
		now = expected
	}
	return now, g.jumped
}

// GetUnmeasuredAdvance returns how far the times of Observe have advanced since the last Confirm, in this and earlier
// processes, without a monotonic clock to measure it. They can be that far ahead of the true time.
func (g *Guard) GetUnmeasuredAdvance() time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.earlierAdvance + g.forwardShift
}

// Confirm accepts the wall clock's current reading.
func (g *Guard) Confirm() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.anchorTime, g.anchorMonotonic = g.readClocks()
	g.jumped, g.earlierAdvance, g.forwardShift = false, 0, 0
}

// readClocks returns two readings of the same moment, so that a pause of the process is not taken for a jump.
func (g *Guard) readClocks() (now time.Time, monotonic time.Duration) {
	for {
		before := g.clock.Monotonic()
		if now, monotonic = g.clock.Now(), g.clock.Monotonic(); monotonic-before <= maxReadingTime {
			return now, monotonic
		}
	}
}
