package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/tessaly/registry/internal/vault/objectstore"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// holdCursor says that the objects of the manifests from first_held_manifest through last have isHeld as their legal
// hold. It is not stored, so a restart visits them again.
type holdCursor struct {
	isHeld bool
	last   uint64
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
	// An unreadable manifest holds back the cursor, but not the later objects.
	var unreadableErr error
	for number := max(h.cursor.last+1, state.GetFirstHeldManifest()); number <= last; number++ {
		if (len(h.chain.getState().GetLegalHolds()) > 0) != isHeld {
			return nil
		}
		if err := h.setObjectHolds(ctx, number, isHeld); err != nil {
			err = fmt.Errorf("apply legal hold: shard=%d manifest=%d is_held=%t: %w", h.number, number, isHeld, err)
			if !errors.Is(err, objectstore.ErrUnreadable) {
				return err
			}
			unreadableErr = cmp.Or(unreadableErr, err)
		} else if unreadableErr == nil {
			h.cursor.last = number
		}
	}
	if isHeld || unreadableErr != nil {
		return unreadableErr
	}
	return h.chain.commitState(ctx, func(state *vaultpb.ShardState) error {
		state.FirstHeldManifest = 0
		return nil
	})
}

// setObjectHolds skips what is missing. A damaged manifest names no segment, but is still an object.
func (h *holdApplier) setObjectHolds(ctx context.Context, number uint64, isHeld bool) error {
	manifest, err := h.options.readManifest(ctx, h.number, number)
	if isDamage(err) && !mayBeReadableLater(h.chain.getState(), number, err) {
		manifest = &signedManifest{Manifest: &vaultpb.Manifest{Number: number}}
	} else if err != nil {
		return err
	}
	return h.chain.visitObjects(manifest, func(object objectstore.Object) error {
		if err := h.options.Store.SetLegalHold(ctx, object, isHeld); !isDamage(err) {
			return err
		}
		return nil
	})
}
