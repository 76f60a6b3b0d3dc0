package store

import (
	"slices"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/pki"
)

// isWithheldFrom reports whether the vault copy must not archive the replica's history yet. A copy that lags would follow a
// rolled-back shard, and then contradict the copies that have the lost writes. One whose head the history lacks refuses the
// entries, and needs them to report the fork. One that has reported a fork needs an entry to withdraw that.
func (r *replica) isWithheldFrom(caller pki.Identity) bool {
	// A moved replica may never end its wait, and may have the only backlog.
	if !r.mayFollowBackups() || !r.isPlaced() {
		return false
	}
	head, isInOtherEpoch := r.store.copyReports.getHead(caller.Copy, r.shard)
	hasReportedFork := slices.ContainsFunc(r.store.options.Topology.ListContradictions(r.shard), func(listed *nodepb.Contradiction) bool {
		return listed.GetWitness() == logentry.CopyPrincipalPrefix+caller.Name
	})
	return !isInOtherEpoch && !hasReportedFork && r.includesPositions([]*logentry.Position{head})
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
