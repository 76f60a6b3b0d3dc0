package recovery

import (
	"context"
	"maps"
	"slices"
	"strings"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/cluster/placement"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/store"
)

// A shard outside an acceptance may have the only copy of a shared revocation that an accepted shard has lost. If it has been
// recovered too, that copy may still be in the vault or in an abandoned replica, which cannot send it before the shard serves.

// checkOtherShards fails unless the replicas of stores have the revocations of every shard outside the request.
func (m *Manager) checkOtherShards(ctx context.Context, stores inventory, request *tessalyv1.AcceptLossRequest) error {
	if !request.AllowMissingCopies {
		if err := m.checkOtherShardsLed(stores, request.Epochs); err != nil {
			return err
		}
	}
	recovered, withPendingCopies := map[uint32]uint64{}, map[uint32]uint64{}
	for index, placed := range m.options.Topology.Get().GetShards() {
		shard, group := uint32(index), store.GetGroup(uint32(index))
		if placed.Epoch == 0 || request.Epochs[shard] != 0 || stores.isLost(group, placed, false) {
			continue
		}
		recovered[shard] = placed.Epoch
		switch copies := stores.listUnincludedCopies(shard, placed.Epoch); {
		case request.WithoutVault || len(copies) == 0:
		case placed.Recovery != nil:
			return newPendingCopiesError(shard, copies)
		default:
			withPendingCopies[shard] = placed.Epoch
		}
	}
	if err := stores.checkMerged(recovered, nil); err != nil {
		return err
	}
	recoveries, err := m.readRecoveries(ctx, withPendingCopies)
	if err != nil {
		return apierror.New(reasonUnavailable, "%v", err)
	}
	for _, shard := range slices.Sorted(maps.Keys(recoveries)) {
		row := recoveries[shard]
		if copies := registry.ListPendingCopies(row, stores.listUnincludedCopies(shard, row.Epoch)); len(copies) > 0 && registry.GetQuarantinedThrough(row) != 0 {
			return newPendingCopiesError(shard, copies)
		}
	}
	return nil
}

func newPendingCopiesError(shard uint32, copies []string) error {
	return apierror.New(reasonUnavailable, "vault copies %v may have revocations of shard=%d that the accepted shards lost, and send them once it serves", copies, shard)
}

// checkOtherShardsLed fails unless one of stores leads each shard outside epochs. Its reachable followers may lack a revocation.
func (m *Manager) checkOtherShardsLed(stores inventory, epochs map[uint32]uint64) error {
	for index, placed := range m.options.Topology.Get().GetShards() {
		shard, group := uint32(index), store.GetGroup(uint32(index))
		if epochs[shard] != 0 || stores.hasLeader(group, placed) {
			continue
		}
		if !stores.lacksQuorum(group, placed, false) {
			return apierror.New(reasonUnavailable, "shard=%d may have revocations that the recovered shards lost, and has no leader yet", shard)
		}
		return apierror.New(reasonPrecondition, "shard=%d may have revocations that the recovered shards lost, and has no quorum: "+
			"unreachable_stores=%v; start them, recover that shard too, or set allow_missing_copies",
			shard, placement.NameStores(m.options.Topology, stores.listAbsent(placed.GetStoreIds())))
	}
	return nil
}

// listReachableCopies returns the vault copies that report the shard to one of the stores, sorted.
func (s inventory) listReachableCopies(shard uint32) (copies []string) {
	for _, answer := range s {
		for _, name := range answer.ReachableCopies {
			if !slices.Contains(answer.SilentCopies[shard].GetNames(), name) {
				copies = append(copies, name)
			}
		}
	}
	slices.Sort(copies)
	return slices.Compact(copies)
}

// listUnincludedCopies returns the reachable copies whose history of the shard the first state of epoch may lack.
func (s inventory) listUnincludedCopies(shard uint32, epoch uint64) []string {
	return slices.DeleteFunc(s.listReachableCopies(shard), func(name string) bool {
		return slices.ContainsFunc(s, func(answer *nodepb.InspectGroupsResponse) bool {
			seeded := answer.SeededEpochs[shard]
			return seeded.GetEpoch() == epoch && slices.Contains(seeded.GetIncludedCopies(), name)
		})
	})
}

// listIncludedCopies returns the reachable copies whose reported history of the shard ends before anything that the recovery may lack.
func (s inventory) listIncludedCopies(shard uint32, recovery *logentry.RecoveryRow) []string {
	isIncluded := map[string]bool{}
	for _, answer := range s {
		for _, head := range answer.VaultPositions {
			if name := strings.TrimPrefix(head.Witness, "vault:"); head.Shard == shard {
				wasIncluded, isKnown := isIncluded[name]
				isIncluded[name] = (wasIncluded || !isKnown) && head.Position.GetCommitTime() <= recovery.MissingSince &&
					head.Position.GetSequence() <= recovery.SourceEnd.GetCommittedSequence()
			}
		}
	}
	return slices.DeleteFunc(s.listReachableCopies(shard), func(name string) bool { return !isIncluded[name] })
}

// listSilentCopies returns nodepb.InspectGroupsResponse.SilentCopies.
func (m *Manager) listSilentCopies() map[uint32]*nodepb.CopyList {
	copies := map[uint32]*nodepb.CopyList{}
	for shard := range m.options.Topology.Get().GetShardCount() {
		if names := m.options.Store.ListSilentCopies(shard); len(names) > 0 {
			copies[shard] = &nodepb.CopyList{Names: names}
		}
	}
	return copies
}

// listSeededEpochs returns nodepb.InspectGroupsResponse.SeededEpochs.
func (m *Manager) listSeededEpochs() map[uint32]*nodepb.SeededEpoch {
	epochs := map[uint32]*nodepb.SeededEpoch{}
	for shard := range m.options.Topology.Get().GetShardCount() {
		if seeded := m.seededEpochs[shard].Load(); seeded != nil {
			epochs[shard] = seeded
		}
	}
	return epochs
}
