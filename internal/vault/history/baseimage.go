package history

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/retention"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// IsStateChecked reports whether the state at sequence is restorable, and rests on an image that needs no check.
func (r *Reader) IsStateChecked(sequence uint64) bool {
	image, err := findBase(r.GetState(), sequence)
	return err == nil && !retention.NeedsCheck(image)
}

// ListUnverifiedIntervals returns the parts of ListIntervals for which IsStateChecked is false. Each starts at an image that
// no history precedes, so nothing can show whether it is right, and ends before the next checked image.
func (r *Reader) ListUnverifiedIntervals() (unverified []Interval) {
	state := r.GetState()
	for _, interval := range listIntervals(state) {
		if base, _ := findBase(state, interval.FirstSequence); !retention.NeedsCheck(base) {
			continue
		}
		for _, image := range state.GetImages() {
			if sequence := image.GetPosition().GetSequence(); image.GetChecked() && interval.FirstSequence < sequence && sequence <= interval.LastSequence {
				interval.LastSequence, interval.LastTime = sequence-1, image.GetPosition().GetCommitTime()-1
			}
		}
		unverified = append(unverified, interval)
	}
	return unverified
}

// IsFinalizedThrough reports whether a manifest lists the head at sequence or a later one.
func (r *Reader) IsFinalizedThrough(sequence uint64) bool {
	committed, _ := r.chain.getCommitted()
	return getHead(committed).GetSequence() >= sequence
}

// AddCheckedBase stores an image on which two stores agree, or another copy's, at a finalized position whose state is unknown or not
// checked. The later states then rest on it, and the earlier ones stay as they are. It does not delay appends or backfills, and fails with
// ErrRedundantImage as soon as the state is checked without it.
func (s *Shard) AddCheckedBase(ctx context.Context, content ImageContent) error {
	sequence := content.Position.GetSequence()
	checkIsNeeded := func() error {
		if s.IsStateChecked(sequence) {
			return fmt.Errorf("add image: sequence=%d: %w", sequence, ErrRedundantImage)
		}
		return nil
	}
	if err := cmp.Or(s.chain.completeFailedCommit(ctx), s.CheckPosition(ctx, content.Position), checkIsNeeded()); err != nil {
		return err
	} else if !s.IsFinalizedThrough(sequence) {
		return fmt.Errorf("%w: sequence=%d is not sealed yet", ErrNotCovered, sequence)
	}
	return s.writeImage(ctx, content.describe(), func(yield func([]*logentry.Row, error) bool) {
		for rows, err := range content.Rows {
			if !yield(rows, cmp.Or(err, checkIsNeeded())) {
				return
			}
		}
	}, dropRedundantImports)
}

// confirmImage signs an image as checked.
func (s *Shard) confirmImage(ctx context.Context, image *vaultpb.Image) error {
	return s.chain.commitState(ctx, func(state *vaultpb.ShardState) error {
		for _, each := range state.GetImages() {
			each.Checked = each.GetChecked() || each.GetId() == image.GetId()
		}
		return nil
	})
}

func (s *Shard) removeImage(ctx context.Context, wrong *vaultpb.Image) error {
	return s.chain.commitState(ctx, func(state *vaultpb.ShardState) error {
		state.Images = slices.DeleteFunc(state.GetImages(), func(image *vaultpb.Image) bool { return image.GetId() == wrong.GetId() })
		return nil
	})
}
