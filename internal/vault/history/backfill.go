package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// ErrIncompleteRun reports entries that reach neither end of their gap, so that no archived hash vouches for them.
var ErrIncompleteRun = errors.New("the entries end before their gap does")

// StagingLimitError reports a run of entries that the data directory cannot hold until its end is verified.
type StagingLimitError struct {
	// EntryCount is the number of entries that fitted. It is at least one.
	EntryCount uint64
}

func (e *StagingLimitError) Error() string {
	return fmt.Sprintf("the data directory has room for only entry_count=%d of the run", e.EntryCount)
}

// Backfill fills the gap that starts after afterSequence from batches of consecutive encoded entries, and stops
// reading at its end. Only the last entry's hash can prove a source forked, so nothing is indexed or finalized before
// the batches end. After ErrFork it keeps nothing; after any other error, the entries before it. It also stops, without an
// error, when the entries take half of the free space that ingest has left.
func (s *Shard) Backfill(ctx context.Context, afterSequence uint64, batches iter.Seq2[[][]byte, error]) error {
	err := s.fillGap(ctx, afterSequence, (*gapFiller).receive, batches)
	if _, isLimit := errors.AsType[*StagingLimitError](err); isLimit {
		return nil
	}
	return err
}

// BackfillEnd is Backfill for entries that start anywhere in the gap. It keeps them only if they reach its end. No
// image precedes them, so they add to the record of who wrote what, but to no restorable interval. After a
// StagingLimitError the caller must offer a shorter run.
func (s *Shard) BackfillEnd(ctx context.Context, afterSequence uint64, batches iter.Seq2[[][]byte, error]) error {
	return s.fillGap(ctx, afterSequence, (*gapFiller).receiveEnd, batches)
}

func (s *Shard) fillGap(ctx context.Context, afterSequence uint64, receive func(*gapFiller, iter.Seq2[[][]byte, error]) error, batches iter.Seq2[[][]byte, error]) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	if err := s.chain.completeFailedCommit(ctx); err != nil {
		return err
	}
	gaps := s.ListGaps()
	index := slices.IndexFunc(gaps, func(gap Gap) bool { return gap.After.GetSequence() == afterSequence })
	if index < 0 {
		return nil
	}
	filler := gapFiller{store: s.segments, position: gaps[index].After, end: gaps[index].Last, maxBytes: s.archive.computeStagingLimit()}
	defer filler.discardSegments()
	err := receive(&filler, batches)
	if errors.Is(err, ErrFork) || errors.Is(err, ErrIncompleteRun) {
		return err
	}
	return cmp.Or(filler.commit(ctx), err)
}

type gapFiller struct {
	store         *segmentStore
	position, end *logentry.Position
	segments      []*stagedSegment
	// stagedBytes exceeds maxBytes by at most one batch.
	stagedBytes, maxBytes, stagedCount uint64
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

func (f *gapFiller) receiveEnd(batches iter.Seq2[[][]byte, error]) error {
	isStarted := false
	var sourceErr error
	err := f.receive(func(yield func([][]byte, error) bool) {
		for batch, err := range batches {
			if sourceErr = err; err == nil && len(batch) > 0 && !isStarted {
				isStarted, err = true, f.skipTo(batch[0])
			}
			if !yield(batch, err) {
				return
			}
		}
	})
	switch {
	case !isStarted || f.position.GetSequence() == f.end.GetSequence():
		return err
	case err == nil || sourceErr != nil:
		return errors.Join(ErrIncompleteRun, err)
	default:
		f.discardSegments()
		return err
	}
}

// skipTo moves the position to just before an entry of the gap.
func (f *gapFiller) skipTo(encoded []byte) error {
	before, err := ComputePositionBefore(encoded)
	switch {
	case err != nil:
		return err
	case before.GetSequence() < f.position.GetSequence() || before.GetSequence() >= f.end.GetSequence() || before.GetCommitTime() < f.position.GetCommitTime():
		return fmt.Errorf("%w: entry has sequence=%d commit_time=%d, expected one after sequence=%d commit_time=%d through sequence=%d", ErrFork,
			before.GetSequence()+1, before.GetCommitTime()+1, f.position.GetSequence(), f.position.GetCommitTime(), f.end.GetSequence())
	case before.GetSequence() > f.position.GetSequence():
		f.position = before
	}
	return nil
}

func (f *gapFiller) discardSegments() {
	for _, staged := range f.segments {
		staged.discard()
	}
	f.segments = nil
}

func (f *gapFiller) append(batch [][]byte) error {
	_, last, err := decodeChain(f.position, batch)
	if err == nil && last.GetSequence() == f.end.GetSequence() {
		err = checkSamePosition(last, f.end)
	} else if err == nil && last.GetCommitTime() > f.end.GetCommitTime() {
		err = fmt.Errorf("%w: sequence=%d has commit_time=%d, expected at most the gap's end, %d", ErrFork, last.GetSequence(), last.GetCommitTime(), f.end.GetCommitTime())
	}
	release, spaceErr := f.store.archive.reserveFrameSpace(batch)
	defer release()
	if err != nil || len(batch) == 0 {
		return cmp.Or(err, spaceErr)
	}
	// Other shards may be staging too.
	if f.stagedCount > 0 && errors.Is(spaceErr, ErrDiskFull) || f.stagedBytes > min(f.maxBytes, 2*min(f.store.archive.computeStagingLimit(), f.maxBytes)) {
		return &StagingLimitError{EntryCount: f.stagedCount}
	} else if spaceErr != nil {
		return spaceErr
	}
	for _, encoded := range batch {
		f.stagedBytes, f.stagedCount = f.stagedBytes+uint64(len(encoded)), f.stagedCount+1
	}
	if len(f.segments) == 0 || f.segments[len(f.segments)-1].file == nil {
		staged, err := f.store.createSegment(f.position, temporarySuffix)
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
	options := f.store.options
	for _, staged := range f.segments {
		content, err := readFile(options.FS, staged.path)
		if err == nil {
			err = options.scanFrames(ctx, staged.descriptor.GetHeader(), content, staged.descriptor.GetEndOffset(), true, staged.addFrame)
		}
		if err == nil {
			err = staged.finalize(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Encloses reports whether position is inside the gap, and is neither of its bounds.
func (g Gap) Encloses(position *logentry.Position) bool {
	return checkBeyondHead(position, g.After) == nil && checkBeyondHead(g.Last, position) == nil
}

// SplitGap divides gap at position, so that the entries after that can fill its second part. It does nothing unless position is inside.
func (s *Shard) SplitGap(ctx context.Context, gap Gap, position *logentry.Position) (isSplit bool, err error) {
	if !gap.Encloses(position) {
		return false, nil
	}
	return s.changeGap(ctx, gap, func(state *vaultpb.ShardState) { state.Extents = addExtent(state.GetExtents(), position, position) })
}

// changeGap signs change, unless the bounds of gap have changed since the caller listed it.
func (s *Shard) changeGap(ctx context.Context, gap Gap, change func(*vaultpb.ShardState)) (isChanged bool, err error) {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	if err := s.chain.completeFailedCommit(ctx); err != nil {
		return false, err
	}
	if committed, _ := s.chain.getCommitted(); !slices.ContainsFunc(listGaps(committed), gap.HasSameBounds) {
		return false, nil
	}
	return true, s.chain.commitState(ctx, func(state *vaultpb.ShardState) error {
		change(state)
		return nil
	})
}

// MarkGapPermanent signs that no store and no other copy has the entries of gap. It does nothing while
// RetryLostObjects may still fill it.
func (s *Shard) MarkGapPermanent(ctx context.Context, gap Gap) error {
	if s.lost.maySupply(s.GetState(), gap.overlapsContent) {
		return nil
	}
	s.logger.Error("no store and no other copy has the entries", "first_sequence", gap.After.GetSequence()+1, "last_sequence", gap.Last.GetSequence())
	return s.chain.commitState(ctx, func(state *vaultpb.ShardState) error {
		// A record that overlaps this gap describes an earlier form of it, unless it is an epoch boundary that ends later.
		state.PermanentGaps = append(slices.DeleteFunc(state.GetPermanentGaps(), func(signed *vaultpb.PermanentGap) bool {
			return signed.GetAfter().GetSequence() < gap.Last.GetSequence() && gap.After.GetSequence() < signed.GetLast().GetSequence() &&
				(!signed.GetEpochBoundary() || signed.GetLast().GetSequence() <= gap.Last.GetSequence())
		}), &vaultpb.PermanentGap{After: gap.After, Last: gap.Last, CreateTime: s.options.Clock.Now().UnixNano()})
		return nil
	})
}
