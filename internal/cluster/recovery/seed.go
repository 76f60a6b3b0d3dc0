package recovery

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/tessaly/registry/internal/cluster/placement"
	"github.com/tessaly/registry/internal/nodepb"
)

// A plan can be outdated by the time a group is seeded: an absent store may have returned with a newer log, or committed entries
// with stores that had not learned of the epoch. So a seed compares the logs again. See journal/trusting-disks.md.

// inspectStores returns the answers of all reachable stores, and the topology that this node had before it asked them.
func (m *Manager) inspectStores(ctx context.Context) *assessment {
	a := &assessment{topology: m.options.Topology.Get()}
	stores := slices.DeleteFunc(slices.Clone(a.topology.GetNodes()), func(node *nodepb.Node) bool { return node.StoreId == 0 })
	a.answers, _ = m.inspectNodes(ctx, listNames(stores))
	if m.isUnlistedStore() {
		own, _ := (&peerService{manager: m}).InspectGroups(ctx, nil) // It never fails.
		a.answers = append(a.answers, own)
	}
	return a
}

// isUnlistedStore reports whether this store is no member, as after a recovery by nodes that had missed its addition.
func (m *Manager) isUnlistedStore() bool {
	_, isMember := m.options.Topology.NodeByName(m.options.Self.Name)
	return !isMember && m.options.Store != nil
}

// mayReplaceSeed reports whether this store has a replica of a pending group that the seed does not know of.
func (m *Manager) mayReplaceSeed(group uint32, placed *nodepb.GroupPlacement) bool {
	return placed.GetRecovery() != nil && m.isUnlistedStore() && m.retireReplica(group, placed)
}

// listRetired returns the answers of the stores that have the assessed topology, and so have retired their replicas.
func (a *assessment) listRetired() inventory {
	return slices.DeleteFunc(slices.Clone(a.answers), func(answer *nodepb.InspectGroupsResponse) bool { return answer.TopologyVersion != a.topology.Version })
}

// isSeedReady reports whether the seed of a pending shard may start its epoch: it has the newest reachable log, and no
// reachable log can still grow.
func (a *assessment) isSeedReady(group uint32, placed *nodepb.GroupPlacement) bool {
	mayGrow := func(answer *nodepb.InspectGroupsResponse) bool {
		return answer.TopologyVersion < placed.Epoch && answer.Replicas[group].GetAppliedIndex() > 0
	}
	return a.listRetired().canSeed(group, placed) && !slices.ContainsFunc(a.answers, mayGrow) &&
		!a.answers.hasNewerLog(group, placed) && !a.answers.awaitsAbsentVoters(group, placed)
}

// hasNewerLog reports whether a store has a newer log of a pending group than its seed.
func (s inventory) hasNewerLog(group uint32, placed *nodepb.GroupPlacement) bool {
	own := s.findStore(placed.BootstrapStoreIds[0]).GetReplicas()[group]
	return getLastPosition(own).IsOlderThan(getLastPosition(s.findSurvivor(group).GetReplicas()[group]))
}

// awaitsAbsentVoters reports whether a pending group requires the newest log, and that may be on a store that has not answered.
func (s inventory) awaitsAbsentVoters(group uint32, placed *nodepb.GroupPlacement) bool {
	newest := s.findSurvivor(group).GetReplicas()[group]
	unconfirmed := s.listUnconfirmedVoters(group, newest)
	return placed.GetRecovery().GetRequiresNewestLog() &&
		mayHaveCommitted(newest, func(storeID uint64) bool { return slices.Contains(unconfirmed, storeID) })
}

// listUnconfirmedVoters returns the voters of replica that have not answered with a state of the group.
func (s inventory) listUnconfirmedVoters(group uint32, replica *nodepb.InspectedReplica) []uint64 {
	voters := slices.Compact(slices.Sorted(slices.Values(slices.Concat(listVoterSets(replica)...))))
	return slices.DeleteFunc(voters, func(storeID uint64) bool { return s.findStore(storeID).GetReplicas()[group].GetAppliedIndex() > 0 })
}

// replaceSeeds gives a further epoch to each shard for which canSeedShard holds and of which a store has a newer log than the seed.
// That store becomes its seed.
func (m *Manager) replaceSeeds(ctx context.Context, stores *assessment) error {
	a := &assessment{topology: stores.topology, answers: stores.listRetired()}
	recovery := placement.Recovery{KeepsPlacement: true, Groups: map[uint32]placement.LostGroup{}}
	for index, placed := range placement.ListGroups(a.topology) {
		if group := uint32(index); m.canSeedShard(group, placed, a.answers) && a.answers.hasNewerLog(group, placed) && !m.isSeeding(group, placed) {
			pending, survivor := placed.Recovery, a.answers.findSurvivor(group)
			recovery.StartedBy, recovery.Groups[group] = pending.StartedBy, placement.LostGroup{
				SurvivorID: survivor.Node.StoreId, AwaitsVault: pending.AwaitsVault, RequiresNewestLog: pending.RequiresNewestLog,
				IsTrusted: pending.Trusted, OperatorEpoch: cmp.Or(pending.OperatorEpoch, placed.Epoch),
			}
		}
	}
	if len(recovery.Groups) == 0 {
		return nil
	}
	for _, answer := range a.answers {
		a.members = append(a.members, answer.Node)
	}
	recovery.Reachable = a.members
	next, err := m.planTopology(a, recovery)
	if err != nil {
		return err
	}
	return m.startEpoch(ctx, a, next, "groups_with_newer_logs", slices.Sorted(maps.Keys(recovery.Groups)))
}

// canSeedShard reports whether this store is, or may become, the seed of a shard whose voters have all answered that it is not seeded.
func (m *Manager) canSeedShard(group uint32, placed *nodepb.GroupPlacement, answers inventory) bool {
	return group != placement.MetadataGroup && (m.isPendingSeed(placed) || m.mayReplaceSeed(group, placed)) && answers.canSeed(group, placed)
}

// isSeeding reports whether an approval is replacing this store's replica, or has done so. An inventory from that moment lacks the replica.
func (m *Manager) isSeeding(group uint32, placed *nodepb.GroupPlacement) bool {
	if !m.groupMutexes[group].TryLock() {
		return true
	}
	defer m.groupMutexes[group].Unlock()
	replica := m.options.Store.Host().Replica(group)
	return replica != nil && replica.Inspect().AppliedIndex >= placed.Epoch
}
