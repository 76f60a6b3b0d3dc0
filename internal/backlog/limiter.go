// Package backlog bounds the unanswered requests to a server that answers in order.
//
// If callers send more than such a server can answer, the backlog grows until every request times out just before
// its turn. Refusing the excess before it is sent costs the server nothing. journal/overload.md has the measurements.
package backlog

import (
	"sync/atomic"
	"time"
)

const (
	// interval is the period in which answers are counted.
	interval = 100 * time.Millisecond
	// An answer is prompt within Timeout/promptDivisor. After standingIntervalCount intervals with answers
	// but no prompt one, the backlog is a standing queue, and not the result of a burst or an election.
	promptDivisor         = 20
	standingIntervalCount = 3
	// A standing queue is limited to what is answered in Timeout/limitDivisor, or to MinLimit.
	limitDivisor = 4
	// Fewer unanswered requests than MinLimit/longBacklogDivisor start no limit and end one: their answers are
	// slow for another reason, such as distance, and their rate says nothing about the server's capacity.
	longBacklogDivisor = 2
)

// Limiter bounds the unanswered requests while they form a standing queue. Its exported fields must be set before
// its first use. It is safe for concurrent use, but calls of Update must not overlap.
type Limiter struct {
	// Timeout is the latency at which an answer is useless.
	Timeout time.Duration
	// MinLimit is the number of unanswered requests that is always allowed.
	MinLimit int64

	isStanding atomic.Bool
	// limit is zero unless the standing queue is long.
	limit atomic.Int64

	// These describe the current interval.
	answerCount     atomic.Int64
	hasPromptAnswer atomic.Bool

	// Only Update uses the remaining fields.
	intervalStart     time.Duration
	slowIntervalCount int
	// longIntervalCount counts the slow intervals since the backlog was last short.
	longIntervalCount int
	answersPerSecond  float64
}

// ObserveAnswers records count answers, the newest of which took latency.
func (l *Limiter) ObserveAnswers(count int64, latency time.Duration) {
	l.answerCount.Add(count)
	if latency < l.Timeout/promptDivisor && !l.hasPromptAnswer.Load() {
		l.hasPromptAnswer.Store(true)
	}
}

// Update ends the current interval if it is over. An interval without answers shows a failure rather than
// a queue, and does not count.
func (l *Limiter) Update(now time.Duration, outstandingCount int64) {
	duration := now - l.intervalStart
	if duration < interval {
		return
	}
	answerCount := l.answerCount.Load()
	if l.hasPromptAnswer.Swap(false) {
		l.slowIntervalCount, l.longIntervalCount = 0, 0
	} else if answerCount > 0 {
		l.slowIntervalCount = min(l.slowIntervalCount+1, standingIntervalCount)
		l.longIntervalCount = min(l.longIntervalCount+1, standingIntervalCount)
		l.answersPerSecond += (float64(answerCount)/duration.Seconds() - l.answersPerSecond) / float64(l.longIntervalCount)
	}
	if outstandingCount < l.MinLimit/longBacklogDivisor {
		l.longIntervalCount = 0
	}
	var limit int64
	if l.longIntervalCount == standingIntervalCount {
		limit = max(int64(l.answersPerSecond*l.Timeout.Seconds()/limitDivisor), l.MinLimit)
	}
	l.limit.Store(limit)
	l.isStanding.Store(l.slowIntervalCount == standingIntervalCount)
	l.answerCount.Add(-answerCount)
	l.intervalStart = now
}

// HasAnswers reports whether the current interval has an answer.
func (l *Limiter) HasAnswers() bool { return l.answerCount.Load() > 0 }

// HasStandingQueue reports whether no recent answer was prompt, however few requests are unanswered.
func (l *Limiter) HasStandingQueue() bool { return l.isStanding.Load() }

// Allows reports whether outstandingCount requests may be unanswered.
func (l *Limiter) Allows(outstandingCount int64) bool {
	limit := l.limit.Load()
	return limit == 0 || outstandingCount <= limit
}
