package gateway

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/gateway/barrier"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/transport/poller"
)

const (
	// Rounds are spacingPerMessage apart for each remote store that they go to. A gateway's
	// cost of probing then does not grow with the cluster. See journal/single-barrier.md.
	spacingPerMessage = 100 * time.Microsecond
	minRoundSpacing   = 200 * time.Microsecond
	// minBusyRoundSpacing applies while the event loop is busy. Checks then also wait for a runner,
	// and fewer rounds shorten that wait. See journal/fleet-capacity.md.
	minBusyRoundSpacing = 400 * time.Microsecond
	// Rounds are also a spacingDivisor-th of their duration apart for each message after the first, up to half of it. A
	// network or store that their packets slow down so gets fewer. See journal/probe-messages.md.
	spacingDivisor     = 10
	maxAdaptiveSpacing = 5 * time.Millisecond
)

// prober connects the gateway's barrier with its shards and its probe streams. It implements barrier.Sender. Rounds
// overlap, so a check waits for one round trip and at most one spacing.
type prober struct {
	barrier barrier.Barrier
	links   freshness.LinkSet
	gateway *Gateway
	// outdated has the shards whose probe the next round replaces, and waiting those at which a query awaits a round.
	outdated, waiting shardSet
	// layout is nil until the first topology.
	layout atomic.Pointer[probeLayout]
	// responseTime is like shard.messageTime, for the responses to rounds, which concern every shard.
	responseTime atomic.Pointer[clock.Interval]
	// leaseEndTime is a monotonic time after which no shard has a lease.
	leaseEndTime atomic.Int64

	// A round omits a zone only if it is sent by rotationDeadline. hasOmittedZone describes the last round.
	rotationDeadline atomic.Int64
	hasOmittedZone   atomic.Bool
	// Every zone has had a round that was sent at or after allZonesTime, and needs one after leaderRoundTime.
	allZonesTime, leaderRoundTime atomic.Int64
	// These belong to SendRound. sendTime and spacing are those of the last round.
	roundCount        int
	sendTime, spacing time.Duration
	// eventLoop is set before the first round, and may be nil.
	eventLoop *poller.Poller
}

func (p *prober) run(ctx context.Context) {
	// The public server has the same poller, and fails to start without it.
	p.eventLoop, _ = poller.GetShared()
	p.barrier.Run(ctx, p, p.eventLoop)
}

// ReadTime implements barrier.Sender.
func (p *prober) ReadTime() time.Duration { return p.gateway.options.Clock.Monotonic() }

// SendRound implements barrier.Sender. The local store answers while the others' requests are under way.
func (p *prober) SendRound(now time.Duration) time.Duration {
	sessions := p.gateway.getSessions()
	p.replaceOutdatedProbes(sessions)
	omitted, duration := p.planRound(sessions, now)
	var local *probeStream
	messageCount := 0
	for _, target := range sessions {
		if target.probes.isLocal() {
			local = target.probes
		} else if !slices.Contains(omitted, target.probes) && target.probes.sendRound(now) {
			messageCount++
		}
	}
	if local != nil {
		local.sendRound(now)
	}
	p.gateway.metrics.probeRounds.Inc()
	p.gateway.metrics.probeMessages.Add(float64(messageCount))
	if p.spacing = computeRoundSpacing(messageCount, duration); p.spacing < minBusyRoundSpacing && p.eventLoop.IsBusy() {
		p.spacing = minBusyRoundSpacing
	}
	p.rotationDeadline.Store(int64(now + p.spacing + maxRotationGap))
	if len(omitted) == 0 {
		p.sendTime = now
	}
	// Two consecutive rounds never omit the same zone.
	p.allZonesTime.Store(int64(p.sendTime))
	p.sendTime = now
	if p.needsLeaderRound() {
		p.barrier.RequestNext()
	}
	return p.spacing
}

// computeRoundSpacing takes the number of a round's messages to other processes, and its expected duration.
func computeRoundSpacing(messageCount int, duration time.Duration) time.Duration {
	adaptiveSpacing := min(duration*time.Duration(messageCount-1)/spacingDivisor, duration/2, maxAdaptiveSpacing)
	return max(minRoundSpacing, time.Duration(messageCount)*spacingPerMessage, adaptiveSpacing)
}

// planRound returns the stores that a round omits if it is sent now, and its expected duration with all stores.
func (p *prober) planRound(sessions map[uint64]*session, now time.Duration) (omitted []*probeStream, duration time.Duration) {
	layout := p.layout.Load()
	if layout == nil {
		return nil, 0
	}
	for _, target := range sessions {
		target.probes.expectedRoundTrip = target.probes.estimateRoundTrip(now)
	}
	duration, _ = estimateRoundDuration(layout.voterSets, nil)
	if zones := layout.omittableZones; len(zones) > 1 && int64(now) <= p.rotationDeadline.Load() {
		candidates := zones[p.roundCount%len(zones)].streams
		if longer, isComplete := estimateRoundDuration(layout.voterSets, candidates); isComplete && longer <= duration+max(maxOmissionDelay, p.spacing/2) {
			omitted = candidates
		}
	}
	p.roundCount++
	p.hasOmittedZone.Store(len(omitted) > 0)
	return omitted, duration
}

// requestLeaderRound makes rounds start after arrival until they have gone to every zone. Each shard's leader then gets one.
func (p *prober) requestLeaderRound(arrival time.Duration) {
	storeMaximum(&p.leaderRoundTime, int64(arrival))
	p.barrier.Request(arrival)
	if p.needsLeaderRound() {
		p.barrier.RequestNext()
	}
}

// needsLeaderRound reports whether a zone has had no round since leaderRoundTime.
func (p *prober) needsLeaderRound() bool { return p.allZonesTime.Load() <= p.leaderRoundTime.Load() }

func storeMaximum(target *atomic.Int64, value int64) {
	for previous := target.Load(); value > previous && !target.CompareAndSwap(previous, value); {
		previous = target.Load()
	}
}

// lacksFollowingRound reports whether the last round has omitted a zone, and no other has followed in time.
func (p *prober) lacksFollowingRound(now time.Duration) bool {
	return p.hasOmittedZone.Load() && int64(now) > p.rotationDeadline.Load()
}

func (p *prober) replaceOutdatedProbes(sessions map[uint64]*session) {
	for number := range p.outdated.listMembers() {
		p.outdated.update(number, false)
		// The topology only says whom to ask. The replies say who counts.
		storeIDs := slices.Clone(p.gateway.options.Topology.Get().GetShards()[number].GetStoreIds())
		probe := p.gateway.getShards()[number].createProbe(&storeIDs)
		for _, storeID := range storeIDs {
			if target := sessions[storeID]; target != nil && probe != nil {
				target.probes.replaceProbe(probe)
			}
		}
	}
}

// replaceAllProbes follows a new stream or placement, whose stores may have no probe yet.
func (p *prober) replaceAllProbes() {
	for _, target := range p.gateway.getShards() {
		target.updateHolder(func() { target.holder.RequestProbe() })
	}
	p.barrier.RequestNext()
}

// observeTopology follows the update of the sessions.
func (p *prober) observeTopology(current *nodepb.Topology) {
	var voterSets [][]*probeStream
	sessions := p.gateway.getSessions()
	for _, placement := range current.GetShards() {
		var voters []*probeStream
		for _, storeID := range slices.Sorted(slices.Values(placement.GetStoreIds())) {
			if voter := sessions[storeID]; voter != nil {
				voters = append(voters, voter.probes)
			}
		}
		if len(voters) > 0 && !slices.ContainsFunc(voterSets, func(other []*probeStream) bool { return slices.Equal(other, voters) }) {
			voterSets = append(voterSets, voters)
		}
	}
	p.layout.Store(&probeLayout{voterSets: voterSets, omittableZones: listOmittableZones(voterSets, p.gateway.options.Zone)})
	p.replaceAllProbes()
}

// observeResponse continues the requests that a store's response may have proven. It reports whether a shard had any.
func (p *prober) observeResponse() (hadWaitingShard bool) {
	if layout := p.layout.Load(); layout != nil {
		p.barrier.ObserveProgress(barrier.ComputeProgress(layout.voterSets))
	}
	for number := range p.waiting.listMembers() {
		target := p.gateway.getShards()[number]
		hadWaitingShard = target.updateHolder(func() { target.holder.ObserveRound() }) || hadWaitingShard
	}
	return hadWaitingShard
}

func (p *prober) observeTime(messageTime clock.Interval) {
	for {
		previous := p.responseTime.Load()
		if previous != nil && !replacesMessageTime(messageTime, *previous) || p.responseTime.CompareAndSwap(previous, &messageTime) {
			return
		}
	}
}

func (p *prober) tick(now freshness.Instant) {
	p.barrier.Tick(now.Monotonic)
	// Without rounds, a time from before a backward step of the clocks would stay.
	bounds, _ := p.gateway.correctTime(now)
	p.observeTime(bounds)
}

// mayUseLease reports whether a lease may spare a request its round. sendTime is the caller's, or zero.
func (p *prober) mayUseLease(arrival freshness.Instant, sendTime int64) bool {
	return int64(arrival.Monotonic) < p.leaseEndTime.Load() && (sendTime != 0 || p.gateway.options.TrustOwnClock)
}

// park is barrier.Barrier.Park for a request with checkCount checks.
func (p *prober) park(arrival freshness.Instant, checkCount int, waiter barrier.Waiter) bool {
	// A waiter may be answered before Park returns.
	p.gateway.metrics.waitingChecks.Add(float64(checkCount))
	return p.barrier.Park(arrival.Monotonic, waiter)
}
