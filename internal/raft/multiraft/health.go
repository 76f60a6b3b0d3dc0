package multiraft

import (
	"slices"
	"time"

	"github.com/tessaly/registry/internal/core/probation"
	"github.com/tessaly/registry/internal/nodepb"
)

const (
	// healthReportTicks is also the length of a round in which the peers are evaluated.
	healthReportTicks = heartbeatTicks
	// healthLifetimeTicks is how long a peer's report counts.
	healthLifetimeTicks = 2 * electionTicks
	// stallTicks is the duration of one fsync from which the disk counts as stalled.
	stallTicks = 2 * electionTicks

	// A disk is slow relative to another if its latency exceeds both minSlowLatency and slowFactor
	// times the other's. The comparison is relative so that the fastest voter can always lead.
	minSlowLatency = 10 * time.Millisecond
	slowFactor     = 4
)

// storeHealth says how well a store could lead. It is immutable.
type storeHealth struct {
	syncLatency time.Duration
	canLead     bool
	isLagging   bool
	// isOverloaded is set only while the store leads a group.
	isOverloaded bool
	// hasSlowLinks is set while most of the store's peers find its reports late. Heartbeats are pipelined, so Raft alone would
	// keep a leader whose every grant and commit takes too long. isOnProbation also covers some time afterwards.
	hasSlowLinks, isOnProbation bool
	// linkDelay is the mean delay of the peers that find this store late. It is set only in the store's own health.
	linkDelay time.Duration

	// The remaining fields are set in a peer's report. linkRoundTrip is zero until it has been measured.
	receiveTime   time.Time
	sendTime      time.Duration
	linkRoundTrip time.Duration
	groups        map[uint32]listedGroup
	blockedGroups []uint32
	// These are the peer's verdicts on this store.
	isReceiverLate, isReceiverOnProbation bool
}

// clockOrigin is the origin of the times in this process's health reports.
var clockOrigin = time.Now()

func decodeHealth(report *nodepb.StoreHealth) *storeHealth {
	health := &storeHealth{
		syncLatency: time.Duration(max(report.SyncLatency, 0)), canLead: report.CanLead, isLagging: report.Lagging,
		receiveTime: time.Now(), sendTime: time.Duration(report.SendTime), groups: decodeListedGroups(report), blockedGroups: report.BlockedGroups,
		isOverloaded: report.Overloaded, hasSlowLinks: report.SlowLinks, isOnProbation: report.OnProbation,
		isReceiverLate: report.ReceiverLate, isReceiverOnProbation: report.ReceiverOnProbation,
	}
	if report.EchoTime != 0 {
		health.linkRoundTrip = max(time.Since(clockOrigin)-time.Duration(report.EchoTime), 0)
	}
	return health
}

func (s *storeHealth) hasSlowDisk() bool { return s.syncLatency > minSlowLatency }

// isSlowerThan compares links first and disks second, so that two stores never both count as slower.
func (s *storeHealth) isSlowerThan(other *storeHealth) bool {
	if s.hasSlowLinks != other.hasSlowLinks {
		return s.hasSlowLinks
	}
	return s.hasSlowDisk() && s.syncLatency > slowFactor*other.syncLatency
}

func (h *Host) isStalled(health *storeHealth) bool {
	return health.syncLatency > stallTicks*h.tickInterval
}

func (h *Host) measureHealth() {
	latency := h.log.SyncLatency()
	health := &storeHealth{syncLatency: latency.Latest, canLead: h.options.CanLead(), isLagging: h.options.IsLagging() || h.wasRecentlyBlocked()}
	if !h.isStalled(health) {
		health.syncLatency = latency.Median
	}
	if h.options.IsDiskFull() {
		health.syncLatency = max(health.syncLatency, (stallTicks+1)*h.tickInterval)
	}
	health.isOverloaded = (h.isStalled(health) || h.options.HasApplyBacklog()) && h.leadsAnyGroup()
	var reportCount, lateCount, probationCount int
	var delaySum time.Duration
	for _, storeID := range h.listPeerVoters() {
		p := h.getPeer(storeID)
		p.wasConnected.Store(p.incomingStreamCount.Load() > 0)
		if report := h.getHealth(storeID); report != nil {
			reportCount++
			if report.isReceiverLate {
				lateCount++
				delaySum += p.probation.Delay
			}
			if report.isReceiverOnProbation {
				probationCount++
			}
		}
	}
	// One slow link blames neither of its ends.
	health.hasSlowLinks, health.isOnProbation = 2*lateCount > reportCount, 2*probationCount > reportCount
	health.linkDelay = delaySum / time.Duration(max(lateCount, 1))
	if previous := h.health.Swap(health); h.isStalled(previous) != h.isStalled(health) {
		h.logger.Warn("raft log disk state changed", "stalled", h.isStalled(health), "sync_latency", health.syncLatency)
	}
}

// IsOverloaded reports whether this store, or another voter of its groups, has an apply backlog or a stalled disk.
// Bulk proposals should then slow down, because every voter has to store them. A store that leads no group does not
// count: it delays no write, and a failed disk would otherwise slow bulk work until its replacement.
func (h *Host) IsOverloaded() bool {
	return slices.ContainsFunc(append(h.listPeerVoters(), h.options.StoreID), func(storeID uint64) bool {
		health := h.getHealth(storeID)
		return health != nil && health.isOverloaded
	})
}

// wasRecentlyBlocked keeps a leadership from circling among stores that it blocks one after another.
func (h *Host) wasRecentlyBlocked() bool {
	for _, r := range h.getReplicaMap() {
		if time.Since(clockOrigin) < time.Duration(r.elector.laggingUntil.Load()) {
			return true
		}
	}
	return false
}

func (h *Host) leadsAnyGroup() bool {
	for _, r := range h.getReplicaMap() {
		if r.IsLeader() {
			return true
		}
	}
	return false
}

// listPeerVoters returns the other stores that vote in one of this store's groups.
func (h *Host) listPeerVoters() []uint64 {
	return h.listPeers(func(view *termView) []uint64 { return view.voters })
}

// listPeers returns the other stores that selectMembers returns for one of this store's groups.
func (h *Host) listPeers(selectMembers func(*termView) []uint64) []uint64 {
	var storeIDs []uint64
	for _, r := range h.getReplicaMap() {
		view := r.view.Load()
		if view == nil {
			continue
		}
		// Most groups have the same members as the previous one.
		if members := selectMembers(view); !slices.Equal(members, storeIDs[max(len(storeIDs)-len(members), 0):]) {
			storeIDs = append(storeIDs, members...)
		}
	}
	slices.Sort(storeIDs)
	return slices.DeleteFunc(slices.Compact(storeIDs), func(storeID uint64) bool { return storeID == h.options.StoreID })
}

// evaluatePeers ends a round. A peer's delay is its last round trip, or the time by which its next report is overdue, which is
// how packet loss and cuts show. This store takes part with no delay, so that the faster of two peers is the median.
func (h *Host) evaluatePeers(storeIDs []uint64, now time.Duration) {
	records := []*probation.Record{{}}
	for _, storeID := range storeIDs {
		p := h.getPeer(storeID)
		if report := p.health.Load(); report != nil {
			p.probation.Delay = max(report.linkRoundTrip, time.Since(report.receiveTime)-healthReportTicks*h.tickInterval)
			records = append(records, &p.probation)
		}
	}
	probation.EvaluateRound(now, h.tickInterval, records)
}

func (h *Host) broadcastHealth() {
	health, voterIDs, now := h.health.Load(), h.listPeerVoters(), time.Since(clockOrigin)
	// A learner's echo gives the round trip that decides about its promotion.
	memberIDs := sortUnique(slices.Concat(voterIDs, h.listPeers(func(view *termView) []uint64 { return view.configuration.Learners })))
	h.evaluatePeers(voterIDs, now)
	h.measureSlowPeers(voterIDs, memberIDs)
	for _, storeID := range memberIDs {
		record := &h.getPeer(storeID).probation
		report := &nodepb.StoreHealth{
			SyncLatency: int64(health.syncLatency), CanLead: health.canLead, Lagging: health.isLagging, SendTime: int64(now),
			Overloaded: health.isOverloaded, SlowLinks: health.hasSlowLinks, OnProbation: health.isOnProbation,
			ReceiverLate: record.IsLate(now), ReceiverOnProbation: record.IsActive(now), BlockedGroups: h.blocking.groups,
		}
		if received := h.getHealth(storeID); received != nil {
			report.EchoTime = int64(received.sendTime + time.Since(received.receiveTime))
		}
		h.listGroups(storeID, report)
		h.getPeer(storeID).controlLink.enqueue(outgoing{health: report})
	}
}

// getHealth returns nil for a peer without a recent report.
func (h *Host) getHealth(storeID uint64) *storeHealth {
	if storeID == h.options.StoreID {
		return h.health.Load()
	}
	health := h.getPeer(storeID).health.Load()
	if health == nil || time.Since(health.receiveTime) > healthLifetimeTicks*h.tickInterval {
		return nil
	}
	return health
}

func (h *Host) isOnProbation(storeID uint64) bool {
	health := h.getHealth(storeID)
	return health != nil && health.isOnProbation
}

// canServeAtOnce reports whether the store could start a term without a delay, and is not much slower than this one.
func (h *Host) canServeAtOnce(storeID uint64) bool {
	health := h.getHealth(storeID)
	return health != nil && health.canLead && !health.isLagging && !health.isSlowerThan(h.health.Load())
}

// isBetterLeader reports whether the store can lead and has a much faster disk or links than this one.
func (h *Host) isBetterLeader(storeID uint64) bool {
	health := h.getHealth(storeID)
	return health != nil && health.canLead && h.health.Load().isSlowerThan(health)
}
