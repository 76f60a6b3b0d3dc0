package ingest

import (
	"context"
	"fmt"
	"time"

	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/vault/history"
)

const (
	// sealTimeout bounds the wait until the archive has sealed the position of an image that the stores are sending.
	sealTimeout      = 5 * time.Second
	sealPollInterval = 20 * time.Millisecond
)

// takeCheckedBase takes an image from two stores if the head rests on an unchecked one, as after an upgrade.
func (f *follower) takeCheckedBase(ctx context.Context) error {
	if head := f.shard.GetHead().GetSequence(); !f.shard.IsRestorable(head) || f.shard.IsStateChecked(head) || f.shard.CheckFork() != nil {
		return nil
	}
	names, err := f.pullStoreImage(ctx, func(ctx context.Context, image history.ImageContent) error {
		f.waitUntilSealed(ctx, image.Position.GetSequence())
		return f.shard.AddCheckedBase(ctx, image)
	})
	if err != nil {
		return fmt.Errorf("new history is unverified until two stores have sent an image: %w", err)
	}
	f.options.Logger.Info("took an image that ends the unverified history", "shard", f.shard.GetNumber(), "stores", names)
	return nil
}

// waitUntilSealed asks the task that extends the head to seal sequence, and waits for at most sealTimeout.
func (f *follower) waitUntilSealed(ctx context.Context, sequence uint64) {
	ctx, cancel := context.WithTimeout(ctx, sealTimeout)
	defer cancel()
	for !f.shard.IsSealedThrough(sequence) && wakeup.Sleep(ctx, sealPollInterval) {
		f.needsSeal.Store(f.shard.GetHead().GetSequence() >= sequence)
		f.shard.RequestAppend()
	}
}
