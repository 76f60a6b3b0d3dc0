package write

import (
	"context"
	"sync"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/admission/connlimit"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/registry"
)

const (
	// pauseSampleTicks is the running time between two samples of a pauseDetector, well below registry.MaxWriteDelay.
	pauseSampleTicks = int(10 * time.Second / TickInterval)
	// pausedConnectionCloseDelay lets the refusal reach the caller before its connection is closed.
	pausedConnectionCloseDelay = 100 * time.Millisecond
)

// pauseDetector notices that the arrival time has advanced by more than registry.MaxWriteDelay while the gateway ran
// for much less. It counts ticks, so it also works if the machine's clocks stopped. The zero value is ready to use,
// and it is safe for concurrent use. See journal/delayed-writes.md.
type pauseDetector struct {
	mutex sync.Mutex
	// older is the arrival of one to two sample periods ago.
	older, newer writeArrival
	tickCount    int
	// resumeTime is when the latest pause was noticed. Only its monotonic reading counts.
	resumeTime time.Time
}

func (d *pauseDetector) recordTick(current writeArrival) {
	d.findResumeTime(current)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.tickCount%pauseSampleTicks == 0 {
		d.older, d.newer = d.newer, current
	}
	d.tickCount++
}

// findResumeTime returns the end of the latest pause before current, or the zero time.
func (d *pauseDetector) findResumeTime(current writeArrival) time.Time {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.older.clockTime == 0 {
		d.older, d.newer = current, current
	}
	for shard := range uint32(max(current.commitTimes.countShards(), 1)) {
		if registry.CheckWriteDelay(d.older.computeTime(shard), current.computeTime(shard)) != nil {
			d.older, d.newer, d.resumeTime = current, current, time.Now()
			break
		}
	}
	return d.resumeTime
}

// checkConnectionAge refuses a write without an attempt time whose connection predates a pause, because it may have
// waited in the socket for as long. A later connection cannot hold such a write: TLS sends none before its handshake.
func (c *writeClock) checkConnectionAge(ctx context.Context, arrival writeArrival) error {
	if arrival.attemptTime != 0 {
		return nil
	}
	ticket := connlimit.FromContext(ctx)
	if !ticket.IsAcceptedBefore(c.pauses.findResumeTime(arrival)) {
		return nil
	}
	time.AfterFunc(pausedConnectionCloseDelay, ticket.CloseConnection)
	return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
		"the write has no attempt time, and its connection predates a pause or clock step of over %s; repeat it on a new connection", registry.MaxWriteDelay)
}
