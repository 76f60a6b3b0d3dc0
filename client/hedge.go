package client

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tessaly/registry/internal/base/wakeup"
)

// A check is hedged, that is, also sent to another gateway, once it has taken several times as long as the gateways usually do.
// A budget bounds the hedges before slowAnswerFactor times Options.HedgeDelay. journal/failover.md has the measurements.

const (
	// The hedge delay is latencyFactor times the usual latency, and at least minHedgeDelay.
	latencyFactor = 4
	minHedgeDelay = 5 * time.Millisecond
	// slowAnswerFactor multiplies Options.HedgeDelay for a check whose stream still delivers other
	// answers. Such a gateway is usually busy, and hedging without a budget would add to the load.
	slowAnswerFactor = 5
	// hedgeTimerResolution is the shortest wait of a stream's hedge timer.
	hedgeTimerResolution = time.Millisecond
	// minOpenGatewayCount gateways have an open stream, so that a hedge waits for no handshake.
	minOpenGatewayCount  = 2
	standbyProbeInterval = time.Second
	// The replacement of a failed gateway's stream waits for a random part of maxStandbyDelay. Every client of a zone loses
	// its stream at the same instant, and their handshakes would delay the callers that have no other connection.
	maxStandbyDelay = 10 * time.Second
)

// latencyEstimate follows the lower part of a latency distribution: a few answers that wait for an election hardly raise it.
// Concurrent samples may be lost.
type latencyEstimate struct{ nanoseconds atomic.Int64 }

// load returns zero before the first sample.
func (e *latencyEstimate) load() time.Duration { return time.Duration(e.nanoseconds.Load()) }

func (e *latencyEstimate) observe(sample time.Duration) {
	switch current := e.load(); {
	case current == 0:
	case sample < current:
		sample = current - (current-sample)/4
	default:
		sample = current + min(sample-current, current)/8
	}
	e.nanoseconds.Store(int64(max(sample, time.Microsecond)))
}

func (e *latencyEstimate) lowerTo(sample time.Duration) {
	e.nanoseconds.Store(int64(min(e.load(), max(sample, time.Microsecond))))
}

// loadHedgeDelay returns the time within which an answer of the gateway counts as prompt.
func (g *gateway) loadHedgeDelay() time.Duration { return time.Duration(g.hedgeDelay.Load()) }

// updateHedgeDelays derives the delays from the fastest usable gateway, so a slow gateway cannot raise its own. A gateway of
// another zone is compared only with others that are not in the caller's.
func (c *Client) updateHedgeDelays(gateways []*gateway) {
	localDelay, remoteDelay := c.options.HedgeDelay, c.options.HedgeDelay
	for _, g := range gateways {
		if latency := g.checkLatency.load(); latency > 0 && g.loadHealth() < degraded {
			delay := max(latencyFactor*latency, minHedgeDelay)
			if localDelay = min(localDelay, delay); !g.isLocal {
				remoteDelay = min(remoteDelay, delay)
			}
		}
	}
	for _, g := range gateways {
		if g.isLocal {
			g.hedgeDelay.Store(int64(localDelay))
		} else {
			g.hedgeDelay.Store(int64(remoteDelay))
		}
	}
}

// openStandby probes the best unused gateway while checks use only one. That opens its stream and measures its latency.
func (c *Client) openStandby(current *routing, now time.Duration) {
	isOpen := func(g *gateway) bool { return g.isStandby || g.checkLatency.load() > 0 }
	openCount, hasChecks, isReplacement := 0, false, false
	for _, g := range current.gateways {
		if hasChecks = hasChecks || g.hasChecks.Load(); isOpen(g) && g.loadHealth() == healthy {
			openCount++
		} else if isOpen(g) {
			isReplacement = true
		}
	}
	if !hasChecks || openCount >= minOpenGatewayCount {
		c.standbyOpenTime = 0
		return
	}
	if c.standbyOpenTime == 0 && isReplacement {
		c.standbyOpenTime = now + rand.N(maxStandbyDelay)
	}
	if now < c.standbyOpenTime {
		return
	}
	standby := current.selectGateway(func(g *gateway) int {
		if isOpen(g) {
			return rankPenalty
		}
		return g.computeRank()
	})
	if !isOpen(standby) {
		standby.isStandby = true
		wakeup.Signal(standby.probeSignal)
	}
}

// refreshStandbyLatency probes an unused gateway again while a used one is slow enough to be compared with it. One slow sample
// would otherwise keep the checks on the slower gateway for good.
func (c *Client) refreshStandbyLatency(current *routing, now time.Duration) {
	for _, used := range current.preferredGateways {
		if now-used.standbyProbeTime < standbyProbeInterval || used.checkLatency.load() < minHedgeDelay || !used.hasNewChecks.Swap(false) {
			continue
		}
		used.standbyProbeTime = now
		isStandby := func(g *gateway) bool {
			return g.checkLatency.load() > 0 && !slices.Contains(current.preferredGateways, g)
		}
		standby := current.selectGateway(func(g *gateway) int {
			if !isStandby(g) {
				return rankPenalty
			}
			return g.computeRank()
		})
		if isStandby(standby) {
			wakeup.Signal(standby.probeSignal)
		}
	}
}

// startHedgeTimer requires s.mutex. The timer is left running when its check is answered, which is cheaper than moving it.
func (s *checkStream) startHedgeTimer(now, delay time.Duration) {
	if s.hedgeTime == 0 && delay < s.client.options.HedgeDelay && s.client.hasFailover() {
		delay = max(delay, hedgeTimerResolution)
		s.hedgeTime = now + delay
		s.hedgeTimer.Reset(delay)
	}
}

func (s *checkStream) handleHedgeTimer() {
	now := s.client.readElapsed()
	s.mutex.Lock()
	// After a stall of this process, answers may be unread in the socket. The receiver gets one chance to run first.
	s.isHedgePostponed = !s.isHedgePostponed && now-s.hedgeTime > 2*hedgeTimerResolution
	s.hedgeTime = 0
	isPostponed := s.isHedgePostponed
	if isPostponed {
		s.startHedgeTimer(now, 0)
	}
	s.mutex.Unlock()
	if !isPostponed {
		s.client.scanStream(s, now)
	}
}

// overdueChecks is the result of one scan of a stream.
type overdueChecks struct {
	// hedges are copies. The originals stay, and the first answer wins.
	expired, hedges []pendingCheck
	// isStalled means that a check is late, and that the stream has had no prompt answer meanwhile.
	isStalled bool
}

// takeOverdueChecks removes the checks that are past their deadline or complete, and copies those that are due for another gateway.
func (s *checkStream) takeOverdueChecks(now time.Duration) (overdue overdueChecks) {
	c, earlyDelay := s.client, s.gateway.loadHedgeDelay()
	// If no gateway answers promptly, a second copy only lengthens another queue.
	canHedgeEarly := c.hasFailover() && !c.backlog.HasStandingQueue()
	canHedgeLate, lateDelay := c.hasFailover(), c.options.HedgeDelay
	// A later hedge would leave the other gateway no time to answer.
	slowDelay := max(min(slowAnswerFactor*lateDelay, c.options.CheckTimeout/2), lateDelay)
	outstandingCount := c.outstandingCheckCount.Load()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now-s.lastReceiveTime < lateDelay {
		canHedgeLate, lateDelay = canHedgeEarly, slowDelay
	}
	nextDelay := c.options.HedgeDelay
	for _, batch := range s.batches {
		age := now - batch.createTime
		if age < earlyDelay {
			if nextDelay = min(nextDelay, earlyDelay-age); age < scanInterval {
				continue
			}
		}
		slots := batch.checks // Removing the last check truncates batch.checks.
		for index := range slots {
			switch check := &slots[index]; {
			case check.handler == nil:
			case check.isObsolete():
				s.removeCheck(batch, index)
			case now >= check.deadline:
				overdue.expired = append(overdue.expired, s.removeCheck(batch, index))
			case !check.isSuperseded && !check.isProbe:
				isEarly := canHedgeEarly && check.resendCount == 0 && age >= earlyDelay
				isLate := canHedgeLate && age >= lateDelay<<check.resendCount
				overdue.isStalled = overdue.isStalled || (isEarly || isLate) && now-s.lastPromptTime >= earlyDelay
				isExempt := age >= slowDelay<<check.resendCount
				if isLate && (isExempt || c.hedgeBudget.takeLateHedge(outstandingCount)) || isEarly && c.hedgeBudget.takeEarlyHedge(outstandingCount) {
					overdue.hedges = append(overdue.hedges, check.createHedge(s.gateway))
				}
			}
		}
	}
	s.startHedgeTimer(now, nextDelay)
	return overdue
}

// createHedge returns a copy for another gateway than slow, which takes over the responsibility for the check.
func (p *pendingCheck) createHedge(slow *gateway) pendingCheck {
	if p.isComplete == nil {
		p.isComplete = new(atomic.Bool)
	}
	p.triedGateways |= slow.bit
	hedge := *p
	p.isSuperseded = true
	return hedge
}
