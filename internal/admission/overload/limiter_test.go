package overload

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// newSaturatedLimiter returns a limiter whose running requests have exactly its lowest limit.
func newSaturatedLimiter(t *testing.T) *Limiter {
	limiter := NewLimiter(1)
	require.NoError(t, limiter.Acquire(t.Context(), PriorityNormal, minLimitPerCPU))
	limiter.observeDelay(2 * targetSchedulingDelay)
	return limiter
}

func startRequest(t *testing.T, limiter *Limiter, priority Priority) <-chan error {
	result := make(chan error, 1)
	go func() { result <- limiter.Acquire(t.Context(), priority, 1) }()
	synctest.Wait()
	return result
}

func TestLimitFollowsDemandWithoutSchedulingDelay(t *testing.T) {
	limiter := NewLimiter(1)
	for range 1000 * minLimitPerCPU {
		require.NoError(t, limiter.Acquire(t.Context(), PriorityNormal, 1))
		limiter.observeDelay(targetSchedulingDelay)
	}
}

func TestWaitersRunInArrivalOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newSaturatedLimiter(t)
		first, second := startRequest(t, limiter, PriorityNormal), startRequest(t, limiter, PriorityNormal)
		limiter.Release(1)
		require.NoError(t, <-first)
		synctest.Wait()
		require.Empty(t, second)
		limiter.observeDelay(0)
		require.NoError(t, <-second)
	})
}

func TestOldQueueRefusesOnArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newSaturatedLimiter(t)
		queued := startRequest(t, limiter, PriorityNormal)
		time.Sleep(maxQueueAges[PriorityNormal])
		startTime := time.Now()
		require.ErrorIs(t, limiter.Acquire(t.Context(), PriorityNormal, 1), ErrOverloaded)
		require.Zero(t, time.Since(startTime))

		require.ErrorIs(t, <-queued, ErrOverloaded)
		limiter.Release(minLimitPerCPU)
		require.Zero(t, limiter.runningWeight)
	})
}

func TestUrgentRequestsDisplaceNormalOnesAndAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newSaturatedLimiter(t)
		normal := startRequest(t, limiter, PriorityNormal)
		require.NoError(t, limiter.Acquire(t.Context(), PriorityUrgent, urgentReserveFactor*minLimitPerCPU))
		urgent := startRequest(t, limiter, PriorityUrgent)
		require.Empty(t, urgent)

		limiter.Release(minLimitPerCPU)
		require.NoError(t, <-urgent)
		require.ErrorIs(t, <-normal, ErrOverloaded)
	})
}

func TestOnlyALastingDelayCounts(t *testing.T) {
	var delays delayWindow
	for range 2 {
		require.Zero(t, delays.addSample(0))
		for range sampleCount - 1 {
			require.Zero(t, delays.addSample(time.Second))
		}
	}
	require.Equal(t, time.Second, delays.addSample(time.Minute))
}
