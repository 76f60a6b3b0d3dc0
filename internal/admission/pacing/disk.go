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
	// It may take schedulerFactor times the recent peak of the mean wait for a processor on top. That is no queue in the disk, and
	// a store that is short of CPU time must keep its minimum rate. The peak loses a peakDecayDivisor-th per sample.
	schedulerFactor  = 8
	peakDecayDivisor = 10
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
	// The remaining fields belong to the caller of addSample.
	history       signal
	schedulerPeak time.Duration
}

// RecordSync reports the time that a frame of the Raft log took to become durable. Calls must not overlap.
func (c *Controller) RecordSync(latency time.Duration) {
	c.disk.nanoseconds.Add(int64(latency))
	c.disk.count.Add(1)
	recent, weight := c.disk.recentLatency.Load(), float64(latency+minSyncWeight)/float64(latency+syncHorizon)
	c.disk.recentLatency.Store(recent + int64(weight*float64(int64(latency)-recent)))
}

func (d *diskSignal) addSample(isIdle bool, writes *signal, schedulerLatency time.Duration) {
	d.history.addSample(totals{count: d.count.Load(), sum: time.Duration(d.nanoseconds.Load())}, isIdle)
	d.schedulerPeak = max(d.schedulerPeak-d.schedulerPeak/peakDecayDivisor, schedulerLatency)
	if !isIdle && len(d.history.idleMeans) > 0 && len(writes.idleMeans) > 0 {
		d.toleratedLatency.Store(int64(d.history.computeBaseline() + writes.computeBaseline()/toleratedSyncDivisor + schedulerFactor*d.schedulerPeak))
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
