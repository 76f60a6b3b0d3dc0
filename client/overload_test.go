package client

import (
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
			limiter.update(now)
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
