package recovery

import (
	"slices"
	"time"

	"github.com/tessaly/registry/internal/cluster/placement"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/multiraft"
)

// requireWitnesses refuses a new epoch of the groups if the seal of one of their replicas names a store that has not answered.
// That store would not learn of the epoch, and could still confirm the seal.
func (m *Manager) requireWitnesses(answers inventory, groups []uint32) error {
	var absentIDs []uint64
	for _, answer := range answers {
		for _, group := range groups {
			if storeID := answer.Replicas[group].GetSealWitnessId(); storeID != 0 && answers.findStore(storeID) == nil && !slices.Contains(absentIDs, storeID) {
				absentIDs = append(absentIDs, storeID)
			}
		}
	}
	if len(absentIDs) == 0 {
		return nil
	}
	return apierror.New(reasonPrecondition, "the unreachable stores %v hold seals, with which a copy of a disk could resume the abandoned history; "+
		"reconnect them, or make sure that their processes have ended and set witness_stopped (--witness-stopped)", placement.NameStores(m.options.Topology, absentIDs))
}

// requirePossibleWitnesses extends requireWitnesses to the seals that an unverified disk lacks if it is an older copy. It skips a group
// that has lost a majority, of which the operator must keep any two stores from running anyway.
func (m *Manager) requirePossibleWitnesses(a *assessment, groups []uint32) error {
	if err := m.requireWitnesses(a.answers, groups); err != nil {
		return err
	}
	var absentIDs []uint64
	var remainingWait time.Duration
	placements := placement.ListGroups(a.topology)
	for _, group := range groups {
		if a.answers.awaitsTrust(group, placements[group], nil) {
			witnessIDs, lifetime := a.answers.listPossibleWitnesses(group, a.isUnreachable)
			absentIDs, remainingWait = append(absentIDs, witnessIDs...), max(remainingWait, lifetime)
		}
	}
	if slices.Sort(absentIDs); len(absentIDs) == 0 {
		return nil
	}
	return apierror.New(reasonPrecondition, "the unreachable stores %v may hold seals, with which a later copy of a trusted disk could resume the abandoned history; "+
		"reconnect them, make sure that their processes have ended and set witness_stopped (--witness-stopped), or repeat this in %s",
		placement.NameStores(m.options.Topology, slices.Compact(absentIDs)), remainingWait.Truncate(time.Second)+time.Second)
}

// isUnreachable is false for a replaced store, because a sealed disk would call its successor.
func (a *assessment) isUnreachable(storeID uint64) bool {
	return slices.ContainsFunc(a.topology.Nodes, func(node *nodepb.Node) bool {
		return node.StoreId == storeID && slices.Contains(a.plan.UnreachableNodes, node.Name)
	})
}

// listPossibleWitnesses returns the unreachable voters with which an unverified one may have deposited a seal, and how long that may last.
func (s inventory) listPossibleWitnesses(group uint32, isUnreachable func(storeID uint64) bool) (witnessIDs []uint64, maxLifetime time.Duration) {
	voters := slices.Concat(listVoterSets(s.findSurvivor(group).GetReplicas()[group])...)
	for _, storeID := range voters {
		lifetime := time.Duration(s.findStore(storeID).GetReplicas()[group].GetRemainingSealLifetime())
		if lifetime == 0 {
			continue
		}
		for _, witnessID := range voters {
			excludesWitness := func(holderID uint64) bool {
				return multiraft.ExcludesWitness(s.findStore(holderID).GetReplicas()[group], storeID, witnessID)
			}
			if isUnreachable(witnessID) && !slices.ContainsFunc(voters, excludesWitness) {
				witnessIDs, maxLifetime = append(witnessIDs, witnessID), max(maxLifetime, lifetime)
			}
		}
	}
	return witnessIDs, maxLifetime
}
