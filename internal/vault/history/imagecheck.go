package history

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tessaly/registry/internal/vault/retention"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// errImageDiffers reports a wrong image.
var errImageDiffers = errors.New("the image differs from the state that the entries lead to")

// CheckImages compares each image for which retention.NeedsCheck holds with a checked one before it, oldest first. It
// signs a right one as checked, and builds a wrong one again. Calls must not overlap.
func (s *Shard) CheckImages(ctx context.Context) error {
	for {
		state := s.GetState()
		index := slices.IndexFunc(state.GetImages(), func(image *vaultpb.Image) bool {
			base, err := findBase(state, image.GetPosition().GetSequence())
			return retention.NeedsCheck(image) && err == nil && !retention.NeedsCheck(base)
		})
		if index < 0 {
			return nil
		}
		image := state.GetImages()[index]
		err := s.compareImage(ctx, image)
		if errors.Is(err, errImageDiffers) {
			s.logger.Error("rebuilding a wrong image", "sequence", image.GetPosition().GetSequence(), "commit_time", formatTime(image.GetPosition().GetCommitTime()))
			err = s.rebuildImage(ctx, image)
		} else if err == nil {
			err = s.confirmImage(ctx, image)
		}
		if err != nil {
			return fmt.Errorf("check image: shard=%d sequence=%d: %w", s.number, image.GetPosition().GetSequence(), err)
		}
	}
}

// compareImage returns errImageDiffers unless image has the rows that an earlier image and the entries give. It reads only the index.
func (s *Shard) compareImage(ctx context.Context, image *vaultpb.Image) error {
	sequence := image.GetPosition().GetSequence()
	start, end := s.getVersionBounds()
	var chargedBytes int64
	return s.scanRows(ctx, keyRange{start: start, end: end}, []uint64{sequence}, func(c *cursor, snapshots []snapshot) error {
		// The cursor reaches an image's version before any other of the state at its sequence.
		actual, err := c.readSnapshot(snapshot{base: sequence, sequence: sequence, imageID: image.GetId()})
		if err != nil {
			return err
		}
		expected, err := c.readSnapshot(snapshots[0])
		if err != nil {
			return err
		}
		// A newer image of the same sequence has overwritten this one's records, and replaces it.
		if snapshots[0].base == sequence || !(&Change{Before: expected, After: actual}).IsIdentical() {
			return errImageDiffers
		}
		byteCount := c.bytesRead - chargedBytes
		chargedBytes = c.bytesRead
		return s.archive.waitForMaintenanceRate(ctx, int(byteCount))
	})
}

// discardRepeatedImages keeps only the first image of each sequence. An earlier release could list a second one. Both have
// the same index keys, so a verification of the first hides the rows of the second. The records of either are valid for the first.
func (s *Shard) discardRepeatedImages(ctx context.Context) error {
	isSameSequence := func(left, right *vaultpb.Image) bool {
		return left.GetPosition().GetSequence() == right.GetPosition().GetSequence()
	}
	if images := s.GetState().GetImages(); len(slices.CompactFunc(slices.Clone(images), isSameSequence)) == len(images) {
		return nil
	}
	return s.chain.commitState(ctx, func(state *vaultpb.ShardState) error {
		isAfterRepeat := false
		for index, image := range state.GetImages()[1:] {
			// A later image may have been built while rows were hidden.
			image.Checked = image.GetChecked() && !isAfterRepeat
			isAfterRepeat = isAfterRepeat || isSameSequence(state.GetImages()[index], image)
		}
		state.Images = slices.CompactFunc(state.GetImages(), isSameSequence)
		return nil
	})
}

// rebuildImage removes the wrong image first, because the new one overwrites its index records.
func (s *Shard) rebuildImage(ctx context.Context, wrong *vaultpb.Image) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	if err := s.removeImage(ctx, wrong); err != nil {
		return err
	}
	return s.buildImage(ctx, &vaultpb.Image{Position: wrong.GetPosition(), CreateTime: wrong.GetCreateTime(), Checked: true})
}
