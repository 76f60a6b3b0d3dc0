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
}

// NewGuard starts from lastRecorded, the last time that an earlier process stored, or the zero time.
func NewGuard(clock Clock, lastRecorded time.Time) *Guard {
	guard := &Guard{clock: clock}
	guard.Confirm()
	if guard.anchorTime.Before(lastRecorded) {
		guard.anchorTime = lastRecorded
	}
	guard.jumped = !lastRecorded.IsZero() && guard.anchorTime.Sub(lastRecorded) > maxDowntime
	return guard
}

// Observe returns the time to record, and whether the clock has jumped since the last Confirm. The time
// ignores backward steps, because an object with too early a time would expire too early.
func (g *Guard) Observe() (now time.Time, jumped bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now, monotonic := g.readClocks()
	expected := g.anchorTime.Add(monotonic - g.anchorMonotonic)
	g.jumped = g.jumped || now.Sub(expected).Abs() > maxClockShift
	if now.Before(expected) {
		now = expected
	}
	return now, g.jumped
}

// Confirm accepts the wall clock's current reading.
func (g *Guard) Confirm() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.anchorTime, g.anchorMonotonic = g.readClocks()
	g.jumped = false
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
