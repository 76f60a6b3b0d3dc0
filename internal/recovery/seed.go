package recovery

import (
	"context"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/placement"
)

// A plan can be outdated by the time the replicas are retired: an absent store may have returned, and committed entries with
// stores that had not learned of the epoch. So a seed compares the logs again. See journal/trusting-disks.md.

// maxSpreadSteps bounds a seed's wait for a store that answers but has another topology.
const maxSpreadSteps = 5

// startSeed seeds a group whose voters have all answered, unless another store has a newer log. inspectStores is called
// only if those answers do not rule that out.
func (m *Manager) startSeed(ctx context.Context, group uint32, placed *nodepb.GroupPlacement, answers survey, inspectStores func() survey) error {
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

// inspectStores returns the answers of the stores that have this node's topology, and so have retired their replicas.
func (m *Manager) inspectStores(ctx context.Context) survey {
	var storeIDs []uint64
	for _, node := range m.options.Topology.Get().GetNodes() {
		if node.StoreId != 0 {
			storeIDs = append(storeIDs, node.StoreId)
		}
	}
	for step := 1; ; step++ {
		if answers, mismatchCount := m.inspectVoters(ctx, storeIDs); mismatchCount == 0 || step == maxSpreadSteps || !waitForNextStep(ctx) {
			return answers
		}
	}
}

// hasNewerLog reports whether a store has a newer log of the group than own.
func (s survey) hasNewerLog(group uint32, own *nodepb.InspectedReplica) bool {
	return getLastPosition(own).IsOlderThan(getLastPosition(s.findSurvivor(group).GetReplicas()[group]))
}

// confirmsNewestLog reports whether the answers, which are from retired replicas, show that own has every committed entry.
func (s survey) confirmsNewestLog(group uint32, own *nodepb.InspectedReplica) bool {
	isAbsent := func(storeID uint64) bool { return s.findStore(storeID).GetReplicas()[group].GetAppliedIndex() == 0 }
	return !mayHaveCommitted(own, isAbsent) && !s.hasNewerLog(group, own)
}

// replaceSeed gives a group that this store has not seeded a further epoch, whose seed has the newest log of answers.
func (m *Manager) replaceSeed(ctx context.Context, group uint32, placed *nodepb.GroupPlacement, answers survey) error {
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
