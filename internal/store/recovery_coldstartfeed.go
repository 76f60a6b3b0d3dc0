package store

import (
	"slices"

	"github.com/tessaly/registry/internal/core/logentry"
)

// isWithheldFrom reports whether the vault copy must not archive the replica's history yet. A copy that lags would follow a
// rolled-back shard, and then contradict the copies that have the lost writes. One whose head the history lacks refuses the
// entries, and needs them to report the fork.
func (r *replica) isWithheldFrom(copyName string) bool {
	// A moved replica may never end its wait, and may have the only backlog.
	if !r.mayFollowBackups() || !r.isPlaced() {
		return false
	}
	head, isInOtherEpoch := r.store.copyReports.getHead(copyName, r.shard)
	return !isInOtherEpoch && r.includesPositions([]*logentry.Position{head})
}

func (r *replica) mayFollowBackups() bool {
	if r.isInColdStartWait() {
		return !r.hasServingQuorum()
	}
	return !r.isTermProven() && r.hasWaitingPeer()
}

// hasWaitingPeer ignores unreachable voters. The last survivor of a shard must still feed the vault.
func (r *replica) hasWaitingPeer() bool {
	return slices.ContainsFunc(r.raft.Status().Configuration.Voters, func(storeID uint64) bool {
		report, _ := r.store.options.GetPeerReport(storeID)
		return report != nil && !r.hasEndedWait(storeID)
	})
}
