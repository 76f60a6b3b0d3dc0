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
// hold. It is not stored, so a restart visits them again.
type holdCursor struct {
	isHeld bool
	last   uint64
	// skipped lists the exceptions, of which a read failed.
	skipped []uint64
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
	chain  *manifestChain
	cursor holdCursor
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
	if h.cursor.isHeld != isHeld {
		h.cursor = holdCursor{isHeld: isHeld}
	}
	numbers := slices.Clone(h.cursor.skipped)
	for number := max(h.cursor.last+1, state.GetFirstHeldManifest()); number <= last; number++ {
		numbers = append(numbers, number)
	}
	var unreadableErr error
	for _, number := range numbers {
		if (len(h.chain.getState().GetLegalHolds()) > 0) != isHeld {
			return nil
		}
		err := h.setObjectHolds(ctx, number, isHeld)
		if err != nil && !isDamage(err) {
			return err
		}
		h.cursor.recordResult(number, err)
		unreadableErr = cmp.Or(unreadableErr, err)
	}
	if isHeld || unreadableErr != nil {
		return unreadableErr
	}
	return h.chain.commitState(ctx, func(state *vaultpb.ShardState) error {
		state.FirstHeldManifest = 0
		return nil
	})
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
