package ingest

import (
	"context"
	"fmt"
	"time"

	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/vault/history"
)

const (
	taskBaseImage = "base image"
	// finalizeTimeout bounds the wait for the position of an image that the stores are sending, while the head stands still.
	finalizeTimeout      = 5 * time.Second
	finalizePollInterval = 20 * time.Millisecond
)

// runBaseImages is one shard's task, so that neither its entries nor another shard wait for an image.
func (g *Ingester) runBaseImages(ctx context.Context, f *follower) {
	g.repeat(ctx, pollPeriod, func() {
		if err := f.takeCheckedBase(ctx); ctx.Err() == nil {
			f.setProblem(taskBaseImage, err)
		}
	})
}

// takeCheckedBase takes an image if the head rests on none, as after a gap, or on an unchecked one, as after an upgrade.
func (f *follower) takeCheckedBase(ctx context.Context) error {
	store := f.observeImage(taskBaseImage, func(ctx context.Context, image history.ImageContent) error {
		f.waitUntilFinalized(ctx, image.Position.GetSequence())
		return f.shard.AddCheckedBase(ctx, image)
	})
	extents := f.shard.GetState().GetExtents()
	after, head := extents[len(extents)-1].GetAfter().GetSequence(), extents[len(extents)-1].GetLast().GetSequence()
	consequence := "unverified"
	if f.shard.IsRestorable(head) {
		if f.shard.IsStateChecked(head) || f.shard.CheckFork() != nil {
			return nil
		}
	} else if consequence = "not restorable"; !f.needsImage.Load() {
		return nil
	} else if added, err := f.addPeerImage(ctx, after, head, store); added || err != nil || f.shard.GetState().GetHeadForked() {
		return err
	}
	names, err := f.pullStoreImage(ctx, store)
	if err == nil {
		f.options.Logger.Warn("took an image from a store", "shard", f.shard.GetNumber(), "stores", names, "head", f.shard.GetHead().GetSequence())
		f.needsImage.Store(false)
	} else if !f.shard.IsStateChecked(f.shard.GetHead().GetSequence()) {
		return fmt.Errorf("new history is %s until two stores have sent an image: %w", consequence, err)
	}
	return nil
}

// waitUntilFinalized asks the task that extends the head to finalize sequence. The image's rows thus take no bandwidth
// from a backlog that the stores may discard.
func (f *follower) waitUntilFinalized(ctx context.Context, sequence uint64) {
	var head uint64
	for deadline := time.Now().Add(finalizeTimeout); !f.shard.IsFinalizedThrough(sequence) && time.Now().Before(deadline); {
		if current := f.shard.GetHead().GetSequence(); head < min(current, sequence) {
			head, deadline = current, time.Now().Add(finalizeTimeout)
		}
		if head >= sequence {
			f.needsFinalization.Store(true)
			f.shard.RequestAppend()
		}
		if !wakeup.Sleep(ctx, finalizePollInterval) {
			return
		}
	}
}
