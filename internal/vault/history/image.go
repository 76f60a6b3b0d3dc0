package history

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/retention"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// ErrRedundantImage reports an image from a store or another copy that the vault has no need for. No hash chain
// covers the rows of an image, so one must never replace a state that the vault knows.
var ErrRedundantImage = errors.New("the state is already known")

// RowBatches is the content of an image. It is complete if it ends without an error.
type RowBatches = iter.Seq2[[]*logentry.Row, error]

// ImageContent is an image from the stores or another copy, or the first state of an epoch.
type ImageContent struct {
	Position *logentry.Position
	Rows     RowBatches
	// Checked says that two stores agree on the rows, or that IsStateChecked holds for the state that they were read from.
	Checked bool
}

func (c ImageContent) describe() *vaultpb.Image {
	return &vaultpb.Image{Position: c.Position, Imported: true, Checked: c.Checked}
}

// BuildImage writes an image of the newest finalized position from the vault's own history, so that the history
// before it can expire. It does nothing if that position has an image, or its state is not checked yet.
func (s *Shard) BuildImage(ctx context.Context) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	if err := s.chain.completeFailedCommit(ctx); err != nil {
		return err
	}
	committed, _ := s.chain.getCommitted()
	if sequence := getHead(committed).GetSequence(); s.IsRestorable(sequence) && !s.IsStateChecked(sequence) {
		return nil
	}
	return s.buildImage(ctx, &vaultpb.Image{Position: getHead(committed), Checked: true})
}

// buildImage writes image from the state at its position. The caller holds maintenanceMutex.
func (s *Shard) buildImage(ctx context.Context, image *vaultpb.Image) error {
	position := image.GetPosition()
	rows := func(yield func([]*logentry.Row, error) bool) {
		for batch, err := range s.ReadAllRows(ctx, position.GetSequence()) {
			byteCount := 0
			for _, row := range batch {
				byteCount += row.SizeVT()
			}
			if !yield(batch, cmp.Or(err, s.archive.waitForMaintenanceRate(ctx, byteCount))) {
				return
			}
		}
	}
	return s.writeImage(ctx, image, rows, func(*vaultpb.ShardState) {})
}

// AddImage stores an image of a position that is archived or lies in a gap, and is not restorable.
func (s *Shard) AddImage(ctx context.Context, content ImageContent) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	if err := s.chain.completeFailedCommit(ctx); err != nil {
		return err
	}
	position := content.Position
	isInGap := slices.ContainsFunc(s.ListGaps(), func(gap Gap) bool {
		return gap.After.GetSequence() < position.GetSequence() && position.GetSequence() < gap.Last.GetSequence()
	})
	if err := s.CheckPosition(ctx, position); err != nil && !isInGap {
		return err
	}
	if s.IsRestorable(position.GetSequence()) {
		return fmt.Errorf("add image: sequence=%d: %w", position.GetSequence(), ErrRedundantImage)
	}
	return s.importImage(ctx, content, func(state *vaultpb.ShardState, offered *lineage) {
		dropRedundantImports(state)
		// The image may be of an epoch that this copy missed entirely.
		for _, gap := range listGaps(state) {
			if gap.Last.GetSequence() == position.GetSequence() && offered.recovery.GetStartSequence() > gap.After.GetSequence() {
				s.signBoundary(state, gap.After, position)
				if position.GetSequence() < state.GetSkippedEpochsEnd() {
					s.insertEpoch(state, position)
				}
			}
		}
	})
}

// AddHeadImage stores a store's image. One beyond the head becomes the head and leaves a gap before it. Any
// other is accepted only while the head is not restorable. With a pending epoch it must be beyond the head, and
// it starts that epoch. Without one, an image of another epoch or cluster gives ErrFork.
func (s *Shard) AddHeadImage(ctx context.Context, content ImageContent) error {
	if err := cmp.Or(s.Finalize(ctx), s.chain.completeFailedCommit(ctx)); err != nil {
		return err
	}
	position, head, epoch := content.Position, s.GetHead(), s.GetState().GetPendingEpoch()
	if epoch == nil {
		if err := s.CheckReplicaPosition(position); err != nil {
			return err
		}
		content.Rows = s.requireContinuation(ctx, content.Rows)
	}
	switch isBeyondHead := position.GetSequence() > head.GetSequence(); {
	case epoch != nil:
	case s.GetState().GetHeadForked():
		return s.CheckFork()
	case !isBeyondHead && s.IsRestorable(head.GetSequence()):
		return fmt.Errorf("add image: sequence=%d head=%d: %w", position.GetSequence(), head.GetSequence(), ErrRedundantImage)
	case !isBeyondHead:
		return s.AddImage(ctx, content)
	}
	if err := checkBeyondHead(position, head); err != nil {
		return err
	}
	return s.importImage(ctx, content, func(state *vaultpb.ShardState, _ *lineage) {
		if epoch != nil {
			state.PendingEpoch, state.HeadForked, state.ForkedGapSequence = nil, false, 0
			state.Epochs = append(state.Epochs, &vaultpb.Epoch{
				Operator: epoch.GetOperator(), OpenTime: epoch.GetOpenTime(), Sequence: position.GetSequence(),
			})
			s.signBoundary(state, head, position)
		}
	})
}

// AddAcceptedImage stores another copy's image beyond the head, which leaves a gap. It ends a fork, because that copy
// has an epoch beyond the head: a vault operator has accepted the stores' history there. If the image starts an epoch,
// this copy signs that too, so that the acceptance outlasts the copies on which it was given.
func (s *Shard) AddAcceptedImage(ctx context.Context, content ImageContent) error {
	return s.addAcceptedImage(ctx, content, false)
}

// AddNewestEpochImage is AddAcceptedImage for the first image of an epoch that follows others beyond the head.
func (s *Shard) AddNewestEpochImage(ctx context.Context, content ImageContent) error {
	return s.addAcceptedImage(ctx, content, true)
}

// CompleteSkippedEpochs signs that no other copy has anything of the gap for which MayHoldEpochs is set.
func (s *Shard) CompleteSkippedEpochs(ctx context.Context) (err error) {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	end := s.GetState().GetSkippedEpochsEnd()
	var latest *logentry.RecoveryRow
	if s.IsRestorable(end) {
		if latest, err = s.ReadRecovery(ctx, end); err != nil {
			return err
		}
	}
	return s.chain.commitState(ctx, func(state *vaultpb.ShardState) error {
		state.SkippedEpochsEnd = 0
		s.narrowBoundaryBefore(state, end, latest)
		return nil
	})
}

func (s *Shard) insertEpoch(state *vaultpb.ShardState, position *logentry.Position) {
	state.Epochs = append(state.Epochs, &vaultpb.Epoch{OpenTime: s.options.Clock.Now().UnixNano(), Sequence: position.GetSequence()})
	slices.SortStableFunc(state.Epochs, func(left, right *vaultpb.Epoch) int { return cmp.Compare(left.GetSequence(), right.GetSequence()) })
}

func (s *Shard) addAcceptedImage(ctx context.Context, content ImageContent, skipsEpochs bool) error {
	if err := cmp.Or(s.Finalize(ctx), s.chain.completeFailedCommit(ctx)); err != nil {
		return err
	}
	position, head := content.Position, s.GetHead()
	if err := checkBeyondHead(position, head); err != nil {
		return fmt.Errorf("%w: %w", ErrFork, err)
	}
	archived, err := s.readLineage(ctx)
	if err != nil {
		return err
	}
	return s.importImage(ctx, content, func(state *vaultpb.ShardState, offered *lineage) {
		if skipsEpochs {
			state.SkippedEpochsEnd = position.GetSequence()
		}
		if skipsEpochs || state.GetHeadForked() || offered.recovery.GetStartSequence() > head.GetSequence() || offered.differsFrom(archived) {
			s.insertEpoch(state, position)
		}
		state.HeadForked = false
	})
}

func checkBeyondHead(position, head *logentry.Position) error {
	if position.GetSequence() <= head.GetSequence() || position.GetSequence() > maxSequence ||
		position.GetCommitTime() <= head.GetCommitTime() || len(position.GetHash()) != sha256.Size {
		return fmt.Errorf("sequence=%d commit_time=%d hash=%x, expected a position after sequence=%d commit_time=%d",
			position.GetSequence(), position.GetCommitTime(), position.GetHash(), head.GetSequence(), head.GetCommitTime())
	}
	return nil
}

// importImage is writeImage for an image that may end an epoch boundary.
func (s *Shard) importImage(ctx context.Context, content ImageContent, update func(*vaultpb.ShardState, *lineage)) error {
	var offered lineage
	return s.writeImage(ctx, content.describe(), offered.observeRows(content.Rows), func(state *vaultpb.ShardState) {
		update(state, &offered)
		s.narrowBoundaryBefore(state, content.Position.GetSequence(), &offered.recovery)
	})
}

// writeImage commits one manifest per segment, and a last one that declares the image complete.
func (s *Shard) writeImage(ctx context.Context, image *vaultpb.Image, rows RowBatches, update func(*vaultpb.ShardState)) error {
	position := image.GetPosition()
	// Two images of one sequence have the same index keys, so either could hide the rows of the other.
	if _, isBeingWritten := s.unfinishedImages.LoadOrStore(position.GetSequence(), nil); isBeingWritten {
		return fmt.Errorf("write image: sequence=%d: %w", position.GetSequence(), ErrRedundantImage)
	}
	defer s.unfinishedImages.Delete(position.GetSequence())
	if err := s.chain.completeFailedCommit(ctx); err != nil {
		return err
	}
	if slices.ContainsFunc(s.GetState().GetImages(), func(listed *vaultpb.Image) bool {
		return listed.GetPosition().GetSequence() == position.GetSequence()
	}) {
		return nil
	}
	s.segments.unfinishedImageCount.Add(1)
	defer s.segments.unfinishedImageCount.Add(-1)
	var err error
	if image.Id, err = s.segments.allocateSegmentID(); err != nil {
		return err
	}
	writer := imageWriter{store: s.segments, image: image}
	defer func() {
		if writer.staged != nil {
			writer.staged.discard()
		}
	}()
	for batch, err := range rows {
		if err == nil {
			err = writer.append(ctx, batch)
		}
		if err != nil {
			return fmt.Errorf("write image: shard=%d sequence=%d: %w", s.number, position.GetSequence(), err)
		}
	}
	if err := writer.finalizeSegment(ctx); err != nil {
		return err
	}
	return s.chain.commitState(ctx, func(state *vaultpb.ShardState) error {
		now, _ := s.chain.guard.Observe()
		image.CreateTime = cmp.Or(image.GetCreateTime(), now.UnixNano())
		state.Images = append(state.Images, image)
		slices.SortStableFunc(state.Images, func(left, right *vaultpb.Image) int {
			return cmp.Compare(left.GetPosition().GetSequence(), right.GetPosition().GetSequence())
		})
		state.Extents = addExtent(state.GetExtents(), position, position)
		update(state)
		return nil
	})
}

// dropRedundantImports removes each imported image that the entries now reach from a checked image, and the later
// images of its extent, which were built on it. Otherwise a store could claim a truncation, send forged rows, and let
// the backfill hide that there ever was a gap.
func dropRedundantImports(state *vaultpb.ShardState) {
	var kept []*vaultpb.Image
	var extentAfterImport *vaultpb.Extent
	for _, image := range state.GetImages() {
		extent := findExtent(state, image.GetPosition().GetSequence())
		if first := findFirstImage(state, extent); image.GetImported() && first != image && !retention.NeedsCheck(first) {
			extentAfterImport = extent
		}
		if extent != extentAfterImport {
			kept = append(kept, image)
		}
	}
	state.Images = kept
}

type imageWriter struct {
	store  *segmentStore
	image  *vaultpb.Image
	staged *stagedSegment
}

func (w *imageWriter) append(ctx context.Context, rows []*logentry.Row) error {
	items := make([][]byte, 0, len(rows))
	for _, row := range rows {
		if len(row.GetKey()) == 0 {
			return errors.New("a row has an empty key")
		} else if IsIndexed(logentry.KindOf(row.GetKey())) {
			items = append(items, mustMarshal(row))
		}
	}
	release, err := w.store.archive.reserveFrameSpace(items)
	defer release()
	if err != nil || len(items) == 0 {
		return err
	}
	if w.staged == nil {
		if w.staged, err = w.store.createSegment(w.image.GetPosition(), temporarySuffix); err != nil {
			return err
		}
		w.staged.descriptor.ImageId = w.image.GetId()
	}
	if err := w.staged.appendFrame(items, nil, w.image.GetPosition()); err != nil || !w.staged.isFull() {
		return err
	}
	return w.finalizeSegment(ctx)
}

func (w *imageWriter) finalizeSegment(ctx context.Context) error {
	if w.staged == nil {
		return nil
	}
	if err := w.staged.finalize(ctx); err != nil {
		return err
	}
	w.staged = nil
	w.image.SegmentCount++
	return nil
}
