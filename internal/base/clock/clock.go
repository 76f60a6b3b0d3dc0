// Package clock reads the clocks that leases, commit times and retention depend on.
package clock

import (
	"sync/atomic"
	"time"
)

// MaxSkew is the largest difference between two nodes' wall clocks that the system tolerates.
const MaxSkew = 100 * time.Millisecond

// Clock is a wall clock that tests and the local cluster can step, and a monotonic clock. The zero
// value reads the system's clocks unchanged. It is safe for concurrent use.
type Clock struct {
	// ReadMonotonic replaces the monotonic clock, which does not follow the virtual time of package testing/synctest. It may be nil.
	ReadMonotonic func() time.Duration

	offset atomic.Int64
}

// Now returns the wall time, without a monotonic reading.
func (c *Clock) Now() time.Time { return time.Unix(0, c.UnixNano()) }

// UnixNano returns the wall time in Unix nanoseconds.
func (c *Clock) UnixNano() int64 { return time.Now().UnixNano() + c.offset.Load() }

// Monotonic returns the time since an arbitrary origin. It never steps, and on Linux it includes the
// time that the machine was suspended.
func (c *Clock) Monotonic() time.Duration {
	if c.ReadMonotonic != nil {
		return c.ReadMonotonic()
	}
	return readMonotonic()
}

// ReadOrigin returns the wall time minus the monotonic time. It repeats a reading during which the goroutine was
// descheduled, which would look like a clock step.
func (c *Clock) ReadOrigin() int64 {
	for {
		before := c.Monotonic()
		wall := c.UnixNano()
		if c.Monotonic()-before < time.Millisecond {
			return wall - int64(before)
		}
	}
}

// SetOffset makes the wall clock differ from the system's by offset.
func (c *Clock) SetOffset(offset time.Duration) { c.offset.Store(int64(offset)) }
