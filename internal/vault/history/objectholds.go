package history

import (
	"context"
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

// ApplyLegalHolds gives every needed object the object store's legal hold while the shard has a hold, oldest first,
// and removes it afterwards. Unlike a lock, that outlasts this node. Calls must not overlap.
func (s *Shard) ApplyLegalHolds(ctx context.Context) error {
	state, last := s.getCommitted()
	isHeld := len(state.GetLegalHolds()) > 0
	if state.GetFirstHeldManifest() == 0 {
		if s.holdCursor = (holdCursor{}); !isHeld {
			return nil
		}
		// The range is signed first, so that a node that has lost its disk still removes the holds.
		if err := s.commitState(ctx, func(state *vaultpb.ShardState) error {
			state.FirstHeldManifest = state.GetFirstManifest()
			return nil
		}); err != nil {
			return err
		}
		state, last = s.getCommitted()
	}
	if s.holdCursor.isHeld != isHeld {
		s.holdCursor = holdCursor{isHeld: isHeld}
	}
	for number := max(s.holdCursor.last+1, state.GetFirstHeldManifest()); number <= last; number++ {
		if (len(s.GetState().GetLegalHolds()) > 0) != isHeld {
			return nil
		}
		if err := s.setObjectHolds(ctx, number, isHeld); err != nil {
			return fmt.Errorf("apply legal hold: shard=%d manifest=%d is_held=%t: %w", s.number, number, isHeld, err)
		}
		s.holdCursor.last = number
	}
	if isHeld {
		return nil
	}
	return s.commitState(ctx, func(state *vaultpb.ShardState) error {
		state.FirstHeldManifest = 0
		return nil
	})
}

// setObjectHolds skips what is missing. A damaged manifest names no segment, but is still an object.
func (s *Shard) setObjectHolds(ctx context.Context, number uint64, isHeld bool) error {
	manifest, err := s.options.readManifest(ctx, s.number, number)
	if isDamage(err) {
		manifest = &signedManifest{Manifest: &vaultpb.Manifest{Number: number}}
	} else if err != nil {
		return err
	}
	return s.visitObjects(manifest, func(object objectstore.Object) error {
		if err := s.options.Store.SetLegalHold(ctx, object, isHeld); !isDamage(err) {
			return err
		}
		return nil
	})
}
