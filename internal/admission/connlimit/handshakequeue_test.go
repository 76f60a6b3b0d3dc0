package connlimit

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const handshakeTime = time.Millisecond

// offerHandshakes starts one handshake per interval for 10 s on a node with one slot. Its callers give up after 2 s, which the
// node does not notice. It returns how many finish in time, and how many are computed, between 5 and 10 s.
func offerHandshakes(t *testing.T, interval, inputAge time.Duration) (timelyCount, computedCount int32) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		limiter, startTime := NewLimiter(1, 1), time.Now()
		limiter.MeasureInputAge = func() time.Duration { return inputAge }
		var callers sync.WaitGroup
		var timely, computed atomic.Int32
		for ; time.Since(startTime) < 10*time.Second; time.Sleep(interval) {
			callers.Go(func() {
				var handshake Handshake
				arrivalTime := time.Now()
				handshake.Begin(limiter)
				defer handshake.Finish()
				if handshake.acquireSlot() != nil {
					return
				}
				if time.Sleep(handshakeTime); time.Since(startTime)/(5*time.Second) == 1 {
					if computed.Add(1); time.Since(arrivalTime) < 2*time.Second {
						timely.Add(1)
					}
				}
			})
		}
		callers.Wait()
		time.Sleep(time.Second)
		require.NoError(t, limiter.handshakes.acquire(t.Context()), "every slot has been released")
		timelyCount, computedCount = timely.Load(), computed.Load()
	})
	return timelyCount, computedCount
}

func TestOverloadOfHandshakesServesCallersThatStillWait(t *testing.T) {
	timelyCount, _ := offerHandshakes(t, handshakeTime/2, 0)
	require.InEpsilon(t, int32(5*time.Second/handshakeTime), timelyCount, 0.01)
}

func TestHandshakesLeaveTheProcessorsToConnectionsThatWait(t *testing.T) {
	timelyCount, computedCount := offerHandshakes(t, 2*handshakeTime, standingInputAge)
	require.InEpsilon(t, int32(5*time.Second/handshakeTime/overloadShareDivisor), computedCount, 0.01)
	require.Equal(t, computedCount, timelyCount)

	timelyCount, _ = offerHandshakes(t, 2*handshakeTime, standingInputAge-1)
	require.InEpsilon(t, int32(5*time.Second/handshakeTime/2), timelyCount, 0.01)
}

func TestHandshakesResumeAfterAnOverload(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		var queue handshakeQueue
		measureWait := func(inputAge time.Duration) time.Duration {
			queue.release(handshakeTime, inputAge)
			startTime := time.Now()
			require.NoError(t, queue.acquire(t.Context()))
			return time.Since(startTime)
		}
		require.NoError(t, queue.acquire(t.Context()))
		require.Positive(t, measureWait(standingInputAge))
		for range 3 {
			time.Sleep(overloadRecoveryTime / 2)
			require.Positive(t, measureWait(busyInputAge))
		}
		time.Sleep(overloadRecoveryTime)
		require.Zero(t, measureWait(busyInputAge))
	})
}
