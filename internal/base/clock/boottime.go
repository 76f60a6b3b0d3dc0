package clock

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// maxCalibrationError bounds the duration of a calibration, and the suspension that may go unnoticed until the next one.
	maxCalibrationError = 100 * time.Microsecond
	calibrationInterval = 10 * time.Millisecond
	// noMonotonicReading is what the runtime's clock gives in a testing/synctest bubble.
	noMonotonicReading = math.MinInt64
)

// bootClock derives a clock that includes suspensions from the runtime's clocks, which need no system call. A suspension advances the
// wall clock against the runtime's monotonic one. The boot time is read after each such step, and after calibrationInterval in case
// another step has hidden it. It is safe for concurrent use.
type bootClock struct {
	readRuntimeClocks func() (wall int64, monotonic time.Duration)
	readBootTime      func() time.Duration
	calibration       atomic.Pointer[bootCalibration]
}

type bootCalibration struct {
	// bootOffset is a lower bound of the boot time minus the monotonic time, and never decreases.
	bootOffset time.Duration
	// origin is the wall time minus the monotonic time, before bootOffset was measured.
	origin  int64
	endTime time.Duration
}

// readTime returns the boot time. No result is lower than one that was returned before the call.
func (c *bootClock) readTime() time.Duration {
	for {
		wall, monotonic := c.readRuntimeClocks()
		if monotonic == noMonotonicReading {
			return c.readBootTime()
		}
		origin, last := wall-int64(monotonic), c.calibration.Load()
		if last != nil && monotonic < last.endTime && time.Duration(origin-last.origin).Abs() < maxCalibrationError {
			return monotonic + last.bootOffset
		}
		bootTime := c.readBootTime()
		_, end := c.readRuntimeClocks()
		next := &bootCalibration{bootOffset: bootTime - end, origin: origin, endTime: end + calibrationInterval}
		if last != nil {
			next.bootOffset = max(next.bootOffset, last.bootOffset)
		}
		if end-monotonic >= maxCalibrationError {
			// The goroutine was descheduled, so bootOffset may be too low.
			next.endTime = 0
		}
		if c.calibration.CompareAndSwap(last, next) {
			return end + next.bootOffset
		}
	}
}
