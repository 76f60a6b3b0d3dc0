package ingest

import (
	"context"
	"fmt"
	"time"

	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/vault/history"
)

const (
	// finalizeTimeout bounds the wait until the archive has finalized the position of an image that the stores are sending.
	finalizeTimeout      = 5 * time.Second
	finalizePollInterval = 20 * time.Millisecond
)

// takeCheckedBase takes an image from two stores if the head rests on an unchecked one, as after an upgrade.
func (f *follower) takeCheckedBase(ctx context.Context) error {
	if head := f.shard.GetHead().GetSequence(); !f.shard.IsRestorable(head) || f.shard.IsStateChecked(head) || f.shard.CheckFork() != nil {
		return nil
	}
	names, err := f.pullStoreImage(ctx, func(ctx context.Context, image history.ImageContent) error {
		f.waitUntilFinalized(ctx, image.Position.GetSequence())
		return f.shard.AddCheckedBase(ctx, image)
	})
	if err != nil {
		return fmt.Errorf("new history is unverified until two stores have sent an image: %w", err)
	}
	f.options.Logger.Info("took an image that ends the unverified history", "shard", f.shard.GetNumber(), "stores", names)
	return nil
}

// waitUntilFinalized asks the task that extends the head to finalize sequence, and waits for at most finalizeTimeout.
func (f *follower) waitUntilFinalized(ctx context.Context, sequence uint64) {
	ctx, cancel := context.WithTimeout(ctx, finalizeTimeout)
	defer cancel()
	for !f.shard.IsFinalizedThrough(sequence) && wakeup.Sleep(ctx, finalizePollInterval) {
		f.needsFinalization.Store(f.shard.GetHead().GetSequence() >= sequence)
		f.shard.RequestAppend()
	}
}
