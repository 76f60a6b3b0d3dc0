package batchlimit

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	testTargetLatency = time.Second
	replyDelay        = 100 * time.Millisecond
	testMaxWait       = 3 * time.Second
)

// serialServer runs one batch at a time, in order, and answers after a further fixed delay.
type serialServer struct {
	mutex    sync.Mutex
	idleTime time.Time
}

func (s *serialServer) runBatch(duration time.Duration) {
	s.mutex.Lock()
	s.idleTime = time.Now().Add(max(time.Until(s.idleTime), 0) + duration)
	wait := time.Until(s.idleTime) + replyDelay
	s.mutex.Unlock()
	time.Sleep(wait)
}

func TestOverloadKeepsTheThroughputAndTheLatencyAtAnyCostOfAnOperation(t *testing.T) {
	checkOverload(t, false, 10*time.Second)
}

// The server refuses nothing, so the limiter must first wait for the batches of the burst.
func TestLatencyReturnsToTheTargetAfterABurst(t *testing.T) {
	checkOverload(t, true, 20*time.Second)
}

// checkOverload measures for 20 s after settleTime. Unless isBurst is set, most callers start after the first result.
func checkOverload(t *testing.T, isBurst bool, settleTime time.Duration) {
	const callerCount = 200
	duration := settleTime + 20*time.Second
	for _, test := range []struct {
		cost        int
		serviceTime time.Duration
	}{{10_000, 25 * time.Millisecond}, {10_000, 250 * time.Millisecond}, {5000, 500 * time.Millisecond}, {500, 25 * time.Millisecond}} {
		synctest.Test(t, func(t *testing.T) {
			limiter, startTime := &Limiter{TargetLatency: testTargetLatency}, time.Now()
			var server serialServer
			var callers sync.WaitGroup
			var mutex sync.Mutex
			var maxLatency time.Duration
			committedCount, refusedCount := 0, 0
			for index := range callerCount {
				if index == 1 {
					// The first batch reaches the server before the other callers start.
					synctest.Wait()
				} else if index == minRunningCount && !isBurst {
					// Before the first result, only a shard's refusal bounds the queue, and this server has none.
					time.Sleep(test.serviceTime + replyDelay + time.Millisecond)
				}
				callers.Go(func() {
					for time.Since(startTime) < duration {
						share, err := limiter.Acquire(t.Context(), "", test.cost, testMaxWait)
						admissionTime := time.Now()
						if err == nil {
							server.runBatch(test.serviceTime)
							share.RecordLatency()
							share.Release()
						}
						mutex.Lock()
						if elapsed := time.Since(startTime); err != nil {
							refusedCount++
						} else if elapsed >= settleTime && elapsed < duration {
							committedCount, maxLatency = committedCount+1, max(maxLatency, time.Since(admissionTime))
						}
						mutex.Unlock()
					}
				})
			}
			callers.Wait()
			assert.GreaterOrEqual(t, committedCount, int((duration-settleTime)/test.serviceTime)-1, "%+v", test)
			assert.LessOrEqual(t, maxLatency, 3*testTargetLatency/2, "%+v", test)
			assert.Positive(t, refusedCount, "%+v", test)
			assert.Empty(t, limiter.owners)
		})
	}
}

func TestLatencyThatDoesNotDependOnTheLoadRefusesNoBurst(t *testing.T) {
	const batchCount, cost, maxWait = 16, 5000, testTargetLatency
	synctest.Test(t, func(t *testing.T) {
		limiter := &Limiter{TargetLatency: testTargetLatency}
		var callers sync.WaitGroup
		for range batchCount {
			callers.Go(func() {
				share, err := limiter.Acquire(t.Context(), "", cost, maxWait)
				assert.NoError(t, err)
				time.Sleep(5 * testTargetLatency / 4)
				share.RecordLatency()
				share.Release()
			})
		}
		callers.Wait()
	})
}

// fillLimiter returns the running shares of an owner.
func fillLimiter(t *testing.T, limiter *Limiter) (shares []*Share) {
	for range minRunningCount {
		share, err := limiter.Acquire(t.Context(), "bulk", minLimit, testMaxWait)
		require.NoError(t, err)
		shares = append(shares, share)
	}
	limiter.isBurst = false
	return shares
}

func TestOwnerWithTheLeastInProgressIsAdmittedFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, admitted := &Limiter{TargetLatency: testTargetLatency}, make(chan string, 2)
		running := fillLimiter(t, limiter)
		exempt, err := limiter.Acquire(t.Context(), "other", MinCost, 0)
		require.NoError(t, err)
		defer exempt.Release()
		for _, name := range []string{"bulk", "other"} {
			go func() {
				share, err := limiter.Acquire(t.Context(), name, minLimit, testMaxWait)
				assert.NoError(t, err)
				admitted <- name
				share.Release()
			}()
			time.Sleep(time.Millisecond)
		}
		// Both owners keep one batch in progress.
		running[0].CorrectCost(2 * MinCost)
		running[1].Release()
		require.Equal(t, "other", <-admitted)
		require.Equal(t, "bulk", <-admitted)
	})
}

func TestOwnerWithNothingInProgressPassesAFullLimiter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := &Limiter{TargetLatency: testTargetLatency}
		fillLimiter(t, limiter)
		for index := range maxExemptOwnerCount - 1 {
			_, err := limiter.Acquire(t.Context(), fmt.Sprint(index), minLimit, 0)
			require.NoError(t, err)
		}
		_, err := limiter.Acquire(t.Context(), "late", maxExemptCost+1, 0)
		require.ErrorIs(t, err, ErrOverloaded)
		_, err = limiter.Acquire(t.Context(), "late", maxExemptCost, 0)
		require.NoError(t, err)
		_, err = limiter.Acquire(t.Context(), "late", MinCost, 0)
		require.ErrorIs(t, err, ErrOverloaded)
	})
}

func TestBatchThatIsFarFromItsTurnIsRefusedEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const waiterCount = 5
		limiter, startTime, waits := &Limiter{TargetLatency: testTargetLatency}, time.Now(), make(chan time.Duration)
		fillLimiter(t, limiter)
		for range waiterCount {
			go func() {
				_, err := limiter.Acquire(t.Context(), "bulk", minLimit, testMaxWait)
				assert.ErrorIs(t, err, ErrOverloaded)
				waits <- time.Since(startTime)
			}()
			synctest.Wait()
		}
		for _, expected := range []time.Duration{reviewInterval, reviewInterval, reviewInterval, 2 * reviewInterval, testMaxWait} {
			require.Equal(t, expected, <-waits)
		}
	})
}

func TestBatchesOfAStoppedShardExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, startTime := &Limiter{TargetLatency: testTargetLatency}, time.Now()
		stopped := fillLimiter(t, limiter)
		small, err := limiter.Acquire(t.Context(), "bulk", MinCost-1, 0)
		require.NoError(t, err)
		small.Release()
		cancelled, cancel := context.WithCancel(t.Context())
		cancel()
		_, err = limiter.Acquire(cancelled, "bulk", MinCost, time.Hour)
		require.ErrorIs(t, err, ErrOverloaded)

		share, err := limiter.Acquire(t.Context(), "bulk", minLimit, time.Hour)
		require.NoError(t, err)
		require.Equal(t, expiryFactor*testTargetLatency, time.Since(startTime))
		for _, released := range append(stopped, share) {
			released.Release()
		}
		require.Zero(t, limiter.runningCost)
	})
}

func TestOvertakenFirstBatchDoesNotRaiseTheTarget(t *testing.T) {
	for overtakingLatency, expectedTarget := range map[time.Duration]time.Duration{
		replyDelay: testTargetLatency, testTargetLatency: baseLatencyFactor * testTargetLatency,
	} {
		synctest.Test(t, func(t *testing.T) {
			limiter := &Limiter{TargetLatency: testTargetLatency}
			running := fillLimiter(t, limiter)
			time.Sleep(overtakingLatency)
			running[1].RecordLatency()
			running[1].Release()
			time.Sleep(testTargetLatency)
			running[0].RecordLatency()
			running[0].Release()
			assert.Equal(t, expectedTarget, limiter.computeTargetLatency(), "overtaking_latency=%s", overtakingLatency)
		})
	}
}
