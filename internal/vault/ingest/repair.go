package ingest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// repair fills gaps and replaces lost images. It also retries permanent gaps, less often, because a copy that
// was itself damaged may have been repaired since.
func (f *follower) repair(ctx context.Context) error {
	now := f.options.Clock.Monotonic()
	retryPermanent := now >= f.nextPermanentRetry
	if retryPermanent {
		f.nextPermanentRetry = now + maintenancePeriod*f.options.FlushInterval
	}
	var errs []error
	hasFilledGap := false
	for _, gap := range f.shard.ListGaps() {
		if !gap.EpochBoundary && (!gap.Permanent || retryPermanent) {
			changed, err := f.fillGap(ctx, gap)
			hasFilledGap, errs = hasFilledGap || changed, append(errs, err)
		}
	}
	if err := errors.Join(errs...); err != nil || hasFilledGap {
		return err
	}
	for _, extent := range f.shard.ListUnbasedExtents() {
		last := extent.GetLast().GetSequence()
		if f.shard.IsRestorable(last) {
			last--
		}
		if _, _, err := f.pullPeerImage(ctx, extent.GetAfter().GetSequence(), last); err != nil {
			return err
		}
	}
	f.needsImage.Store(!f.shard.IsRestorable(f.shard.GetHead().GetSequence()))
	return nil
}

// fillGap tries every source for the gap's first entries, then the other copies for a later part of it. If all
// of them answer that they have nothing, it signs the gap as permanent.
func (f *follower) fillGap(ctx context.Context, gap history.Gap) (changed bool, err error) {
	after := gap.After.GetSequence()
	sources, allLack := f.listSources()
	for _, source := range sources {
		err := f.shard.Backfill(ctx, after, pullFrames(ctx, source, f.shard.GetNumber(), after+1, f.options.FlushInterval))
		if !isSourceFailure(err) {
			return false, fmt.Errorf("backfill: first_sequence=%d source=%s: %w", after+1, source.name, err)
		}
		if !slices.ContainsFunc(f.shard.ListGaps(), func(current history.Gap) bool { return current.After.GetSequence() == after }) {
			f.options.Logger.Info("backfilled entries", "shard", f.shard.GetNumber(), "first_sequence", after+1, "source", source.name)
			return true, nil
		}
		if errors.Is(err, history.ErrFork) && !source.isPeer {
			if err := f.shard.MarkGapForked(ctx, gap); err != nil {
				return false, err
			}
		}
		allLack = allLack && (isOutOfRange(err) || errors.Is(err, history.ErrFork))
	}
	changed, peersLack, err := f.pullPeerImage(ctx, after+1, gap.Last.GetSequence()-1)
	if err != nil || changed || !allLack || !peersLack || gap.Permanent {
		return changed, err
	}
	f.options.Logger.Error("no store and no other copy has the entries", "shard", f.shard.GetNumber(), "first_sequence", after+1, "last_sequence", gap.Last.GetSequence())
	return false, f.shard.MarkGapPermanent(ctx, gap)
}

// pullPeerImage stores another copy's state at a sequence in [first, last]. allLack reports that every copy
// answered that it has none.
func (f *follower) pullPeerImage(ctx context.Context, first, last uint64) (added, allLack bool, err error) {
	peers, allLack := f.listPeers()
	for _, peer := range peers {
		err := pullImage(ctx, func(ctx context.Context) (grpc.ServerStreamingClient[nodepb.SnapshotChunk], error) {
			return peer.Client.ReadImage(ctx, &vaultpb.ReadImageRequest{Shard: f.shard.GetNumber(), FirstSequence: first, LastSequence: last})
		}, f.shard.AddImage)
		if err == nil || !isSourceFailure(err) {
			return err == nil, false, err
		}
		allLack = allLack && isOutOfRange(err)
	}
	return false, allLack, nil
}

func (f *follower) buildImageIfDue(ctx context.Context) error {
	var newest int64
	for _, image := range f.shard.GetState().GetImages() {
		newest = image.GetCreateTime()
	}
	// An image from the future, after a clock jump, must not postpone the next one.
	age := time.Duration(f.options.Clock.Now().UnixNano() - newest)
	if age.Abs() < f.options.ImageInterval || !f.shard.IsRestorable(f.shard.GetHead().GetSequence()) {
		return nil
	}
	return f.shard.BuildImage(ctx)
}

// verifyDueHistory verifies the share of the history that corresponds to the time since its last call.
func (f *follower) verifyDueHistory(ctx context.Context) error {
	now := f.options.Clock.Monotonic()
	fraction := float64(now-f.verifyTime) / float64(f.options.VerifyInterval)
	f.verifyTime = now
	return f.shard.VerifyNext(ctx, fraction)
}

// applyRetention signs the configured retention if it is longer than the shard's.
func (f *follower) applyRetention(ctx context.Context) error {
	if int64(f.options.Retention) <= f.shard.GetState().GetRetention() {
		return nil
	}
	return f.shard.ExtendRetention(ctx, f.options.Retention)
}

func (f *follower) enforceRetention(ctx context.Context) error {
	if err := f.applyRetention(ctx); err != nil {
		return err
	}
	return f.shard.EnforceRetention(ctx)
}
