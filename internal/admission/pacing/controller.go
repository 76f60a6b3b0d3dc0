// Package pacing sets the rate of a store's background work from the latency of its live traffic.
//
// It watches two latencies. That of small writes rises with a queue at any replica's disk, link or CPU. That of
// the Go scheduler is what a check in the same process waits for, and exists without writes too. Each is compared
// with its own level before the work began, so no setting depends on the hardware. While the process answers checks, a
// single long wait for a processor counts too. See journal/background-pacing.md.
package pacing

import (
	"context"
	"runtime/metrics"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tessaly/registry/internal/base/clock"
)

const (
	sampleInterval = 100 * time.Millisecond
	// maxBaselineSamples is a minute.
	maxBaselineSamples = 600
	// minEventCount is the fewest latencies whose mean counts as a sample.
	minEventCount = 8
	// A latency that is at most this far above its baseline is no slowdown. An idle store's baselines are so low
	// that any work would multiply them.
	writeSlack     = 500 * time.Microsecond
	schedulerSlack = 100 * time.Microsecond

	schedulerMetric = "/sched/latencies:seconds"
)

// Controller adjusts its pacers.
type Controller struct {
	readClock func() time.Duration
	pacers    []*Pacer
	// hasChecks is set if the process answered checks during the last sample.
	hasChecks atomic.Bool

	writeCount, writeNanoseconds atomic.Int64
	writes, scheduler            signal
	disk                         diskSignal
	// sampledWriteCount is writeCount at the last sample, and lastWriteTime is when it last differed.
	sampledWriteCount int64
	lastWriteTime     time.Duration
}

// NewController returns a controller without pacers. readClock is monotonic.
func NewController(readClock func() time.Duration) *Controller {
	return &Controller{readClock: readClock, writes: signal{slack: writeSlack}, scheduler: signal{slack: schedulerSlack}}
}

// Slowdown holds the ratio of each latency to its baseline.
type Slowdown struct{ Writes, Scheduler float64 }

func (s Slowdown) exceeds(limit Slowdown) bool {
	return s.Writes > limit.Writes || s.Scheduler > limit.Scheduler
}

// AddPacer returns a pacer that runs at minBytesPerSecond, and faster while both latencies stay within
// toleratedSlowdown. It must be called before Run.
func (c *Controller) AddPacer(minBytesPerSecond int64, toleratedSlowdown Slowdown) *Pacer {
	rate := float64(minBytesPerSecond)
	pacer := &Pacer{minRate: rate, rate: rate, toleratedSlowdown: toleratedSlowdown, readClock: c.readClock, disk: &c.disk, maxDelay: unlimitedDelay}
	c.pacers = append(c.pacers, pacer)
	return pacer
}

// AddRequestPacer is AddPacer for work whose caller has a timeout. Its rate delays work by at most maxDelay, and nothing
// is delayed unless the process answers checks.
func (c *Controller) AddRequestPacer(minBytesPerSecond int64, toleratedSlowdown Slowdown, maxDelay time.Duration) *Pacer {
	pacer := c.AddPacer(minBytesPerSecond, toleratedSlowdown)
	pacer.maxDelay, pacer.isEnabled = maxDelay, c.hasChecks.Load
	return pacer
}

// RecordWrite reports the latency of a client's write. It may be called concurrently.
func (c *Controller) RecordWrite(latency time.Duration) {
	c.writeNanoseconds.Add(int64(latency))
	c.writeCount.Add(1)
}

// Run samples the latencies until ctx ends. While isOverloaded returns true, every rate falls, down to a fixed share
// of its minimum. hasRecentChecks may be nil, and is called once per sample.
func (c *Controller) Run(ctx context.Context, isOverloaded, hasRecentChecks func() bool) {
	probe := newWakeupProbe(c.readClock)
	defer probe.timer.Close()
	ticker := clock.NewTicker(sampleInterval)
	defer ticker.Stop()
	histogram := []metrics.Sample{{Name: schedulerMetric}}
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			ticker.Advance()
			metrics.Read(histogram)
			c.hasChecks.Store(hasRecentChecks != nil && hasRecentChecks())
			wereChecksDelayed := probe.takeSample(c.hasChecks.Load() && !c.isIdle())
			c.adjustRates(sumLatencies(histogram[0].Value.Float64Histogram()), wereChecksDelayed, isOverloaded())
		}
	}
}

func (c *Controller) isIdle() bool {
	return !slices.ContainsFunc(c.pacers, func(pacer *Pacer) bool { return !pacer.isIdle() })
}

func (c *Controller) adjustRates(scheduler totals, wereChecksDelayed, isOverloaded bool) {
	isIdle := c.isIdle()
	writes := totals{count: c.writeCount.Load(), sum: time.Duration(c.writeNanoseconds.Load())}
	slowdown := Slowdown{Writes: c.writes.addSample(writes, isIdle), Scheduler: c.scheduler.addSample(scheduler, isIdle)}
	windowDuration := c.computeWindowDuration(writes.count)
	c.disk.addSample(isIdle, &c.writes, c.scheduler.lastMean)
	for _, pacer := range c.pacers {
		pacer.adjustRate(slowdown, windowDuration, wereChecksDelayed, isOverloaded)
	}
}

// computeWindowDuration returns zero unless there are writes to protect, and their baseline is known.
func (c *Controller) computeWindowDuration(writeCount int64) time.Duration {
	if writeCount != c.sampledWriteCount {
		c.sampledWriteCount, c.lastWriteTime = writeCount, c.readClock()
	}
	if len(c.writes.idleMeans) == 0 || c.readClock()-c.lastWriteTime > idleTimeout {
		return 0
	}
	return windowFactor*c.writes.computeBaseline() + windowSlack
}

// totals counts and sums latencies since the process started. Only differences are used, so sum may wrap around.
type totals struct {
	count int64
	sum   time.Duration
}

// sumLatencies takes each latency to be its bucket's lower bound, which is at most a quarter too low.
func sumLatencies(histogram *metrics.Float64Histogram) (result totals) {
	for index, count := range histogram.Counts {
		result.count += int64(count)
		result.sum += time.Duration(count) * time.Duration(max(histogram.Buckets[index], 0)*float64(time.Second))
	}
	return result
}

// signal is one latency and its recent history.
type signal struct {
	slack    time.Duration
	previous totals
	lastMean time.Duration
	// idleMeans holds the newest samples that no background work overlapped, oldest first.
	idleMeans []time.Duration
}

// addSample returns the ratio of the mean latency since the last sample to the baseline, or zero if either is
// unknown.
func (s *signal) addSample(current totals, isIdle bool) (slowdown float64) {
	count := current.count - s.previous.count
	if count < minEventCount {
		return 0
	}
	mean := (current.sum - s.previous.sum) / time.Duration(count)
	if s.previous, s.lastMean = current, mean; isIdle {
		s.idleMeans = append(s.idleMeans[max(len(s.idleMeans)+1-maxBaselineSamples, 0):], mean)
	}
	if isIdle || len(s.idleMeans) == 0 {
		return 0
	}
	return float64(mean-s.slack) / float64(max(s.computeBaseline(), 1))
}

// computeBaseline returns a lower quartile, because a restore tends to follow a burst of writes. It needs an idle sample.
func (s *signal) computeBaseline() time.Duration {
	return slices.Sorted(slices.Values(s.idleMeans))[len(s.idleMeans)/4]
}
