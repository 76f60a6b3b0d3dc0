package ingest

import (
	"context"
	"slices"

	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// maxParallelRefills bounds the shards that take skipped epochs at once.
const maxParallelRefills = 8

// skipToNewestEpoch continues from another copy's newest epoch if this one lacks several, so that new writes do not wait for them.
func (f *follower) skipToNewestEpoch(ctx context.Context) (isSkipped bool, err error) {
	if state := f.shard.GetState(); state.GetPendingEpoch() != nil || state.GetSkippedEpochsEnd() != 0 {
		return false, nil
	}
	// The empty range makes a peer that does not know newest_epoch answer that it has nothing.
	request := f.buildImageRequest(f.shard.GetHead().GetSequence()+1, 0)
	request.NewestEpoch = true
	isSkipped, _, err = f.pullPeerImage(ctx, request, f.observeImage(TaskFollow, f.shard.AddNewestEpochImage))
	return isSkipped, err
}

// hasSeveralEpochsFrom is the condition of ReadImageRequest.newest_epoch.
func hasSeveralEpochsFrom(state *vaultpb.ShardState, first uint64) bool {
	epochs := state.GetEpochs()
	return len(epochs) >= 2 && epochs[len(epochs)-2].GetSequence() >= first && state.GetExtents()[0].GetAfter().GetSequence() < first
}

// runRefill is one shard's task, so a shard that skips its epochs later than another does not wait for that one's refill.
func (g *Ingester) runRefill(ctx context.Context, f *follower) {
	g.repeat(ctx, pollPeriod, func() {
		if g.refillSlots.Acquire(ctx, 1) != nil {
			return
		}
		defer g.refillSlots.Release(1)
		if err := f.refillSkippedEpochs(ctx); ctx.Err() == nil {
			f.setProblem("refill epochs", err)
		}
	})
}

// refillSkippedEpochs takes the entries and images of those epochs, oldest first and without a pause.
func (f *follower) refillSkippedEpochs(ctx context.Context) error {
	for {
		gaps := f.shard.ListGaps()
		index := slices.IndexFunc(gaps, func(gap history.Gap) bool { return gap.MayHoldEpochs })
		if index < 0 {
			return nil
		}
		changed, allLack, err := f.pullEarlierEpochs(ctx, gaps[index])
		if err == nil && allLack {
			return f.shard.CompleteSkippedEpochs(ctx)
		} else if err != nil || !changed {
			return err
		}
	}
}
