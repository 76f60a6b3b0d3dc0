package history

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/tessaly/registry/internal/vault/objectstore"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// holdCursor says that the objects of the manifests from first_held_manifest through last have isHeld as their legal
// hold. A passCursor stores the part before the first exception.
type holdCursor struct {
	isHeld bool
	last   uint64
	// skipped lists the exceptions, of which a read failed.
	skipped []uint64
	// heldFiles is the list of index files that last got the hold.
	heldFiles []*intervalFile
	// stored is nil before the first step of a pass.
	stored *passCursor
}

func (c *holdCursor) recordResult(number uint64, err error) {
	c.last, c.skipped = max(c.last, number), slices.DeleteFunc(c.skipped, func(skipped uint64) bool { return skipped == number })
	if err != nil {
		c.skipped = append(c.skipped, number)
	}
}

// holdApplier copies a shard's legal holds to its objects.
type holdApplier struct {
	shardContext
	chain    *manifestChain
	segments *segmentStore
	cursor   holdCursor
}

// ApplyLegalHolds gives every needed object the object store's legal hold while the shard has a hold, oldest first,
// and removes it afterwards. Unlike a lock, that outlasts this node. Calls must not overlap.
func (h *holdApplier) ApplyLegalHolds(ctx context.Context) error {
	state, last := h.chain.getCommitted()
	isHeld := len(state.GetLegalHolds()) > 0
	if state.GetFirstHeldManifest() == 0 {
		if h.cursor = (holdCursor{}); !isHeld {
			return nil
		}
		// The range is signed first, so that a node that has lost its disk still removes the holds.
		if err := h.chain.commitState(ctx, func(state *vaultpb.ShardState) error {
			state.FirstHeldManifest = state.GetFirstManifest()
			return nil
		}); err != nil {
			return err
		}
		state, last = h.chain.getCommitted()
	}
	if h.cursor.isHeld != isHeld || h.cursor.stored == nil {
		if err := h.startPass(ctx, state, isHeld); err != nil {
			return err
		}
	}
	numbers := slices.Clone(h.cursor.skipped)
	for number := max(h.cursor.last+1, state.GetFirstHeldManifest()); number <= last; number++ {
		numbers = append(numbers, number)
	}
	return h.visitManifests(ctx, numbers, isHeld)
}

// startPass continues the stored pass if that has the same goal.
func (h *holdApplier) startPass(ctx context.Context, state *vaultpb.ShardState, isHeld bool) error {
	target := state.GetFirstHeldManifest() << 1
	if isHeld {
		target++
	}
	h.cursor = holdCursor{}
	stored, err := h.loadPassCursor(ctx, counterHoldCursor, target)
	// The cursor of the opposite change must be gone before any object changes, or a later pass would resume from it.
	if err == nil && stored.last == 0 {
		err = stored.deleteDurably()
	}
	if err == nil {
		h.cursor = holdCursor{isHeld: isHeld, last: stored.last, stored: stored}
	}
	return err
}

func (h *holdApplier) visitManifests(ctx context.Context, numbers []uint64, isHeld bool) error {
	var unreadableErr error
	remainingCount := len(numbers)
	for batch := range slices.Chunk(numbers, maxPassBatchSize) {
		if (len(h.chain.getState().GetLegalHolds()) > 0) != isHeld {
			return nil
		}
		errs := make([]error, len(batch))
		if err := visitInParallel(batch, func(index int, number uint64) error {
			errs[index] = h.setObjectHolds(ctx, number, isHeld)
			return ignoreDamage(errs[index])
		}); err != nil {
			return err
		}
		for index, number := range batch {
			h.cursor.recordResult(number, errs[index])
		}
		if unreadableErr = cmp.Or(unreadableErr, cmp.Or(errs...)); len(h.cursor.skipped) == 0 {
			if err := h.cursor.stored.advanceTo(ctx, h.cursor.last); err != nil {
				return err
			}
		}
		remainingCount -= len(batch)
		h.progress.updateJob(jobLegalHolds, uint64(remainingCount))
	}
	if err := h.setFileHolds(ctx, isHeld); err != nil {
		return err
	}
	if isHeld || unreadableErr != nil {
		return unreadableErr
	}
	return h.chain.commitState(ctx, func(state *vaultpb.ShardState) error {
		state.FirstHeldManifest = 0
		return nil
	})
}

func (h *holdApplier) setFileHolds(ctx context.Context, isHeld bool) error {
	if !isHeld {
		return h.segments.releaseFileHolds(ctx)
	}
	files := h.segments.listFiles()
	if slices.Equal(files, h.cursor.heldFiles) {
		return nil
	}
	added := slices.DeleteFunc(slices.Clone(files), func(file *intervalFile) bool { return slices.Contains(h.cursor.heldFiles, file) })
	err := visitInParallel(added, func(_ int, file *intervalFile) error {
		return ignoreDamage(h.options.Store.SetLegalHold(ctx, file.Object, true))
	})
	if err == nil {
		h.cursor.heldFiles = files
	}
	return err
}

// setObjectHolds skips what is signed as lost. A damaged manifest names no segment, but is still an object.
func (h *holdApplier) setObjectHolds(ctx context.Context, number uint64, isHeld bool) error {
	state := h.chain.getState()
	manifest, err := h.options.readManifest(ctx, h.number, number)
	if isDamage(err) && !mayBeReadableLater(state, number, nil, err) {
		manifest, err = &signedManifest{Manifest: &vaultpb.Manifest{Number: number}}, nil
	}
	if err == nil {
		err = h.chain.visitObjects(manifest, func(object objectstore.Object) error { return h.options.Store.SetLegalHold(ctx, object, isHeld) })
	}
	if err == nil || isDamage(err) && !mayBeReadableLater(state, number, manifest, err) {
		return nil
	}
	return fmt.Errorf("apply legal hold: shard=%d manifest=%d is_held=%t: %w", h.number, number, isHeld, err)
}
