package ingest

import (
	"context"
	"errors"
	"slices"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/vault/history"
)

// isBoundaryAtHead reports whether gap ends with an epoch's image that no entry follows yet. The shard then acknowledges nothing,
// because the stores would discard the entries that narrowEpochBoundary has yet to take. The signed state decides, so a crash skips nothing.
func isBoundaryAtHead(gap history.Gap, head uint64) bool {
	return gap.EpochBoundary && !gap.MayHoldEpochs && gap.Last.GetSequence() == head
}

// narrowBoundaryAtHead must precede each attempt to extend the head.
func (f *follower) narrowBoundaryAtHead(ctx context.Context) error {
	head := f.shard.GetHead().GetSequence()
	if gaps := f.shard.ListGaps(); len(gaps) > 0 && isBoundaryAtHead(gaps[len(gaps)-1], head) && f.shard.IsRestorable(head) {
		return f.narrowEpochBoundary(ctx, gaps[len(gaps)-1])
	}
	return nil
}

// narrowEpochBoundary takes the entries that lead to the image after a boundary, and to the source of each recovery inside it,
// whose hash is in that image. What is still missing before a source is then an ordinary gap, which stays open for an absent store.
func (f *follower) narrowEpochBoundary(ctx context.Context, boundary history.Gap) error {
	latest, err := f.shard.ReadRecovery(ctx, boundary.Last.GetSequence())
	if err != nil {
		return err
	}
	var ends []*logentry.Position
	for _, recovery := range registry.ListRecoveries(latest) {
		if source := recovery.GetSourceEnd().GetPosition(); source.GetSequence() > boundary.After.GetSequence() {
			ends = append(ends, source)
		}
	}
	after := boundary.After.GetSequence()
	// An interrupted call may have reached the source, but not the entries between the epoch's start and the image.
	lacksFirstEntries := after > 0 && latest.GetSourceEnd().GetPosition().GetSequence() == after && latest.GetStartSequence() < boundary.Last.GetSequence()
	if len(ends) == 0 && !lacksFirstEntries {
		return nil
	}
	for _, end := range append(ends, boundary.Last) {
		if err := f.backfillThrough(ctx, after, end); err != nil {
			return err
		}
		startsInGap := func(recovery *logentry.RecoveryRow) bool {
			return after < recovery.GetStartSequence() && recovery.GetStartSequence() <= end.GetSequence()
		}
		if _, err := f.shard.FindRunStart(end.GetSequence()); err != nil {
			// An empty copy cannot tell missing entries from expired ones.
			if after == 0 || slices.ContainsFunc(registry.ListRecoveries(latest), startsInGap) {
				continue
			}
			if isSplit, err := f.shard.SplitGap(ctx, end); err != nil {
				return err
			} else if !isSplit {
				continue
			}
		}
		after = end.GetSequence()
	}
	return nil
}

// backfillThrough takes, from the first store or copy that has it, a run that leads to end in the gap after afterSequence.
func (f *follower) backfillThrough(ctx context.Context, afterSequence uint64, end *logentry.Position) error {
	sources, _ := f.listSources()
	for _, source := range sources {
		request := &nodepb.PullEntriesRequest{Shard: f.shard.GetNumber(), FirstSequence: afterSequence + 1, RequiredSequence: end.GetSequence()}
		gap := history.Gap{After: &logentry.Position{Sequence: afterSequence}, Last: end}
		err := f.backfillEnd(ctx, gap, source, request)
		if err == nil || !isSourceFailure(err) && !errors.Is(err, history.ErrIncompleteRun) {
			return err
		}
	}
	return nil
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
		if index >= 0 && f.hasSource(ctx, recoveries[index]) {
			return true, f.shard.AddImage(ctx, f.readEpochImage(ctx, recoveries[:index+1]))
		}
	}
	return false, nil
}
