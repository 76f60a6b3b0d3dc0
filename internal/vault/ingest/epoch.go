package ingest

import (
	"context"
	"slices"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
)

// crossEpochBoundary starts the epoch that an operator has opened. If it can derive the state that the epoch continues
// from, it starts at the epoch's first position. Otherwise it starts at a store's present, and the earlier entries are backfilled.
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
	var source *epochSource
	index := slices.IndexFunc(recoveries, func(recovery *logentry.RecoveryRow) bool {
		if head := f.shard.GetHead(); recovery.GetStartSequence() > head.GetSequence() && recovery.GetStartTime() > head.GetCommitTime() {
			source = f.findSource(ctx, recovery)
		}
		return source != nil
	})
	if index < 0 {
		return f.takeStoreImage(ctx)
	}
	operator, recovery := f.shard.GetState().GetPendingEpoch().GetOperator(), recoveries[index]
	if err := f.observeImage(TaskFollow, f.shard.AddHeadImage)(ctx, f.readEpochImage(ctx, source, recoveries[:index+1])); err != nil {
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

// deriveEpochImage gives the entries after start an image, if an epoch starts there and the archive has its source. They
// may have no restorable state, so the recovery is looked up in the later ones.
func (f *follower) deriveEpochImage(ctx context.Context, start *logentry.Position) (isAdded bool, err error) {
	for _, interval := range f.shard.ListIntervals() {
		if interval.FirstSequence <= start.GetSequence() {
			continue
		}
		latest, err := f.shard.ReadRecovery(ctx, interval.FirstSequence)
		if err != nil {
			return false, err
		}
		recoveries := registry.ListRecoveries(latest)
		index := slices.IndexFunc(recoveries, func(recovery *logentry.RecoveryRow) bool { return recovery.GetStartSequence() == start.GetSequence() })
		if index < 0 {
			continue
		}
		if source := f.findArchivedSource(ctx, recoveries[index]); source != nil {
			return true, f.shard.AddImage(ctx, f.readEpochImage(ctx, source, recoveries[:index+1]))
		}
	}
	return false, nil
}
