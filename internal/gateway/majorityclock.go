package gateway

import (
	"sync/atomic"

	"github.com/tessaly/registry/internal/clock"
	"github.com/tessaly/registry/internal/freshness"
)

// sampleWindowTicks is the length of a sampling window. It counts ticks, not time, so that the old
// messages that a paused gateway reads on resuming do not fill a window.
const sampleWindowTicks = 25

// maxSampleDelay is the link delay beyond which no check can be answered, because it outlasts the check's timeout.
const maxSampleDelay = freshness.QueryTimeout

// clockSample estimates a store's wall clock as an offset from the gateway's monotonic clock. Delay only
// lowers an observation, so the estimate is the maximum of two windows. Zero means no observation.
type clockSample struct {
	current  atomic.Int64
	previous atomic.Int64
}

func (c *clockSample) observe(offset int64) { storeMaximum(&c.current, offset) }

// rotate starts a new window. A silent store keeps its last estimate.
func (c *clockSample) rotate() {
	if current := c.current.Load(); current != 0 {
		c.previous.Store(current)
		c.current.Store(0)
	}
}

func (c *clockSample) estimate() int64 { return max(c.current.Load(), c.previous.Load()) }

// majorityClock follows the wall clock of the majority of the zones, so that a clock step on one node or
// in one zone neither expires a token early nor keeps it valid.
type majorityClock struct {
	// offset is the majority's wall time minus the monotonic time, or zero before the first sample.
	offset atomic.Int64
}

// update takes the median over the zones of each zone's median. Slow links make that late, exactly as if the
// gateway's clock were ahead, so probedOffset replaces it if it is later by a plausible delay. That one comes from
// short round trips only, and may therefore be old.
func (c *majorityClock) update(offsetsByZone map[string][]int64, probedOffset int64, now freshness.Instant) {
	if len(offsetsByZone) == 0 {
		return
	}
	reference := c.offset.Load()
	if reference == 0 {
		reference = now.Wall - int64(now.Monotonic)
	}
	offset := clock.SelectMajority(offsetsByZone, reference)
	if delay := probedOffset - offset; delay > 0 && delay <= int64(maxSampleDelay) {
		offset = probedOffset
	}
	c.offset.Store(offset)
}

// correct returns the time for expiry, and whether the gateway's own wall clock agrees with the majority's.
func (c *majorityClock) correct(now freshness.Instant) (expiryTime int64, agrees bool) {
	offset := c.offset.Load()
	majorityTime := offset + int64(now.Monotonic)
	if offset == 0 || max(now.Wall-majorityTime, majorityTime-now.Wall) <= int64(clock.MaxSkew) {
		return now.Wall, true
	}
	return majorityTime, false
}

func storeMaximum(target *atomic.Int64, value int64) {
	for current := target.Load(); value > current && !target.CompareAndSwap(current, value); {
		current = target.Load()
	}
}
