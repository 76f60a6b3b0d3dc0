package ingest

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/vault/history"
)

const (
	taskBaseImage = "base image"
	// finalizeTimeout bounds the wait for the position of an image that the stores are sending, while the head stands still.
	finalizeTimeout      = 5 * time.Second
	finalizePollInterval = 20 * time.Millisecond
	// silentStoreTimeout is how long after a gap's opening an image waits for a store that may have the gap's entries.
	silentStoreTimeout = 3 * time.Second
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
	} else if consequence = "not restorable"; !f.needsImage.Load() || f.expectsBackfill(ctx) {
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

// expectsBackfill reports whether a source may still close the gap that followAfterGap has left, which makes an image needless. The
// times until the image are not restorable if none does, so the wait is bounded. See journal/bug-needless-image-after-an-outage.md.
func (f *follower) expectsBackfill(ctx context.Context) bool {
	now, openTime, gaps := f.options.Clock.Monotonic(), f.gapOpenTime.Load(), f.shard.ListGaps()
	if openTime == nil || now-*openTime >= minImageGain {
		return false
	} else if len(gaps) == 0 {
		return f.shard.IsRestorable(f.shard.GetHead().GetSequence())
	}
	gap := gaps[len(gaps)-1]
	if !gap.Permanent {
		_, isComplete := f.options.Stores.ListReplicas(f.shard.GetNumber())
		offers, hasNextEntry := f.collectOffers(ctx, gap.After)
		hasSilentStore := !isComplete || slices.ContainsFunc(offers, entryOffer.hasFailed)
		if hasNextEntry || hasSilentStore && now-*openTime < silentStoreTimeout {
			return true
		}
	}
	// A backfill may have ended meanwhile.
	return !slices.ContainsFunc(f.shard.ListGaps(), gap.HasSameBounds) || f.shard.IsRestorable(f.shard.GetHead().GetSequence())
}

// requestFinalization asks the task that extends the head to finalize it early.
func (f *follower) requestFinalization() {
	f.needsFinalization.Store(true)
	f.shard.RequestAppend()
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
			f.requestFinalization()
		}
		if !wakeup.Sleep(ctx, finalizePollInterval) {
			return
		}
	}
}
