package history

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/tessaly/registry/internal/logentry"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// Backfill fills the gap that starts after afterSequence from batches of consecutive encoded entries, and stops
// reading at its end. Only the last entry's hash can prove a source forked, so nothing is indexed or sealed before
// the batches end. After ErrFork it keeps nothing; after any other error, the entries before it.
func (s *Shard) Backfill(ctx context.Context, afterSequence uint64, batches iter.Seq2[[][]byte, error]) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	gaps := s.ListGaps()
	index := slices.IndexFunc(gaps, func(gap Gap) bool { return gap.After.GetSequence() == afterSequence })
	if index < 0 {
		return nil
	}
	filler := gapFiller{shard: s, position: gaps[index].After, end: gaps[index].Last}
	defer func() {
		for _, staged := range filler.segments {
			staged.discard()
		}
	}()
	err := filler.receive(batches)
	if errors.Is(err, ErrFork) {
		return err
	}
	return cmp.Or(filler.commit(ctx), err)
}

type gapFiller struct {
	shard         *Shard
	position, end *logentry.Position
	segments      []*stagedSegment
}

func (f *gapFiller) receive(batches iter.Seq2[[][]byte, error]) error {
	for batch, err := range batches {
		if err == nil {
			err = f.append(batch[:min(uint64(len(batch)), f.end.GetSequence()-f.position.GetSequence())])
		}
		if err != nil || f.position.GetSequence() == f.end.GetSequence() {
			return err
		}
	}
	return nil
}

func (f *gapFiller) append(batch [][]byte) error {
	_, last, err := decodeChain(f.position, batch)
	if err == nil && last.GetSequence() == f.end.GetSequence() {
		err = checkSamePosition(last, f.end)
	}
	if err = cmp.Or(err, f.shard.archive.checkFreeSpace()); err != nil || len(batch) == 0 {
		return err
	}
	if len(f.segments) == 0 || f.segments[len(f.segments)-1].file == nil {
		staged, err := f.shard.createSegment(f.position, temporarySuffix)
		if err != nil {
			return err
		}
		f.segments = append(f.segments, staged)
	}
	staged := f.segments[len(f.segments)-1]
	frame, err := staged.writeFrame(batch)
	if err != nil {
		return err
	}
	if f.position, staged.descriptor.EndOffset = last, frame.EndOffset; staged.isFull() {
		staged.closeFile()
	}
	return nil
}

func (f *gapFiller) commit(ctx context.Context) error {
	options := f.shard.options
	for _, staged := range f.segments {
		content, err := readFile(options.FS, staged.path)
		if err == nil {
			err = options.scanFrames(ctx, staged.descriptor.GetHeader(), content, staged.descriptor.GetEndOffset(), true, staged.addFrame)
		}
		if err == nil {
			err = staged.seal(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// MarkGapPermanent signs that no store and no other copy has the entries of gap.
func (s *Shard) MarkGapPermanent(ctx context.Context, gap Gap) error {
	return s.commitState(ctx, func(state *vaultpb.ShardState) error {
		// A record that overlaps this gap describes an earlier form of it.
		state.PermanentGaps = append(slices.DeleteFunc(state.GetPermanentGaps(), func(signed *vaultpb.PermanentGap) bool {
			return signed.GetAfter().GetSequence() < gap.Last.GetSequence() && gap.After.GetSequence() < signed.GetLast().GetSequence()
		}), &vaultpb.PermanentGap{After: gap.After, Last: gap.Last, CreateTime: s.options.Clock.Now().UnixNano()})
		return nil
	})
}
