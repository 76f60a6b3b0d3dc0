package client

import (
	"sync/atomic"
	"time"

	"github.com/tessaly/registry/internal/core/token"
)

// A gateway that names a shard as down may be the only one that lacks it, so the check goes to others. Once they agree, the
// shard's checks fail at their first such refusal. Every check is still sent once. See journal/shard-outage.md.

const (
	// requiredOutageReportCount refusals of one check confirm an outage. They come from different zones where possible.
	requiredOutageReportCount = 3
	// A confirmation lasts for outageLifetime. Meanwhile one check per outageRetryInterval is retried, and renews or clears it.
	outageLifetime      = time.Second
	outageRetryInterval = 100 * time.Millisecond
)

type shardOutages [token.MaxShardCount]shardOutage

// shardOutage is the retry budget of one shard. Its fields are elapsed times.
type shardOutage struct{ confirmedUntil, nextRetryTime atomic.Int64 }

func (o *shardOutage) recordConfirmation(now time.Duration) {
	o.confirmedUntil.Store(int64(now + outageLifetime))
}

func (o *shardOutage) clearConfirmation() { o.confirmedUntil.Store(0) }

// takeRetry reports whether a check may go to other gateways after its first refusal.
func (o *shardOutage) takeRetry(now time.Duration) bool {
	if int64(now) >= o.confirmedUntil.Load() {
		return true
	}
	retryTime := o.nextRetryTime.Load()
	return int64(now) >= retryTime && o.nextRetryTime.CompareAndSwap(retryTime, int64(now+outageRetryInterval))
}

// handleDownShard takes ownership of a check that was refused because shard is down. The gateway serves the other shards, so
// its health does not change, and a probe counts as answered.
func (s *checkStream) handleDownShard(check *pendingCheck, shard uint32, now time.Duration) {
	if check.isProbe {
		check.handler.HandleCheck(CheckResult{}, nil)
		return
	}
	if check.isSuperseded || check.isObsolete() {
		return
	}
	c := s.client
	check.triedGateways |= s.gateway.bit
	check.outageIndex = uint16(shard % token.MaxShardCount)
	check.outageReportCount++
	if outage := &c.outages[check.outageIndex]; check.outageReportCount > 1 || outage.takeRetry(now) {
		next := c.selectNextGateway(check, s.gateway)
		if check.outageReportCount < requiredOutageReportCount && check.triedGateways&next.bit == 0 && next.loadHealth() < disconnected {
			c.resendCheck(check, next, now)
			return
		}
		outage.recordConfirmation(now)
	}
	c.failCheck(check, newError(ReasonUnavailable,
		"gateway=%s: shard=%d, which holds the token or the caller's admin token, is down", s.gateway.endpoint.Address, shard))
}

// handleQuarantine takes ownership of a check whose refusal is the registry's current answer, which no other gateway would change.
// So it also completes a hedged check, the gateway's health does not change, and a probe counts as answered.
func (s *checkStream) handleQuarantine(check *pendingCheck) {
	if check.isProbe {
		check.handler.HandleCheck(CheckResult{}, nil)
		return
	}
	check.isSuperseded = false
	s.client.failCheck(check, newError(ReasonUnavailable,
		"gateway=%s: the token, or the caller's admin token, is quarantined until an operator accepts a recovery", s.gateway.endpoint.Address))
}
