package backlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	timeout  = 2 * time.Second
	minLimit = 2048
)

func TestBacklogIsLimitedOnlyWhileItIsAStandingQueue(t *testing.T) {
	const answerCount, slow, prompt = 10_000, time.Second, time.Millisecond
	limiter := Limiter{Timeout: timeout, MinLimit: minLimit}
	var now time.Duration
	runIntervals := func(intervalCount int, answerCount int64, latency time.Duration) int64 {
		for range intervalCount {
			limiter.ObserveAnswers(answerCount, latency)
			now += interval
			limiter.Update(now, minLimit)
		}
		return limiter.limit.Load()
	}
	require.Zero(t, runIntervals(20, 0, slow), "an election")
	require.Zero(t, runIntervals(standingIntervalCount-1, answerCount, slow), "the backlog after it")
	require.Zero(t, runIntervals(1, answerCount, prompt))

	require.InDelta(t, 5*answerCount, runIntervals(standingIntervalCount, answerCount, slow), 1, "half a second of answers")
	require.EqualValues(t, minLimit, runIntervals(50, 1, slow))
	require.Zero(t, runIntervals(1, 1, prompt))
}

func TestSlowAnswersWithoutABacklogRefuseNoBurst(t *testing.T) {
	const slow = timeout / 10
	limiter := Limiter{Timeout: timeout, MinLimit: minLimit}
	var now time.Duration
	runIntervals := func(intervalCount int, answerCount, outstandingCount int64) int64 {
		for range intervalCount {
			limiter.ObserveAnswers(answerCount, slow)
			now += interval
			limiter.Update(now, outstandingCount)
		}
		return limiter.limit.Load()
	}
	require.Zero(t, runIntervals(20, 10, 20), "a distant gateway")
	require.True(t, limiter.HasStandingQueue())
	require.Zero(t, runIntervals(standingIntervalCount-1, 10, 100_000), "a burst")
	require.Positive(t, runIntervals(1, 10, 100_000))
	require.Zero(t, runIntervals(1, 0, 0), "the callers have stopped")
}
