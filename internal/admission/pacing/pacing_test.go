package pacing

import (
	"context"
	"math"
	"runtime/metrics"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	testMinRate     = 10 << 20
	testPartBytes   = 64 << 10
	baselineLatency = 6 * time.Millisecond
)

// simulation is a controller with one pacer on a virtual clock.
type simulation struct {
	now                             time.Duration
	controller                      *Controller
	pacer                           *Pacer
	scheduler                       totals
	wereChecksDelayed, isOverloaded bool
}

func newSimulation() *simulation {
	s := &simulation{}
	s.controller = NewController(func() time.Duration { return s.now })
	s.pacer = s.controller.AddPacer(testMinRate, Slowdown{Writes: 1.5, Scheduler: 1.5})
	return s
}

// run offers background work of up to offeredRate, and returns the bytes per second that started. observe reports
// the latencies of each interval, given that interval's rate.
func (s *simulation) run(duration time.Duration, offeredRate float64, observe func(rate float64)) float64 {
	total := 0.0
	for range duration / sampleInterval {
		end, rate := s.now+sampleInterval, 0.0
		for ; s.now < end && rate < offeredRate; rate += testPartBytes / sampleInterval.Seconds() {
			s.now += max(s.pacer.reserve(testPartBytes, math.MaxInt64), 0)
			s.now += time.Duration(testPartBytes / offeredRate * float64(time.Second))
		}
		s.now, total = max(s.now, end), total+rate*sampleInterval.Seconds()
		observe(rate)
		s.controller.adjustRates(s.scheduler, s.wereChecksDelayed, s.isOverloaded)
	}
	return total / duration.Seconds()
}

// observeWrites models a resource that is saturated at capacity bytes per second of background work.
func (s *simulation) observeWrites(capacity float64) func(float64) {
	return func(rate float64) {
		for range minEventCount {
			s.controller.RecordWrite(time.Duration(float64(baselineLatency) / max(1-rate/capacity, 0.01)))
		}
	}
}

func TestRateSettlesWhereWritesReachTheToleratedSlowdown(t *testing.T) {
	for _, capacity := range []float64{100 << 20, 1 << 30} {
		s := newSimulation()
		s.run(10*time.Second, 0, s.observeWrites(capacity))
		s.run(10*time.Second, math.Inf(1), s.observeWrites(capacity))
		// The model's slowdown is 1.5 at a third of the capacity.
		require.InEpsilon(t, capacity/3, s.run(10*time.Second, math.Inf(1), s.observeWrites(capacity)), 0.15)

		s.run(2*idleTimeout, 0, s.observeWrites(capacity))
		require.EqualValues(t, testMinRate, s.pacer.GetRate())
	}
}

func TestWorkKeepsItsMinimumRateWhateverTheLatency(t *testing.T) {
	s := newSimulation()
	s.run(10*time.Second, 0, s.observeWrites(1))
	require.InEpsilon(t, testMinRate, s.run(2*time.Minute, math.Inf(1), s.observeWrites(1)), 0.05)
}

func TestMinimumRateYieldsToAnOverloadAndReturns(t *testing.T) {
	s := newSimulation()
	s.run(10*time.Second, 0, s.observeWrites(1))
	s.isOverloaded = true
	s.run(time.Second, math.Inf(1), s.observeWrites(1))
	require.InEpsilon(t, testMinRate*overloadRateShare, s.run(time.Minute, math.Inf(1), s.observeWrites(1)), 0.3)
	require.EqualValues(t, testMinRate*overloadRateShare, s.pacer.GetRate())

	s.isOverloaded = false
	s.run(5*time.Second, math.Inf(1), s.observeWrites(1))
	require.EqualValues(t, testMinRate, s.pacer.GetRate())
}

func TestRateResumesOneStepBelowTheStartOfAnOverload(t *testing.T) {
	s, ignoreLatencies := newSimulation(), func(float64) {}
	s.run(2*time.Second, math.Inf(1), ignoreLatencies)
	initialRate := s.pacer.GetRate()
	s.isOverloaded = true
	s.run(time.Second, math.Inf(1), ignoreLatencies)
	require.Less(t, s.pacer.GetRate(), float64(testMinRate))
	s.isOverloaded = false
	s.run(sampleInterval, math.Inf(1), ignoreLatencies)
	require.InEpsilon(t, initialRate*rateDecrease, s.pacer.GetRate(), 1e-9)
}

func TestEachLatencyHasItsOwnTolerance(t *testing.T) {
	s := newSimulation()
	s.pacer.toleratedSlowdown = Slowdown{Writes: 4, Scheduler: 1.5}
	observeSlowdown := func(writeFactor, schedulerFactor int) func(float64) {
		return func(float64) {
			for range minEventCount {
				s.controller.RecordWrite(time.Duration(writeFactor) * baselineLatency)
				s.scheduler = totals{s.scheduler.count + 1, s.scheduler.sum + time.Duration(schedulerFactor)*time.Millisecond}
			}
		}
	}
	s.run(time.Second, 0, observeSlowdown(1, 1))
	s.run(time.Second, math.Inf(1), observeSlowdown(3, 1))
	require.Greater(t, s.pacer.GetRate(), 2.0*testMinRate)
	s.run(time.Second, math.Inf(1), observeSlowdown(1, 3))
	require.EqualValues(t, testMinRate, s.pacer.GetRate())
}

func TestQueueStaysBoundedOnAStoreSlowerThanTheMinimumRate(t *testing.T) {
	const capacity, backlogBytes = testMinRate / 2, testMinRate / 2
	s, queuedBytes := newSimulation(), 0.0
	rate := s.run(2*time.Minute, math.Inf(1), func(rate float64) {
		queuedBytes = max(queuedBytes+(rate-capacity)*sampleInterval.Seconds(), 0)
		s.isOverloaded = queuedBytes >= backlogBytes
		require.Less(t, queuedBytes, 2.0*backlogBytes)
	})
	require.InEpsilon(t, capacity, rate, 0.15)
}

func TestSchedulerLatencySlowsWorkWithoutWrites(t *testing.T) {
	s := newSimulation()
	observeScheduler := func(latency time.Duration) func(float64) {
		return func(float64) { s.scheduler = totals{s.scheduler.count + 100, s.scheduler.sum + 100*latency} }
	}
	s.run(time.Second, 0, observeScheduler(10*time.Microsecond))
	s.run(3*time.Second, math.Inf(1), observeScheduler(schedulerSlack))
	require.Greater(t, s.pacer.GetRate(), 10.0*testMinRate)
	s.run(time.Second, math.Inf(1), observeScheduler(time.Millisecond))
	require.EqualValues(t, testMinRate, s.pacer.GetRate())
}

func TestBurstBeforeTheWorkDoesNotRaiseTheBaseline(t *testing.T) {
	s := newSimulation()
	observeSlowWrites := func(float64) { s.observeWrites(10)(9) }
	s.run(5*time.Second, 0, s.observeWrites(1))
	s.run(10*time.Second, 0, observeSlowWrites)
	s.run(time.Second, math.Inf(1), observeSlowWrites)
	require.EqualValues(t, testMinRate, s.pacer.GetRate())
}

func TestRateStaysNearTheOfferedWork(t *testing.T) {
	s := newSimulation()
	s.run(time.Minute, 5*testMinRate, func(float64) {})
	require.InEpsilon(t, 5*testMinRate, s.pacer.GetRate(), 0.15)
}

func TestMaxDelayBoundsAWaitAndReservesNothing(t *testing.T) {
	s := newSimulation()
	require.NoError(t, s.pacer.Wait(t.Context(), 100*testMinRate, 0))
	for range 3 {
		require.Equal(t, time.Second, s.pacer.reserve(testMinRate, time.Second))
	}
	require.Equal(t, 100*time.Second, s.pacer.reserve(1, math.MaxInt64))

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, s.pacer.Wait(ctx, 1, time.Hour), context.Canceled)
}

func TestSumLatenciesAcceptsInfiniteBounds(t *testing.T) {
	histogram := &metrics.Float64Histogram{Counts: []uint64{1, 2, 3}, Buckets: []float64{math.Inf(-1), 0.5, 2, math.Inf(1)}}
	require.Equal(t, totals{count: 6, sum: 7 * time.Second}, sumLatencies(histogram))
}

func TestDelayedChecksSlowWorkWhateverTheMeanLatencies(t *testing.T) {
	s := newSimulation()
	rate := s.run(20*time.Second, math.Inf(1), func(rate float64) { s.wereChecksDelayed = rate > 3*testMinRate })
	require.InEpsilon(t, 2.7*testMinRate, rate, 0.15)
}

func TestProbeReportsALateWakeupOnce(t *testing.T) {
	var now atomic.Int64
	probe := newWakeupProbe(func() time.Duration { return time.Duration(now.Load()) })
	defer probe.timer.Close()
	advanceClock := func(duration time.Duration) {
		expected := now.Add(int64(duration)) + int64(probeInterval)
		require.Eventually(t, func() bool { return probe.dueTime.Load() == expected }, time.Minute, time.Millisecond)
	}
	require.False(t, probe.takeSample(true))
	advanceClock(probeInterval + maxWakeupDelay)
	require.False(t, probe.takeSample(true))
	advanceClock(probeInterval + 2*maxWakeupDelay)
	require.True(t, probe.takeSample(true))
	require.False(t, probe.takeSample(false))
	require.Zero(t, probe.dueTime.Load())
}

func TestThrottledWorkKeepsItsMinimumRateUntilItIsReleased(t *testing.T) {
	s := newSimulation()
	for _, isThrottled := range []bool{false, true, false} {
		s.pacer.SetThrottled(isThrottled)
		s.run(2*time.Second, math.Inf(1), func(float64) {})
		require.Equal(t, isThrottled, s.pacer.GetRate() == testMinRate)
	}
}

func TestRequestPacerDelaysOnlyBesideChecksAndWithinItsBound(t *testing.T) {
	controller := newSimulation().controller
	pacer := controller.AddRequestPacer(testMinRate, Slowdown{}, 1500*time.Millisecond)
	for range 3 {
		require.Zero(t, pacer.reserveDelay(testMinRate))
	}
	controller.hasChecks.Store(true)
	for _, expected := range []time.Duration{0, time.Second, 1500 * time.Millisecond, 1500 * time.Millisecond} {
		require.Equal(t, expected, pacer.reserveDelay(testMinRate))
	}
}
