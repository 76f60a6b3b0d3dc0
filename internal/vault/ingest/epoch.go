package ingest

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/vault/history"
)

// crossEpochBoundary starts the epoch that an operator has opened. If the archive has the state that the epoch continues
// from, it starts at the epoch's first position, so that no write since the recovery is left out. Otherwise it starts at
// a store's present.
func (f *follower) crossEpochBoundary(ctx context.Context) error {
	latest, err := f.readLiveRecovery(ctx)
	if err != nil {
		return err
	}
	if err := f.readArchivedEpoch(ctx); err != nil {
		return err
	}
	switch forkErr := f.shard.CheckFork(); {
	case f.hasUnarchivedRecovery(latest.GetEpoch()):
	case forkErr == nil:
		// Without a pending epoch, the next image must continue the archive.
		return f.shard.WithdrawEpoch(ctx)
	case f.needsRecovery():
		return forkErr
	}
	recoveries := registry.ListRecoveries(latest)
	index := slices.IndexFunc(recoveries, func(recovery *logentry.RecoveryRow) bool { return f.canDeriveEpoch(ctx, recovery) })
	if index < 0 {
		return f.takeStoreImage(ctx)
	}
	operator, recovery := f.shard.GetState().GetPendingEpoch().GetOperator(), recoveries[index]
	if err := f.shard.AddHeadImage(ctx, f.readEpochImage(ctx, recoveries[:index+1])); err != nil {
		f.options.Logger.Warn("the epoch's first state was not derived from the archive", "shard", f.shard.GetNumber(), "epoch", recovery.GetEpoch(), "error", err)
		return f.takeStoreImage(ctx)
	}
	f.needsImage.Store(false)
	if recovery == latest {
		return nil
	}
	// The operator has accepted the stores' history, which includes the later epochs.
	return f.shard.OpenEpoch(ctx, operator)
}

// withdrawUnneededEpoch ends a pending epoch after a store has extended the head, unless those were the last entries of
// an earlier epoch. The stores' positions at the last poll cannot tell, since a recovery may have followed it.
func (f *follower) withdrawUnneededEpoch(ctx context.Context) error {
	if f.shard.GetState().GetPendingEpoch() == nil {
		return nil
	}
	if recovery, err := f.readLiveRecovery(ctx); err == nil && recovery.GetStartSequence() <= f.shard.GetHead().GetSequence() {
		return f.shard.WithdrawEpoch(ctx)
	}
	return nil
}

// readLiveRecovery returns the recovery row of the first replica that answers.
func (f *follower) readLiveRecovery(ctx context.Context) (row *logentry.RecoveryRow, err error) {
	ctx, cancel := context.WithTimeout(ctx, imageTimeout)
	defer cancel()
	replicas, _ := f.options.Stores.ListReplicas(f.shard.GetNumber())
	err = errNoReplica
	for _, replica := range replicas {
		if row, err = replica.Store.feed.ReadRecovery(ctx, &nodepb.ReadRecoveryRequest{Shard: f.shard.GetNumber()}); err == nil {
			return row, nil
		}
	}
	return nil, err
}

func (f *follower) canDeriveEpoch(ctx context.Context, recovery *logentry.RecoveryRow) bool {
	head := f.shard.GetHead()
	return recovery.GetStartSequence() > head.GetSequence() && recovery.GetStartTime() > head.GetCommitTime() && f.hasSource(ctx, recovery)
}

// hasSource reports whether the archive has the state that a recovery continues from.
func (f *follower) hasSource(ctx context.Context, recovery *logentry.RecoveryRow) bool {
	source := recovery.GetSourceEnd().GetPosition()
	return source != nil && f.shard.IsRestorable(source.GetSequence()) && f.shard.CheckPosition(ctx, source) == nil
}

// readEpochImage returns the first state of the last of recoveries: the archived rows of its source, with its recovery row.
// Later entries repeat the row's acceptance and merges.
func (f *follower) readEpochImage(ctx context.Context, recoveries []*logentry.RecoveryRow) history.ImageContent {
	first := proto.CloneOf(recoveries[len(recoveries)-1])
	first.AcceptedBy, first.Trusted, first.EarlierRecoveries = "", false, recoveries[:len(recoveries)-1]
	first.VaultCopies, first.MergedCopies, first.ReplacedCopies = nil, nil, nil
	source := first.GetSourceEnd().GetPosition().GetSequence()
	rows := history.NewScan(func(emit func([]*logentry.Row) error) error {
		for rows, err := range f.shard.ReadAllRows(ctx, source) {
			if err == nil {
				err = emit(slices.DeleteFunc(rows, func(row *logentry.Row) bool { return logentry.KindOf(row.GetKey()) == logentry.KindRecovery }))
			}
			if err != nil {
				return err
			}
		}
		value, err := first.MarshalVT()
		if err != nil {
			return err
		}
		return emit([]*logentry.Row{{Key: logentry.SingletonKey(logentry.KindRecovery), Value: value}})
	})
	return history.ImageContent{Position: logentry.ComputeEpochStart(recoveries[len(recoveries)-1]), Rows: rows, Checked: f.shard.IsStateChecked(source)}
}
