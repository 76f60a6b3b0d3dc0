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
	require.NoError(t, limiter.Acquire(t.Context(), minLimitPerCPU))
	limiter.observeDelay(2 * targetSchedulingDelay)
	return limiter
}

func startRequest(t *testing.T, limiter *Limiter) <-chan error {
	result := make(chan error, 1)
	go func() { result <- limiter.Acquire(t.Context(), 1) }()
	synctest.Wait()
	return result
}

func TestLimitFollowsDemandWithoutSchedulingDelay(t *testing.T) {
	limiter := NewLimiter(1)
	for range 1000 * minLimitPerCPU {
		require.NoError(t, limiter.Acquire(t.Context(), 1))
		limiter.observeDelay(targetSchedulingDelay)
	}
}

func TestWaitersRunInArrivalOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newSaturatedLimiter(t)
		first, second := startRequest(t, limiter), startRequest(t, limiter)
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
		queued := startRequest(t, limiter)
		time.Sleep(maxQueueAge)
		startTime := time.Now()
		require.ErrorIs(t, limiter.Acquire(t.Context(), 1), ErrOverloaded)
		require.Zero(t, time.Since(startTime))

		require.ErrorIs(t, <-queued, ErrOverloaded)
		limiter.Release(minLimitPerCPU)
		require.Zero(t, limiter.runningWeight)
	})
}
