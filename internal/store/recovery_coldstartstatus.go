package store

import (
	"slices"
	"time"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
)

// WaitReason says why a replica is in its cold-start wait.
type WaitReason int32

const (
	// waitForVerification also applies until the first evaluation, and to a replica that is empty or has stopped.
	waitForVerification WaitReason = iota
	// waitForRecovery means that the shard is contradicted.
	waitForRecovery
	// WaitForVoterEntries means that the replica lacks an entry that a voter whose wait has ended has committed.
	WaitForVoterEntries
	// WaitForArchivedEntries means that the replica lacks the head of a vault copy.
	WaitForArchivedEntries
	// WaitForVaultMajority means that too few voters have ended their waits, and too few copies have reported.
	WaitForVaultMajority
	// WaitForRemainingCopies means that a majority of the copies has compared. It ends within copyContactTimeout.
	WaitForRemainingCopies
	waitEnded
)

// ListColdStartWaits returns the shards whose verified replica has waited for at least minAge, in shard order. It leaves out
// those that are contradicted, and those that are no longer placed on this store.
func (s *Store) ListColdStartWaits(minAge time.Duration) map[WaitReason][]uint32 {
	waits := map[WaitReason][]uint32{}
	for _, r := range s.listReplicas() {
		wait := r.coldStartWait.Load()
		if wait == nil || s.options.Clock.Monotonic()-wait.startTime < minAge || !r.canServe() || s.options.Topology.IsContradicted(r.shard) || !r.isPlaced() {
			continue
		}
		reason := WaitReason(wait.reason.Load())
		if reason <= waitForRecovery || reason == waitEnded {
			// The next evaluation has the reason.
			reason = WaitForVoterEntries
		}
		waits[reason] = append(waits[reason], r.shard)
	}
	return waits
}

// isPlaced is false once the topology has moved the shard to other stores.
func (r *replica) isPlaced() bool {
	placements := r.store.options.Topology.Get().GetShards()
	return int(r.shard) >= len(placements) || slices.Contains(placements[r.shard].GetStoreIds(), r.store.id)
}

// ListUnprovenGroups returns the groups whose wait may last until an operator trusts the disks.
func (s *Store) ListUnprovenGroups() (groups []uint32) {
	waits := s.ListColdStartWaits(0)
	for _, shard := range slices.Concat(waits[WaitForVoterEntries], waits[WaitForArchivedEntries], waits[WaitForVaultMajority]) {
		groups = append(groups, GetGroup(shard))
	}
	return groups
}

// HasColdStartWait reports whether any replica needs the positions of DescribeComparedShards.
func (s *Store) HasColdStartWait() bool {
	return slices.ContainsFunc(s.listReplicas(), (*replica).isInColdStartWait)
}

// DescribeComparedShards returns what the other voters need to end their own waits.
func (s *Store) DescribeComparedShards(includesPositions bool) *nodepb.ComparedShards {
	compared := &nodepb.ComparedShards{Incarnation: s.GetIncarnation(s.id), Positions: map[uint32]*logentry.Position{}}
	for _, r := range s.listReplicas() {
		if !r.isInColdStartWait() && r.canServe() {
			if compared.Shards = append(compared.Shards, r.shard); includesPositions {
				compared.Positions[r.shard] = r.committed.Load().GetPosition()
			}
		}
	}
	return compared
}

// ListVaultMajorityShards returns the shards of the store's replicas whose heads a majority of the copies has lately reported.
func (s *Store) ListVaultMajorityShards() (shards []uint32) {
	now := s.options.Clock.Monotonic()
	for _, r := range s.listReplicas() {
		if s.copyReports.hasRecentMajority(r.shard, now) {
			shards = append(shards, r.shard)
		}
	}
	return shards
}

// LacksVaultMajority reports whether too few copies report one of the shards to end the wait that would follow a power loss of all voters.
func (s *Store) LacksVaultMajority() bool {
	_, isComplete := s.ListReachableCopies()
	now := s.options.Clock.Monotonic()
	return s.options.ArchiveCopyCount > 0 && isComplete &&
		slices.ContainsFunc(s.listReplicas(), func(r *replica) bool { return !s.copyReports.hasRecentMajority(r.shard, now) })
}
