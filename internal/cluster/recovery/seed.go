package recovery

import (
	"context"
	"time"

	"github.com/tessaly/registry/internal/cluster/placement"
	"github.com/tessaly/registry/internal/nodepb"
)

// A plan can be outdated by the time the replicas are retired: an absent store may have returned, and committed entries with
// stores that had not learned of the epoch. So a seed compares the logs again. See journal/trusting-disks.md.

// storeWaitTimeout bounds a seed's wait for stores that may have a newer log. It outlasts the delay before a reconnection.
const storeWaitTimeout = 3 * time.Second

// startSeed seeds a group whose voters have all answered, unless another store has a newer log. inspectStores is called
// only if those answers do not rule that out.
func (m *Manager) startSeed(ctx context.Context, group uint32, placed *nodepb.GroupPlacement, answers inventory, inspectStores func() inventory) error {
	if replica := m.options.Store.Host().Replica(group); replica != nil && group != placement.MetadataGroup {
		if own := replica.InspectWithLog(); !answers.confirmsNewestLog(group, own) {
			if answers = inspectStores(); !answers.canSeed(group, placed) {
				return nil
			}
			if answers.hasNewerLog(group, own) {
				return m.replaceSeed(ctx, group, placed, answers)
			}
		}
	}
	_, err := m.seedGroup(group, placed, answers, nil)
	return err
}

// inspectStores returns the answers of the stores that have this node's topology, and so have retired their replicas. It
// waits briefly for those with another topology, and for the absent stores in the placement of a group that this one seeds.
func (m *Manager) inspectStores(ctx context.Context) inventory {
	var storeIDs, awaitedIDs []uint64
	current := m.options.Topology.Get()
	for _, placed := range placement.ListGroups(current) {
		if m.isPendingSeed(placed) {
			awaitedIDs = append(awaitedIDs, placed.StoreIds...)
		}
	}
	for _, node := range current.GetNodes() {
		if node.StoreId != 0 {
			storeIDs = append(storeIDs, node.StoreId)
		}
	}
	for start := time.Now(); ; {
		answers, mismatchCount := m.inspectVoters(ctx, storeIDs)
		if mismatchCount == 0 && answers.hasAnswered(awaitedIDs) || time.Since(start) > storeWaitTimeout || !waitForNextStep(ctx) {
			return answers
		}
	}
}

// hasNewerLog reports whether a store has a newer log of the group than own.
func (s inventory) hasNewerLog(group uint32, own *nodepb.InspectedReplica) bool {
	return getLastPosition(own).IsOlderThan(getLastPosition(s.findSurvivor(group).GetReplicas()[group]))
}

// confirmsNewestLog reports whether the answers, which are from retired replicas, show that own has every committed entry.
func (s inventory) confirmsNewestLog(group uint32, own *nodepb.InspectedReplica) bool {
	isAbsent := func(storeID uint64) bool { return s.findStore(storeID).GetReplicas()[group].GetAppliedIndex() == 0 }
	return own.AppliedIndex > 0 && !mayHaveCommitted(own, isAbsent) && !s.hasNewerLog(group, own)
}

// replaceSeed gives a group that this store has not seeded a further epoch, whose seed has the newest log of answers.
func (m *Manager) replaceSeed(ctx context.Context, group uint32, placed *nodepb.GroupPlacement, answers inventory) error {
	a := &assessment{topology: m.options.Topology.Get(), answers: answers}
	if placement.ListGroups(a.topology)[group].GetEpoch() != placed.Epoch {
		return nil
	}
	for _, answer := range answers {
		a.members = append(a.members, answer.Node)
	}
	survivor := answers.findSurvivor(group).Node
	next, err := m.planTopology(a, placement.Recovery{
		Reachable: a.members, KeepsPlacement: true, StartedBy: placed.Recovery.StartedBy,
		Groups: map[uint32]placement.LostGroup{group: {SurvivorID: survivor.StoreId, IsTrusted: placed.Recovery.Trusted}},
	})
	if err != nil {
		return err
	}
	return m.startEpoch(ctx, a, next, "group", group, "newest_log", survivor.Name)
}
