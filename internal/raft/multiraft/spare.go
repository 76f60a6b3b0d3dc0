package multiraft

import (
	"slices"
	"time"
)

// A commit needs only some of a leader's followers, and a log frame costs more than all other work for its entries. So
// the remaining followers are spares: like the leader, they let their writes wait for a frame that another group needs.
// No rule depends on this, only the time of an acknowledgement. See journal/spare-follower.md.

const (
	// maxSpareDelay bounds a spare's wait for a frame. It exceeds the interval between a busy store's rounds.
	maxSpareDelay = 3 * time.Millisecond
	// A spare relies on a follower whose last health report is at most maxSpareReportTicks old, and whose fsyncs take at
	// most maxSpareSyncLead longer than its own.
	maxSpareReportTicks = 2 * healthReportTicks
	maxSpareSyncLead    = 500 * time.Microsecond
)

// isSpareFollower reports whether the leader has a quorum with the usable voters that lie between it and self, in the
// cyclic order of their IDs. Among three stores, each is then needed by one leader and is the spare of the other.
func (c Configuration) isSpareFollower(leader, self uint64, isUsable func(storeID uint64) bool) bool {
	return slices.Contains(c.Voters, self) && self != leader && c.HasQuorum(func(voter uint64) bool {
		return voter == leader || voter-leader < self-leader && isUsable(voter)
	})
}

// isResponsiveFollower reports whether another store is likely to acknowledge an entry as soon as this one would.
func (h *Host) isResponsiveFollower(storeID uint64) bool {
	report := h.getHealth(storeID)
	return report != nil && time.Since(report.receiveTime) <= maxSpareReportTicks*h.tickInterval &&
		!report.hasSlowLinks && !report.isLagging && report.syncLatency <= h.health.Load().syncLatency+maxSpareSyncLead
}

// HasPendingAcknowledgement reports whether a log write has started that this store will acknowledge to another at once.
func (h *Host) HasPendingAcknowledgement(storeID uint64) bool {
	h.peersMutex.RLock()
	defer h.peersMutex.RUnlock()
	found := h.peers[storeID]
	return found != nil && found.pendingAcknowledgementCount.Load() > 0
}
