package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBacklogIsLimitedOnlyWhileItIsAStandingQueue(t *testing.T) {
	const answerCount, slow, prompt = 10_000, time.Second, time.Millisecond
	limiter := backlogLimiter{checkTimeout: DefaultCheckTimeout}
	var now time.Duration
	runIntervals := func(intervalCount int, answerCount int64, latency time.Duration) int64 {
		for range intervalCount {
			limiter.observeAnswers(answerCount, latency)
			now += backlogInterval
			limiter.update(now, minBacklogLimit)
		}
		return limiter.limit.Load()
	}
	require.Zero(t, runIntervals(20, 0, slow), "an election")
	require.Zero(t, runIntervals(standingIntervalCount-1, answerCount, slow), "the backlog after it")
	require.Zero(t, runIntervals(1, answerCount, prompt))

	require.InDelta(t, 5*answerCount, runIntervals(standingIntervalCount, answerCount, slow), 1, "half a second of answers")
	require.EqualValues(t, minBacklogLimit, runIntervals(50, 1, slow))
	require.Zero(t, runIntervals(1, 1, prompt))
}

func TestThrottleSendsOnlyWhatTheClusterAccepts(t *testing.T) {
	var throttle writeThrottle
	for range 10 {
		require.True(t, throttle.startAttempt(0, false))
	}
	throttle.finishAttempt(0, true)
	require.False(t, throttle.startAttempt(0, false), "a refusal frees no slot")
	throttle.finishAttempt(0, false)
	require.True(t, throttle.startAttempt(0, false))
	require.False(t, throttle.startAttempt(0, false))

	require.True(t, throttle.startAttempt(0, true))
	throttle.finishAttempt(0, false)
	require.True(t, throttle.startAttempt(0, false), "a successful retry adds a slot")
	require.False(t, throttle.startAttempt(0, false))
	require.True(t, throttle.startAttempt(throttleDuration, false))
}

func TestSlowAnswersWithoutABacklogRefuseNoBurst(t *testing.T) {
	const slow = DefaultCheckTimeout / 10
	limiter := backlogLimiter{checkTimeout: DefaultCheckTimeout}
	var now time.Duration
	runIntervals := func(intervalCount int, answerCount, outstandingCount int64) int64 {
		for range intervalCount {
			limiter.observeAnswers(answerCount, slow)
			now += backlogInterval
			limiter.update(now, outstandingCount)
		}
		return limiter.limit.Load()
	}
	require.Zero(t, runIntervals(20, 10, 20), "a distant gateway")
	require.True(t, limiter.hasStandingQueue())
	require.Zero(t, runIntervals(standingIntervalCount-1, 10, 100_000), "a burst")
	require.Positive(t, runIntervals(1, 10, 100_000))
	require.Zero(t, runIntervals(1, 0, 0), "the callers have stopped")
}

func TestThrottledAttemptIsNoReplyOfTheGateway(t *testing.T) {
	g := &gateway{client: &Client{}}
	_, err := g.runAttempt(t.Context(), time.Hour, false, func(context.Context, *attempt) error { return errThrottled })
	require.ErrorIs(t, err, errThrottled)
	require.Zero(t, g.lastReplyTime.Load())
}
