package store

import (
	"cmp"
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/store/statedb"
)

// identifyCopy returns the vault copy that the caller's certificate names.
func (s *Store) identifyCopy(ctx context.Context) (string, error) {
	identity, err := s.options.IdentifyCaller(ctx)
	if err != nil {
		return "", status.Error(codes.Unauthenticated, err.Error())
	}
	if identity.Copy == "" {
		return "", status.Errorf(codes.PermissionDenied, "identity=%s names no vault copy", identity)
	}
	return identity.Copy, nil
}

// MergeCopyRevocations commits registry.MergeRevocations for the calling vault copy, on the shard's leader.
func (s *Store) MergeCopyRevocations(ctx context.Context, request *nodepb.MergeRevocationsRequest) (*logentry.RecoveryRow, error) {
	copyName, err := s.identifyCopy(ctx)
	if err != nil {
		return nil, err
	}
	return s.mergeRevocations(ctx, request, logentry.CopyPrincipalPrefix+copyName, copyName)
}

// MergeReplicaRevocations commits registry.MergeRevocations for the calling store, on the shard's leader.
func (s *Store) MergeReplicaRevocations(ctx context.Context, request *nodepb.MergeRevocationsRequest) (*logentry.RecoveryRow, error) {
	identity, err := s.options.IdentifyCaller(ctx)
	if err != nil {
		return nil, status.Error(codes.Unauthenticated, err.Error())
	}
	return s.mergeRevocations(ctx, request, logentry.StorePrincipalPrefix+cmp.Or(request.GetRelayedFor(), identity.Name), "")
}

func (s *Store) mergeRevocations(ctx context.Context, request *nodepb.MergeRevocationsRequest, principal, copyName string) (*logentry.RecoveryRow, error) {
	task, err := s.prepareLostRevocations(ctx, request, principal)
	if err != nil {
		return nil, err
	}
	var row *logentry.RecoveryRow
	task.ByteCount += request.SizeVT()
	task.Evaluate = func(reader registry.Reader, environment registry.Environment) (outcome registry.Outcome, err error) {
		outcome, row, err = registry.MergeRevocations(reader, environment, request, copyName)
		return outcome, err
	}
	if err := s.submitLostRevocations(ctx, request, task); err != nil {
		return nil, err
	}
	if request.GetComplete() {
		s.completedMergeCount.Add(1)
	}
	return row, nil
}

// GetCompletedMergeCount returns how often a vault copy or an abandoned replica has sent this process its last revocation.
func (s *Store) GetCompletedMergeCount() uint64 { return s.completedMergeCount.Load() }

// lostRevocationsRequest holds revocations that a shard may have lost.
type lostRevocationsRequest interface {
	GetShard() uint32
	GetRevocations() []*logentry.Row
	GetLatestCommitTimes() []int64
}

// prepareLostRevocations applies registry.BoundLostRevocations to the request, and returns its task without Evaluate.
func (s *Store) prepareLostRevocations(ctx context.Context, request lostRevocationsRequest, principal string) (Task, error) {
	task := buildControlTask(principal)
	if task.ByteCount = len(request.GetRevocations()) * operationOverheadBytes; len(request.GetLatestCommitTimes()) == 0 {
		return task, nil
	}
	if err := s.waitForCommittedEntries(ctx, request.GetShard()); err != nil {
		return task, err
	}
	return task, s.readView(request.GetShard(), func(view *statedb.View) error {
		return registry.BoundLostRevocations(view, request.GetRevocations(), request.GetLatestCommitTimes())
	})
}

// ListLostTombstones is registry.ListLostTombstones on the shard's leader.
func (s *Store) ListLostTombstones(ctx context.Context, shard uint32, rows []*logentry.Row) (tombstones map[uint32][]*logentry.Row, err error) {
	if err := s.waitForCommittedEntries(ctx, shard); err != nil {
		return nil, err
	}
	err = s.readView(shard, func(view *statedb.View) (err error) {
		tombstones, err = registry.ListLostTombstones(view, rows, s.options.Topology.Get().GetShardCount())
		return err
	})
	return tombstones, err
}

// ScanCommittedSharedRevocations is registry.ScanSharedRevocations on the shard's leader.
func (s *Store) ScanCommittedSharedRevocations(ctx context.Context, shard uint32, afterTime int64, visit func(*logentry.Row) error) error {
	if err := s.waitForCommittedEntries(ctx, shard); err != nil {
		return err
	}
	return s.readView(shard, func(view *statedb.View) error {
		return registry.ScanSharedRevocations(view, afterTime, visit)
	})
}

// ScanSharedRevocations answers request for every shard. An applied row has committed, so the replica need not be able to serve.
func (s *Store) ScanSharedRevocations(ctx context.Context, request *nodepb.ReadSharedRevocationsRequest, visit func(*logentry.Row) error) error {
	if err := s.openViews.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.openViews.Release(1)
	for shard := range s.options.Topology.Get().GetShardCount() {
		view, err := s.db.NewView(shard)
		if err == nil {
			err = registry.ScanSharedRevocations(view, request.GetAfterTime(), visit)
			if err == nil && request.GetIncludesUndated() {
				err = registry.ScanUndatedPrefixes(view, visit)
			}
			view.Close()
		}
		if err != nil {
			return convertReadError(err)
		}
	}
	return nil
}
