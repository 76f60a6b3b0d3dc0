package pacing

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// runOnDisk has shardCount sequences of parts written by a disk of capacity bytes per second, for five seconds of virtual
// time. It returns the rate at which parts started, and the longest queue of the disk.
func runOnDisk(t *testing.T, capacity float64, hasWrites bool) (rate float64, maxQueue time.Duration) {
	const shardCount, duration = 4, 5 * time.Second
	synctest.Test(t, func(*testing.T) {
		s, startTime := newSimulation(), time.Now()
		if hasWrites {
			s.run(time.Second, 0, s.observeWrites(math.Inf(1)))
		}
		s.pacer.readClock = func() time.Duration { return s.now + time.Since(startTime) }
		started := make(chan struct{}, shardCount)
		schedule := func() { s.pacer.Schedule(testPartBytes, func() { started <- struct{}{} }) }
		for range shardCount {
			schedule()
		}
		for idleTime := startTime; time.Since(startTime) < duration; schedule() {
			<-started
			queue := max(time.Until(idleTime), 0) + time.Duration(testPartBytes/capacity*float64(time.Second))
			idleTime, maxQueue, rate = time.Now().Add(queue), max(maxQueue, queue), rate+testPartBytes/duration.Seconds()
			time.AfterFunc(queue, func() { s.pacer.Finish(testPartBytes) })
		}
	})
	return rate, maxQueue
}

func TestWindowBoundsTheQueueOfADiskThatIsSlowerThanTheMinimumRate(t *testing.T) {
	rate, maxQueue := runOnDisk(t, testMinRate/2, true)
	require.InEpsilon(t, testMinRate/2, rate, 0.03)
	require.LessOrEqual(t, maxQueue, 3*(windowFactor*baselineLatency+windowSlack))
}

func TestWindowKeepsTheRateOfAFastDiskAndNeedsWrites(t *testing.T) {
	rate, _ := runOnDisk(t, 2*testMinRate, true)
	require.InEpsilon(t, testMinRate, rate, 0.03)
	rate, _ = runOnDisk(t, testMinRate/2, false)
	require.InEpsilon(t, testMinRate, rate, 0.03)
}

func TestWorkContinuesIfNoneFinishes(t *testing.T) {
	rate, _ := runOnDisk(t, 1<<10, true)
	require.GreaterOrEqual(t, rate, testMinRate*overloadRateShare)
	require.Less(t, rate, testMinRate/3.0)
}

func TestWindowEndsWithTheWrites(t *testing.T) {
	s := newSimulation()
	s.run(time.Second, 0, s.observeWrites(math.Inf(1)))
	require.Equal(t, windowFactor*baselineLatency+windowSlack, s.pacer.windowDuration)
	s.run(2*idleTimeout, 0, func(float64) {})
	require.Zero(t, s.pacer.windowDuration)
}

func TestRequestWaitsForTheWindowWithWhatItsRateHasLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxDelay, byteCount = 400 * time.Millisecond, testMinRate / 4
		startTime := time.Now()
		controller := NewController(func() time.Duration { return time.Since(startTime) })
		pacer := controller.AddRequestPacer(testMinRate, Slowdown{}, maxDelay)
		controller.hasChecks.Store(true)
		pacer.windowDuration = baselineLatency
		delays := make(chan time.Duration, 3)
		for range cap(delays) {
			pacer.Schedule(byteCount, func() { delays <- time.Since(startTime) })
		}
		for _, expected := range []time.Duration{0, maxDelay + maxWindowWait, maxDelay + maxWindowWait} {
			require.Equal(t, expected, <-delays)
		}
	})
}
