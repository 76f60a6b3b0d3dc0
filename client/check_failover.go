package client

import (
	"fmt"
	"sync"
	"time"

	"github.com/tessaly/registry/internal/base/wakeup"
)

const (
	// scanInterval is the resolution of check timeouts, late hedges and retry delays.
	scanInterval = 10 * time.Millisecond
	// maxBackoffExponent bounds the doubling of hedge and retry delays with each resend.
	maxBackoffExponent = 4
)

// retryQueue holds checks that wait before their next attempt because no untried gateway is healthy.
type retryQueue struct {
	mutex    sync.Mutex
	entries  []retryEntry
	isClosed bool
}

type retryEntry struct {
	check        pendingCheck
	failedStream *checkStream
	retryTime    time.Duration
}

// add reports false if the queue has been closed.
func (q *retryQueue) add(entry retryEntry) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.isClosed {
		q.entries = append(q.entries, entry)
	}
	return !q.isClosed
}

func (q *retryQueue) takeDue(now time.Duration) []retryEntry {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	var due, waiting []retryEntry
	for _, entry := range q.entries {
		if entry.retryTime <= now {
			due = append(due, entry)
		} else {
			waiting = append(waiting, entry)
		}
	}
	q.entries = waiting
	return due
}

func (q *retryQueue) closeAndTakeAll() []retryEntry {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	entries := q.entries
	q.entries, q.isClosed = nil, true
	return entries
}

// retryCheck takes ownership of a check that failedStream will not answer. The check goes at once to
// a healthy gateway that it has not tried, and otherwise to the retry queue.
func (c *Client) retryCheck(check *pendingCheck, failedStream *checkStream, now time.Duration) {
	if check.isSuperseded || check.isObsolete() {
		return
	}
	if c.lifetime.Err() != nil {
		c.failCheck(check, newClosedError())
		return
	}
	if check.isProbe {
		c.failCheck(check, failedStream.newTimeoutError())
		return
	}
	check.triedGateways |= failedStream.gateway.bit
	next := c.selectNextGateway(check, failedStream.gateway)
	if now < check.deadline && check.triedGateways&next.bit == 0 && next.loadHealth() < degraded {
		c.resendCheck(check, next, now)
		return
	}
	retryTime := min(now+scanInterval<<check.resendCount, check.deadline)
	if !c.retries.add(retryEntry{check: *check, failedStream: failedStream, retryTime: retryTime}) {
		c.failCheck(check, newClosedError())
	}
}

// selectNextGateway prefers a gateway that the check has not tried, in a zone that it has not tried, then any but the previous one.
func (c *Client) selectNextGateway(check *pendingCheck, previous *gateway) *gateway {
	return c.routing.Load().selectGateway(func(g *gateway) int {
		switch {
		case g == previous:
			return 2 * rankPenalty
		case check.triedGateways&g.bit != 0:
			return rankPenalty + g.computeRank()
		default:
			return g.computeRetryRank(check.triedGateways)
		}
	})
}

func (c *Client) resendCheck(check *pendingCheck, g *gateway, now time.Duration) {
	check.resendCount = min(check.resendCount+1, maxBackoffExponent)
	g.checkStreams.current.Load().enqueue(check, now)
}

// runScanner applies timeouts, hedges and delayed retries until the client closes. One periodic scan
// replaces a timer per check.
func (c *Client) runScanner() {
	wasPostponed := false
	for previousTime := c.readElapsed(); wakeup.Sleep(c.lifetime, scanInterval); previousTime = c.readElapsed() {
		now := c.readElapsed()
		// After a stall of this process, answers may be unread in the sockets and every gateway looks
		// silent. One more interval lets the receivers run first.
		if wasPostponed = !wasPostponed && now-previousTime > 2*scanInterval; wasPostponed {
			continue
		}
		c.backlog.Update(now, c.outstandingCheckCount.Load())
		c.hedgeBudget.decayAnswerCount(now)
		current := c.routing.Load()
		if c.isHedgeDelayAdaptive {
			c.updateHedgeDelays(current.gateways)
			c.openStandby(current, now)
			c.refreshStandbyLatency(current, now)
		}
		for _, g := range current.gateways {
			for _, stream := range g.checkStreams.streams {
				c.scanStream(stream, now)
			}
		}
		for _, entry := range c.retries.takeDue(now) {
			switch check := &entry.check; {
			case check.isObsolete():
			case now >= check.deadline:
				c.failCheck(check, entry.failedStream.newTimeoutError())
			default:
				c.resendCheck(check, c.selectNextGateway(check, entry.failedStream.gateway), now)
			}
		}
	}
	for _, entry := range c.retries.closeAndTakeAll() {
		c.failCheck(&entry.check, newClosedError())
	}
}

func (c *Client) scanStream(stream *checkStream, now time.Duration) {
	overdue := stream.takeOverdueChecks(now)
	for index := range overdue.expired {
		c.failCheck(&overdue.expired[index], stream.newTimeoutError())
	}
	if overdue.isStalled {
		stream.gateway.markUnhealthy(degraded)
	}
	for index := range overdue.hedges {
		check := &overdue.hedges[index]
		c.resendCheck(check, c.selectNextGateway(check, stream.gateway), now)
	}
}

func (s *checkStream) newTimeoutError() *Error {
	message := fmt.Sprintf("no answer within timeout=%s, last gateway=%s", s.client.options.CheckTimeout, s.gateway.endpoint.Address)
	if lastError := s.lastError.Load(); lastError != nil {
		message += ", whose last failure was: " + lastError.Message
	}
	return &Error{Reason: ReasonUnavailable, Message: message}
}
