package client

import (
	"sync/atomic"
	"time"
)

// Gateways answer a stream in order. If callers send more than they can answer, the backlog grows until every
// check times out just before its turn. The client refuses the excess instead, which costs the gateways nothing.
const (
	// backlogInterval is the period in which answers are counted.
	backlogInterval = 100 * time.Millisecond
	// An answer is prompt within CheckTimeout/promptDivisor. After standingIntervalCount intervals with answers
	// but no prompt one, the backlog is a standing queue, and not the result of a burst or an election.
	promptDivisor         = 20
	standingIntervalCount = 3
	// A standing queue is limited to what is answered in CheckTimeout/backlogDivisor, or to minBacklogLimit.
	backlogDivisor  = 4
	minBacklogLimit = 2048
	// Fewer unanswered checks than minLongBacklog start no limit and end one: their answers are slow for
	// another reason, such as distance, and their rate says nothing about the gateways' capacity.
	minLongBacklog = minBacklogLimit / 2
)

var errBacklogFull = newError(ReasonOverloaded, "the gateways answer more slowly than checks arrive")

// backlogLimiter bounds the unanswered checks while they form a standing queue.
type backlogLimiter struct {
	checkTimeout time.Duration
	isStanding   atomic.Bool
	// limit is zero unless the standing queue is long.
	limit atomic.Int64

	// These describe the current interval.
	answerCount     atomic.Int64
	hasPromptAnswer atomic.Bool

	// Only update uses the remaining fields.
	intervalStart     time.Duration
	slowIntervalCount int
	// longIntervalCount counts the slow intervals since the backlog was last short.
	longIntervalCount int
	answersPerSecond  float64
}

// observeAnswers records the answers of one message, the newest of which took latency.
func (l *backlogLimiter) observeAnswers(count int64, latency time.Duration) {
	l.answerCount.Add(count)
	if latency < l.checkTimeout/promptDivisor && !l.hasPromptAnswer.Load() {
		l.hasPromptAnswer.Store(true)
	}
}

// update ends the current interval if it is over. An interval without answers shows a failure rather than
// a queue, and does not count.
func (l *backlogLimiter) update(now time.Duration, outstandingCount int64) {
	duration := now - l.intervalStart
	if duration < backlogInterval {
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
	if outstandingCount < minLongBacklog {
		l.longIntervalCount = 0
	}
	var limit int64
	if l.longIntervalCount == standingIntervalCount {
		limit = max(int64(l.answersPerSecond*l.checkTimeout.Seconds()/backlogDivisor), minBacklogLimit)
	}
	l.limit.Store(limit)
	l.isStanding.Store(l.slowIntervalCount == standingIntervalCount)
	l.answerCount.Add(-answerCount)
	l.intervalStart = now
}

func (l *backlogLimiter) hasStandingQueue() bool { return l.isStanding.Load() }

// admitCheck counts a new check as outstanding, or returns the error that refuses it.
func (c *Client) admitCheck() error {
	count := c.outstandingCheckCount.Add(1)
	var err error
	if limit := c.backlog.limit.Load(); limit != 0 && count > limit {
		err = errBacklogFull
	} else if count > int64(c.options.MaxOutstandingChecks) {
		err = newError(ReasonOverloaded, "the client has MaxOutstandingChecks=%d unanswered checks", c.options.MaxOutstandingChecks)
	}
	if err != nil {
		c.outstandingCheckCount.Add(-1)
	}
	return err
}
