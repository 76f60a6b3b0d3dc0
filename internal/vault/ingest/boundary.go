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

// takeEpochImage starts an epoch with the image that take may add. The shard acknowledges nothing until it has also taken the entries
// before that image, which the stores would otherwise discard.
func (f *follower) takeEpochImage(ctx context.Context, take func(context.Context) error) error {
	f.isCrossingEpoch.Store(true)
	defer f.isCrossingEpoch.Store(false)
	before := f.shard.GetHead().GetSequence()
	if err := take(ctx); err != nil || f.shard.GetHead().GetSequence() == before {
		return err
	}
	gaps := f.shard.ListGaps()
	if len(gaps) == 0 {
		return nil
	}
	return f.narrowEpochBoundary(ctx, gaps[len(gaps)-1])
}

func (g *Ingester) isCrossingEpoch(shard *history.Shard) bool {
	return slices.ContainsFunc(g.listFollowers(), func(f *follower) bool { return f.shard == shard && f.isCrossingEpoch.Load() })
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
	if len(ends) == 0 {
		return nil
	}
	after := boundary.After.GetSequence()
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

// deriveEpochImage gives an epoch's first entries, which end before sequence, an image once the archive has their source.
func (f *follower) deriveEpochImage(ctx context.Context, start *logentry.Position, sequence uint64) (isAdded bool, err error) {
	if !f.shard.IsRestorable(sequence) {
		return false, nil
	}
	latest, err := f.shard.ReadRecovery(ctx, sequence)
	recoveries := registry.ListRecoveries(latest)
	index := slices.IndexFunc(recoveries, func(recovery *logentry.RecoveryRow) bool { return recovery.GetStartSequence() == start.GetSequence() })
	if err != nil || index < 0 || !f.hasSource(ctx, recoveries[index]) {
		return false, err
	}
	return true, f.shard.AddImage(ctx, f.readEpochImage(ctx, recoveries[:index+1]))
}
