package history

import (
	"cmp"
	"context"
	"fmt"
	"slices"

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

// AddCheckedBase stores an image on which two stores agree, at a finalized position whose state is not checked. The later states
// then rest on it, and the earlier ones stay as they are. It fails with ErrRedundantImage for a checked state.
func (s *Shard) AddCheckedBase(ctx context.Context, content ImageContent) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	if err := cmp.Or(s.chain.completeFailedCommit(ctx), s.CheckPosition(ctx, content.Position)); err != nil {
		return err
	}
	switch sequence := content.Position.GetSequence(); {
	case !s.IsFinalizedThrough(sequence):
		return fmt.Errorf("%w: sequence=%d is not sealed yet", ErrNotCovered, sequence)
	case s.IsStateChecked(sequence):
		return fmt.Errorf("add image: sequence=%d: %w", sequence, ErrRedundantImage)
	default:
		return s.writeImage(ctx, content.describe(), content.Rows, dropRedundantImports)
	}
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
