package recovery

import (
	"context"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
)

// mergeFunc commits a request on this store, which leads its shard.
type mergeFunc func(context.Context, *nodepb.MergeRevocationsRequest) (*logentry.RecoveryRow, error)

// mergeWithTombstones is merge that also gives a tombstone to each imported secret whose revocation was lost. That secret may have
// been imported again under another ID, on any shard. A sender repeats only the rows that the shard lacks, so the secrets' rows,
// which follow the revocations, are committed last.
func (m *Manager) mergeWithTombstones(ctx context.Context, request *nodepb.MergeRevocationsRequest, merge mergeFunc) (*logentry.RecoveryRow, error) {
	first := slices.IndexFunc(request.Revocations, func(row *logentry.Row) bool {
		return len(row.GetKey()) > 0 && logentry.KindOf(row.GetKey()) == logentry.KindSecretID
	})
	if first < 0 {
		return merge(ctx, request)
	}
	revocations := proto.CloneOf(request)
	revocations.Revocations, revocations.Complete = revocations.Revocations[:first], false
	if row, err := merge(ctx, revocations); err != nil || row.GetEpoch() != request.Epoch {
		return row, err
	}
	tombstones, err := m.options.Store.ListLostTombstones(ctx, request.Shard, request.Revocations[first:])
	if err != nil {
		return nil, err
	}
	for _, shard := range slices.Sorted(maps.Keys(tombstones)) {
		if err := m.sendTombstones(ctx, shard, tombstones[shard]); err != nil {
			return nil, apierror.New(reasonUnavailable, "send tombstones to shard=%d: %v", shard, err)
		}
	}
	return merge(ctx, request)
}

// sendTombstones does nothing for a shard without a recovery, which still has the secrets' first aliases.
func (m *Manager) sendTombstones(ctx context.Context, shard uint32, rows []*logentry.Row) error {
	epoch := m.options.Topology.GetShardEpoch(shard)
	if epoch == 0 {
		return nil
	}
	_, err := m.mergeOnLeader(ctx, &nodepb.MergeRevocationsRequest{Shard: shard, Epoch: epoch, Revocations: rows})
	return err
}

// mergeOnLeader returns the recovery row after the request, which must be that of the request's epoch.
func (m *Manager) mergeOnLeader(ctx context.Context, request *nodepb.MergeRevocationsRequest) (*logentry.RecoveryRow, error) {
	leader, err := m.dialLeader(request.Shard, request.Epoch)
	if err != nil {
		return nil, err
	}
	row, err := leader.MergeRevocations(ctx, request)
	if err == nil && row.GetEpoch() != request.Epoch {
		return nil, apierror.New(reasonUnavailable, "the leader has epoch=%d, expected %d", row.GetEpoch(), request.Epoch)
	}
	return row, err
}
