package multiraft

import (
	"time"

	"github.com/tessaly/registry/internal/nodepb"
)

const (
	healthReportTicks = electionTicks / 2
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
	// receiveTime is set in a peer's report.
	receiveTime time.Time
}

func (s *storeHealth) isSlowerThan(other *storeHealth) bool {
	return s.syncLatency > minSlowLatency && s.syncLatency > slowFactor*other.syncLatency
}

func (h *Host) isStalled(health *storeHealth) bool {
	return health.syncLatency > stallTicks*h.tickInterval
}

func (h *Host) measureHealth() {
	latency := h.log.SyncLatency()
	health := &storeHealth{syncLatency: latency.Latest, canLead: h.options.CanLead(), isLagging: h.options.IsLagging()}
	if !h.isStalled(health) {
		health.syncLatency = latency.Median
	}
	if previous := h.health.Swap(health); h.isStalled(previous) != h.isStalled(health) {
		h.logger.Warn("raft log disk state changed", "stalled", h.isStalled(health), "sync_latency", health.syncLatency)
	}
}

// broadcastHealth reports to every store that votes in one of this store's groups.
func (h *Host) broadcastHealth() {
	health := h.health.Load()
	report := &nodepb.StoreHealth{SyncLatency: int64(health.syncLatency), CanLead: health.canLead, Lagging: health.isLagging}
	isReported := map[uint64]bool{h.options.StoreID: true}
	for _, r := range h.getReplicaMap() {
		view := r.view.Load()
		if view == nil {
			continue
		}
		for _, storeID := range view.voters {
			if !isReported[storeID] {
				isReported[storeID] = true
				h.getPeer(storeID).controlLink.enqueue(outgoing{health: report})
			}
		}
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

func (h *Host) isLagging(storeID uint64) bool {
	health := h.getHealth(storeID)
	return health != nil && health.isLagging
}

// isBetterLeader reports whether the store can lead and has a much faster disk than this one.
func (h *Host) isBetterLeader(storeID uint64) bool {
	health := h.getHealth(storeID)
	return health != nil && health.canLead && h.health.Load().isSlowerThan(health)
}
