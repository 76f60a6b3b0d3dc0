package client

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// Every answersPerHedge answers pay for one hedge.
	answersPerHedge = 10
	// A client may owe minHedgeBurst hedges, plus one for each unanswered check and those that the answers of
	// about rateWindow pay for. With a fixed burst, thousands of small clients would multiply the load on slow gateways.
	minHedgeBurst = 3
	rateWindow    = time.Second
	// maxHedgeBurst also bounds the hedges before Options.HedgeDelay.
	maxHedgeBurst = 4096
)

// hedgeBudget counts the answers that are owed for hedges and for slow probes. journal/fleet-failover.md has the measurements.
type hedgeBudget struct {
	debt atomic.Int64
	// recentAnswerCount is halved every half rateWindow, at lastDecayTime, which belongs to the scanner's goroutine.
	recentAnswerCount atomic.Int64
	lastDecayTime     time.Duration
}

func (b *hedgeBudget) addAnswers(count int64) {
	b.recentAnswerCount.Add(count)
	if debt := b.debt.Load(); debt > 0 {
		b.debt.Add(-min(count, debt))
	}
}

func (b *hedgeBudget) decayAnswerCount(now time.Duration) {
	if now-b.lastDecayTime >= rateWindow/2 {
		b.lastDecayTime = now
		b.recentAnswerCount.Add(-b.recentAnswerCount.Load() / 2)
	}
}

func (b *hedgeBudget) takeEarlyHedge(outstandingCount int64) bool {
	return b.takeHedge(outstandingCount, maxHedgeBurst)
}

func (b *hedgeBudget) takeLateHedge(outstandingCount int64) bool {
	return b.takeHedge(outstandingCount, math.MaxInt32)
}

func (b *hedgeBudget) takeHedge(outstandingCount, maxBurst int64) bool {
	burst := min(minHedgeBurst+outstandingCount+b.recentAnswerCount.Load()/answersPerHedge, maxBurst)
	if b.debt.Load() >= burst*answersPerHedge {
		return false
	}
	b.debt.Add(answersPerHedge)
	return true
}
