package pacing

import (
	"sync/atomic"
	"time"
)

// A commit waits for the log's frame in progress and then for its own, so a queue in the disk delays it several times. The
// windows therefore shrink as soon as frames take too long. See journal/bulk-disk-bursts.md.
const (
	// A frame may take its own baseline plus the baseline of the writes over toleratedSyncDivisor.
	toleratedSyncDivisor = 2
	// syncHorizon is the total duration of the frames that make up most of the recent latency. Each counts for
	// minSyncWeight more than its duration, so that the latency also falls quickly.
	syncHorizon   = 30 * time.Millisecond
	minSyncWeight = time.Millisecond
)

// diskSignal follows the latency of the log's frames.
type diskSignal struct {
	count, nanoseconds atomic.Int64
	// recentLatency is a moving average in which each frame counts by its duration, as it does for an arriving write.
	recentLatency atomic.Int64
	// toleratedLatency is zero until the baselines are known.
	toleratedLatency atomic.Int64
	// history belongs to the caller of addSample.
	history signal
}

// RecordSync reports the time that a frame of the Raft log took to become durable. Calls must not overlap.
func (c *Controller) RecordSync(latency time.Duration) {
	c.disk.nanoseconds.Add(int64(latency))
	c.disk.count.Add(1)
	recent, weight := c.disk.recentLatency.Load(), float64(latency+minSyncWeight)/float64(latency+syncHorizon)
	c.disk.recentLatency.Store(recent + int64(weight*float64(int64(latency)-recent)))
}

func (d *diskSignal) addSample(isIdle bool, writes *signal) {
	d.history.addSample(totals{count: d.count.Load(), sum: time.Duration(d.nanoseconds.Load())}, isIdle)
	if !isIdle && len(d.history.idleMeans) > 0 && len(writes.idleMeans) > 0 {
		d.toleratedLatency.Store(int64(d.history.computeBaseline() + writes.computeBaseline()/toleratedSyncDivisor))
	}
}

// computeWindowShare returns the factor for a window, which is above zero and at most one.
func (d *diskSignal) computeWindowShare() float64 {
	tolerated, recent := d.toleratedLatency.Load(), d.recentLatency.Load()
	if tolerated == 0 || recent <= tolerated {
		return 1
	}
	ratio := float64(tolerated) / float64(recent)
	return ratio * ratio
}
