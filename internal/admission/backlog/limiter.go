// Package backlog bounds the unanswered requests to a server that answers in order.
//
// If callers send more than such a server can answer, the backlog grows until every request times out just before
// its turn. Refusing the excess before it is sent costs the server nothing. journal/overload.md has the measurements.
package backlog

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// interval is the period in which answers are counted.
	interval = 100 * time.Millisecond
	// An answer counts as responsive within Timeout/responsiveDivisor. After standingIntervalCount intervals with answers
	// but no prompt one, the backlog is a standing queue, and not the result of a burst or an election.
	responsiveDivisor     = 20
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
	// A latency below MaxSteadyLatency starts no limit until it has grown by the time of a prompt answer. Callers
	// that exceed the server's capacity make it grow, and a slow disk or link does not. Zero exempts no latency.
	MaxSteadyLatency time.Duration

	isStanding atomic.Bool
	// limit is zero unless the standing queue is long.
	limit atomic.Int64

	// These describe the current interval.
	answerCount atomic.Int64
	// minLatencyComplement is math.MaxInt64 minus the lowest latency, so that zero means no answer.
	minLatencyComplement atomic.Int64

	// Only Update uses the remaining fields.
	intervalStart     time.Duration
	slowIntervalCount int
	// longIntervalCount counts the slow intervals since the backlog was last short.
	longIntervalCount int
	answersPerSecond  float64
	// baseLatency is the lowest latency of those intervals. isSteady stays true while MaxSteadyLatency exempts each.
	baseLatency time.Duration
	isSteady    bool
}

// ObserveAnswers records count answers, the newest of which took latency.
func (l *Limiter) ObserveAnswers(count int64, latency time.Duration) {
	for complement := math.MaxInt64 - int64(max(latency, 0)); ; {
		if highest := l.minLatencyComplement.Load(); complement <= highest || l.minLatencyComplement.CompareAndSwap(highest, complement) {
			break
		}
	}
	l.answerCount.Add(count)
}

// Update ends the current interval if it is over. An interval without answers shows a failure rather than
// a queue, and does not count.
func (l *Limiter) Update(now time.Duration, outstandingCount int64) {
	duration := now - l.intervalStart
	if duration < interval {
		return
	}
	answerCount := l.answerCount.Load()
	minLatency := time.Duration(math.MaxInt64 - l.minLatencyComplement.Swap(0))
	if minLatency < l.Timeout/responsiveDivisor {
		l.slowIntervalCount, l.longIntervalCount = 0, 0
	} else if answerCount > 0 {
		l.trackLatency(minLatency)
		l.slowIntervalCount = min(l.slowIntervalCount+1, standingIntervalCount)
		l.longIntervalCount = min(l.longIntervalCount+1, standingIntervalCount)
		l.answersPerSecond += (float64(answerCount)/duration.Seconds() - l.answersPerSecond) / float64(l.longIntervalCount)
	}
	if outstandingCount < l.MinLimit/longBacklogDivisor {
		l.longIntervalCount = 0
	}
	var limit int64
	if l.longIntervalCount == standingIntervalCount && !l.isSteady {
		limit = max(int64(l.answersPerSecond*l.Timeout.Seconds()/limitDivisor), l.MinLimit)
	}
	l.limit.Store(limit)
	l.isStanding.Store(l.slowIntervalCount == standingIntervalCount)
	l.answerCount.Add(-answerCount)
	l.intervalStart = now
}

// trackLatency takes the lowest latency of a slow interval. A limit makes the latency of a queue steady too, so only
// a prompt answer or a short backlog restores isSteady.
func (l *Limiter) trackLatency(minLatency time.Duration) {
	if l.longIntervalCount == 0 {
		l.baseLatency, l.isSteady = minLatency, true
	}
	l.baseLatency = min(l.baseLatency, minLatency)
	l.isSteady = l.isSteady && minLatency < l.MaxSteadyLatency && minLatency-l.baseLatency < l.Timeout/responsiveDivisor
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
