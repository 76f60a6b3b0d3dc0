package recovery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/store"
)

// forwardingState holds the values whose change requires a shard to send its shared revocations to another one again.
type forwardingState struct{ sourceTerm, targetEpoch, completedMergeCount uint64 }

// forwardSharedRevocations sends the shared revocations of the shards that this store leads to each shard whose loss is accepted,
// until ctx ends. The acceptance misses those of a shard that is down, or that gets its own lost revocations later.
func (m *Manager) forwardSharedRevocations(ctx context.Context) {
	// forwarded is keyed by source and target shard. A restart or another leader repeats the rows, which changes nothing.
	forwarded := map[[2]uint32]forwardingState{}
	for loggedError := ""; wakeup.Sleep(ctx, mergeRetryDelay); {
		var err error
		shards := m.options.Topology.Get().GetShards()
		for target := range uint32(len(shards)) {
			if shards[target].Epoch == 0 {
				continue
			}
			pending := map[uint32]forwardingState{}
			for source := range uint32(len(shards)) {
				state := forwardingState{m.getLeaderTerm(source), shards[target].Epoch, m.options.Store.GetCompletedMergeCount()}
				if source != target && state.sourceTerm >= max(shards[source].Epoch, 1) && forwarded[[2]uint32{source, target}] != state {
					pending[source] = state
				}
			}
			if len(pending) == 0 {
				continue
			}
			sentSources, sendErr := m.forwardToShard(ctx, target, shards[target].Epoch, slices.Sorted(maps.Keys(pending)))
			for _, source := range sentSources {
				forwarded[[2]uint32{source, target}] = pending[source]
			}
			if sendErr != nil {
				err = errors.Join(err, fmt.Errorf("forward the revocations of other shards: shard=%d: %w", target, sendErr))
			}
		}
		m.logNewError(ctx, &loggedError, err)
	}
}

// getLeaderTerm returns zero unless this store leads the shard. The leader of another term may have merged revocations.
func (m *Manager) getLeaderTerm(shard uint32) uint64 {
	if replica := m.options.Store.Host().Replica(store.GetGroup(shard)); replica != nil {
		if status := replica.Status(); status.IsLeader {
			return status.Term
		}
	}
	return 0
}

// forwardToShard returns those of sources whose shared revocations target has. It sends none during a quarantine, which may end without a loss.
func (m *Manager) forwardToShard(ctx context.Context, target uint32, epoch uint64, sources []uint32) (sentSources []uint32, err error) {
	if m.findLeader(target, epoch) == "" {
		return nil, nil
	}
	callCtx, cancel := context.WithTimeout(ctx, mergeCallTimeout)
	defer cancel()
	row, err := m.mergeOnLeader(callCtx, &nodepb.MergeRevocationsRequest{Shard: target, Epoch: epoch})
	if err != nil || registry.GetQuarantinedThrough(row) != 0 {
		return nil, err
	}
	recoveries := slices.DeleteFunc(slices.Clone(registry.ListRecoveries(row)), func(recovery *logentry.RecoveryRow) bool {
		return recovery.GetTrusted() && len(registry.ListUnconfirmedVoters(recovery)) == 0
	})
	if len(recoveries) == 0 {
		return sources, nil
	}
	for _, source := range sources {
		if sourceErr := m.forwardFromShard(ctx, source, target, epoch, recoveries); sourceErr != nil {
			err = errors.Join(err, fmt.Errorf("source=%d: %w", source, sourceErr))
		} else {
			sentSources = append(sentSources, source)
		}
	}
	return sentSources, err
}

func (m *Manager) forwardFromShard(ctx context.Context, source, target uint32, epoch uint64, recoveries []*logentry.RecoveryRow) error {
	callCtx, cancel := context.WithTimeout(ctx, mergeCallTimeout)
	defer cancel()
	// After this entry, a new leader has committed those of its predecessors.
	if _, err := (&peerService{manager: m}).GetShardRecovery(callCtx, &nodepb.GetShardRecoveryRequest{Shard: source}); err != nil {
		return err
	}
	rows, afterTime := sharedRevocations{}, int64(math.MaxInt64)
	for _, recovery := range recoveries {
		after, _ := registry.GetSharedLossInterval(recovery)
		afterTime = min(afterTime, after)
	}
	if err := m.options.Store.ScanCommittedSharedRevocations(callCtx, source, afterTime, rows.addRow); err != nil || len(rows) == 0 {
		return err
	}
	for _, recovery := range recoveries {
		after, through := registry.GetSharedLossInterval(recovery)
		if err := m.sendSharedRevocations(ctx, target, epoch, after, through, rows.listSorted()); err != nil {
			return err
		}
	}
	return nil
}
