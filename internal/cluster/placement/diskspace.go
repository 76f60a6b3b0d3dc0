package placement

import (
	"context"
	"slices"

	"github.com/tessaly/registry/internal/raft/multiraft"
)

// spaceShortage is what a store knows of the disks of its groups' voters. It is immutable.
type spaceShortage struct {
	// stores holds the last report of each store that has ever answered, with its current reachability.
	stores map[uint64]storeView
	// voters is indexed by group.
	voters []multiraft.Configuration
}

// newSpaceShortage keeps the reports of previous that view lacks, since silence frees no space. During a move the
// placement differs from the voters, so it serves only for the groups that are not among replicas.
func newSpaceShortage(previous *spaceShortage, view *clusterView, replicas []multiraft.Status) *spaceShortage {
	shortage := &spaceShortage{stores: map[uint64]storeView{}}
	for storeID, store := range view.stores {
		if store.hasReport {
			shortage.stores[storeID] = store
		} else if previous != nil && previous.stores[storeID].hasReport {
			last := previous.stores[storeID]
			last.unreachableFor = max(last.unreachableFor, store.unreachableFor)
			shortage.stores[storeID] = last
		}
	}
	for _, placed := range view.groups {
		shortage.voters = append(shortage.voters, multiraft.Configuration{Voters: placed.StoreIds})
	}
	for _, status := range replicas {
		if len(status.Configuration.Voters) > 0 && int(status.Group) < len(shortage.voters) {
			shortage.voters[status.Group] = status.Configuration
		}
	}
	return shortage
}

// needsLowStore reports whether the group's reachable voters are no quorum without those that are low on disk space.
// Replicas grow alike, so further writes would fill those disks and end the quorum.
func (s *spaceShortage) needsLowStore(group uint32, isLow func(storeID uint64) bool) bool {
	voters := s.voters[group]
	return (slices.ContainsFunc(voters.Voters, isLow) || slices.ContainsFunc(voters.OutgoingVoters, isLow)) &&
		!voters.HasQuorum(func(storeID uint64) bool { return !isLow(storeID) && s.stores[storeID].unreachableFor == 0 })
}

func (s *spaceShortage) classifyGroup(group uint32) (isShort, isOut, isUnknown bool) {
	if s == nil || int(group) >= len(s.voters) {
		return false, false, true
	}
	isShort = s.needsLowStore(group, func(storeID uint64) bool { return s.stores[storeID].lowOnSpace })
	isOut = s.needsLowStore(group, func(storeID uint64) bool { return s.stores[storeID].outOfSpace })
	hasSpace := func(storeID uint64) bool { return s.stores[storeID].hasReport && !s.stores[storeID].lowOnSpace }
	return isShort, isOut, !isShort && !s.voters[group].HasQuorum(hasSpace)
}

func (m *Manager) trackDiskSpace(_ context.Context, view *clusterView) error {
	m.spaceShortage.Store(newSpaceShortage(m.spaceShortage.Load(), view, m.listReplicas()))
	return nil
}

// GetSpaceShortage is the hook of the same name in store.Options.
func (m *Manager) GetSpaceShortage(group uint32) (isShort, isOut, isUnknown bool) {
	return m.spaceShortage.Load().classifyGroup(group)
}
