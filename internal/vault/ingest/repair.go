package ingest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// minImageGain is the history that another copy's image must make restorable, unless it closes the gap. The copies' images after
// one outage are moments apart, and each costs as much as the shard.
const minImageGain = time.Minute

// repair signs the damage that reads have found, fills gaps, newest first, and replaces lost images. It also retries permanent gaps,
// less often, because a copy that was itself damaged may have been repaired since.
func (f *follower) repair(ctx context.Context) error {
	if err := f.shard.RecordReadDamage(ctx); err != nil {
		return err
	}
	now := f.options.Clock.Monotonic()
	gaps := f.shard.ListGaps()
	retryPermanent := now >= f.nextPermanentRetry || len(gaps) != f.lastGapCount
	if f.lastGapCount = len(gaps); retryPermanent {
		f.nextPermanentRetry = now + maintenancePeriod*f.options.FlushInterval
	}
	var errs []error
	hasFilledGap := false
	for _, gap := range slices.Backward(gaps) {
		fill := f.fillGap
		if gap.EpochBoundary {
			fill = f.fillEpochBoundary
		}
		// A long gap waits for the newer ones.
		_, isLong := f.findIntervalAfterLongGap(gap)
		if !gap.MayHoldEpochs && (!gap.Permanent || retryPermanent) && (!hasFilledGap || !isLong) {
			changed, err := fill(ctx, gap)
			hasFilledGap, errs = hasFilledGap || changed, append(errs, err)
		}
	}
	if hasFilledGap {
		f.nextPermanentRetry = now
	}
	if err := errors.Join(errs...); err != nil || hasFilledGap {
		return err
	}
	for _, extent := range f.shard.ListUnbasedExtents() {
		if isAdded, err := f.deriveEpochImage(ctx, extent.GetAfter()); isAdded || err != nil {
			return err
		}
		if err := f.addEarlierPeerImage(ctx, extent); err != nil {
			return err
		}
	}
	f.needsImage.Store(!f.shard.IsRestorable(f.shard.GetHead().GetSequence()))
	return nil
}

// addEarlierPeerImage takes another copy's state in one of ListUnbasedExtents, except for the head's, which is left to takeCheckedBase.
func (f *follower) addEarlierPeerImage(ctx context.Context, extent *vaultpb.Extent) (err error) {
	after, last := extent.GetAfter().GetSequence(), extent.GetLast().GetSequence()
	if f.shard.IsRestorable(last) {
		if last, err = f.shard.FindSequence(ctx, extent, extent.GetLast().GetCommitTime()-int64(minImageGain)); err != nil {
			return err
		}
	} else if extents := f.shard.GetState().GetExtents(); after >= extents[len(extents)-1].GetAfter().GetSequence() {
		return nil
	}
	_, err = f.addPeerImage(ctx, after, last, f.shard.AddImage)
	return err
}

// addPeerImage passes store another copy's earliest state at a sequence in [first, last].
func (f *follower) addPeerImage(ctx context.Context, first, last uint64, store imageStoreFunc) (added bool, err error) {
	added, _, err = f.pullPeerImage(ctx, f.buildImageRequest(first, last), store)
	if added {
		f.options.Logger.Warn("took an image from another copy", "shard", f.shard.GetNumber(), "first_sequence", first, "last_sequence", last)
	}
	return added, err
}

// fillGap takes a long gap in parts. Otherwise it tries every source for the gap's first entries, then for its last ones, then the other copies for an
// image inside it, and then every source for entries inside it. If all of them answer that they have nothing, it signs the gap as permanent.
func (f *follower) fillGap(ctx context.Context, gap history.Gap) (changed bool, err error) {
	if changed, err := f.refillNewestPart(ctx, gap); changed || err != nil {
		return changed, err
	}
	after := gap.After.GetSequence()
	sources, allLack := f.listSources()
	isForked := make([]bool, len(sources))
	for _, requiredSequence := range []uint64{0, gap.Last.GetSequence()} {
		request := &nodepb.PullEntriesRequest{Shard: f.shard.GetNumber(), FirstSequence: after + 1, RequiredSequence: requiredSequence}
		for index, source := range sources {
			changed, answer, err := f.backfillFromSource(ctx, gap, source, request)
			if changed || err != nil {
				return changed, err
			}
			allLack, isForked[index] = allLack && answer != answerUnknown, isForked[index] || answer == answerForked
			if answer == answerForked && source.isPeer {
				if changed, err := f.shard.JoinGapWithBoundary(ctx, gap); changed || err != nil {
					return changed, err
				}
			}
		}
	}
	changed, peersLack, err := f.pullPeerImage(ctx, f.buildImageRequest(after+1, gap.Last.GetSequence()-1), f.shard.AddImage)
	if err != nil || changed {
		return changed, err
	}
	allLack = allLack && peersLack
	for index, source := range sources {
		// Another copy answers with the entries after the gap, which is too costly for every attempt.
		if isForked[index] || source.isPeer && !allLack || source.firstSequence > gap.Last.GetSequence() {
			continue
		}
		changed, isLacking, err := f.splitGapAtNextEntry(ctx, gap, source, gap.Last.GetSequence())
		if allLack = allLack && isLacking; changed || err != nil {
			return changed, err
		}
	}
	if !allLack || gap.Permanent {
		return false, nil
	}
	return false, f.shard.MarkGapPermanent(ctx, gap)
}

// splitGapAtNextEntry prepares the backfill of a run that reaches neither end of gap. The stores keep such runs when their disks are short.
// It ignores one that starts after endSequence.
func (f *follower) splitGapAtNextEntry(ctx context.Context, gap history.Gap, source entrySource, endSequence uint64) (isSplit, isLacking bool, err error) {
	request := &nodepb.PullEntriesRequest{Shard: f.shard.GetNumber(), FirstSequence: gap.After.GetSequence() + 1, SkipsMissingEntries: true}
	position, sourceErr := findStreamStart(ctx, source, request)
	if sourceErr != nil {
		return false, isOutOfRange(sourceErr), nil
	}
	if !gap.Encloses(position) || position.GetSequence() >= endSequence {
		return false, position.GetSequence() > gap.After.GetSequence(), nil
	}
	// Only a finalized segment puts the gap before it into the signed state, where it can be divided.
	if !f.shard.IsFinalizedThrough(gap.Last.GetSequence()) {
		f.requestFinalization()
	}
	isSplit, err = f.shard.SplitGap(ctx, gap, position)
	return isSplit, false, err
}

// fillEpochBoundary takes what the other copies have of the earlier epochs. This copy may have been behind them when
// it started the new one.
func (f *follower) fillEpochBoundary(ctx context.Context, gap history.Gap) (changed bool, err error) {
	if changed, err := f.shard.EndBoundaryAtEpochStart(ctx, gap); changed || err != nil {
		return changed, err
	}
	changed, _, err = f.pullEarlierEpochs(ctx, gap)
	return changed, err
}

// pullEarlierEpochs is one step of fillEpochBoundary. allLack reports that every copy answered that it has nothing.
func (f *follower) pullEarlierEpochs(ctx context.Context, gap history.Gap) (changed, allLack bool, err error) {
	first := gap.After.GetSequence() + 1
	_, allLack = f.listPeers()
	sources, _ := f.listSources()
	var lackingPeers []entrySource
	for _, source := range sources {
		if source.isPeer {
			changed, answer, err := f.backfillFromSource(ctx, gap, source, &nodepb.PullEntriesRequest{Shard: f.shard.GetNumber(), FirstSequence: first})
			if changed || err != nil {
				return changed, false, err
			}
			if allLack = allLack && answer != answerUnknown; answer == answerLacking {
				lackingPeers = append(lackingPeers, source)
			}
		}
	}
	end := gap.Last.GetSequence()
	if f.shard.IsRestorable(end) {
		// The copies' first images of the new epoch are moments apart, which is not worth the transfer of one.
		var recovery *logentry.RecoveryRow
		recovery, err = f.shard.ReadRecovery(ctx, end)
		end = min(recovery.GetStartSequence(), end)
	}
	if err != nil || end <= first {
		return false, allLack, err
	}
	changed, peersLack, err := f.pullPeerImage(ctx, f.buildImageRequest(first, end-1), f.shard.AddImage)
	allLack = allLack && peersLack
	// A run of entries may have no image, as after an outage that ended with a recovery.
	for index := 0; index < len(lackingPeers) && !changed && err == nil; index++ {
		var isLacking bool
		changed, isLacking, err = f.splitGapAtNextEntry(ctx, gap, lackingPeers[index], end)
		allLack = allLack && isLacking
	}
	return changed, allLack, err
}

// sourceAnswer says why a source has added nothing to a gap.
type sourceAnswer int

const (
	answerUnknown sourceAnswer = iota
	answerLacking
	answerForked
)

// backfillFromSource reports whether gap has shrunk, and otherwise what the source has answered to request.
func (f *follower) backfillFromSource(ctx context.Context, gap history.Gap, source entrySource, request *nodepb.PullEntriesRequest) (changed bool, answer sourceAnswer, err error) {
	if request.GetRequiredSequence() != 0 {
		err = f.backfillEnd(ctx, gap, source, proto.CloneOf(request))
	} else {
		err = f.shard.Backfill(ctx, gap.After.GetSequence(), f.pullMeteredFrames(ctx, source, request, nil))
	}
	switch {
	case errors.Is(err, history.ErrIncompleteRun):
		return false, answerUnknown, nil // The source truncated while it was read, and may still have later entries.
	case !isSourceFailure(err):
		return false, answerUnknown, fmt.Errorf("backfill: first_sequence=%d source=%s: %w", request.GetFirstSequence(), source.name, err)
	case !slices.ContainsFunc(f.shard.ListGaps(), gap.HasSameBounds):
		f.options.Logger.Info("backfilled entries", "shard", f.shard.GetNumber(), "gap_first_sequence", request.GetFirstSequence(), "source", source.name)
		return true, answerUnknown, nil
	case errors.Is(err, history.ErrFork) && !source.isPeer:
		return false, answerForked, f.shard.MarkGapForked(ctx, gap)
	case errors.Is(err, history.ErrFork):
		return false, answerForked, nil
	case isOutOfRange(err):
		return false, answerLacking, nil
	default:
		return false, answerUnknown, nil
	}
}

// backfillEnd takes as much of the gap's end as the data directory can stage, and raises the start of request for that.
// So a long gap is filled backwards, in parts that each end at an archived hash.
func (f *follower) backfillEnd(ctx context.Context, gap history.Gap, source entrySource, request *nodepb.PullEntriesRequest) error {
	for {
		err := f.shard.BackfillEnd(ctx, gap.After.GetSequence(), f.pullMeteredFrames(ctx, source, request, nil))
		limit, isLimit := errors.AsType[*history.StagingLimitError](err)
		if !isLimit {
			return err
		}
		// The margin is for entries that are larger at the end.
		request.FirstSequence = gap.Last.GetSequence() + 1 - max(limit.EntryCount*3/4, 1)
	}
}

// buildImageRequest selects a state at a sequence in [first, last].
func (f *follower) buildImageRequest(first, last uint64) *vaultpb.ReadImageRequest {
	return &vaultpb.ReadImageRequest{Shard: f.shard.GetNumber(), FirstSequence: first, LastSequence: last}
}

// pullPeerImage passes another copy's state to store. allLack reports that every copy answered that it has none.
func (f *follower) pullPeerImage(ctx context.Context, request *vaultpb.ReadImageRequest, store imageStoreFunc) (added, allLack bool, err error) {
	peers, allLack := f.listPeers()
	for index, peer := range peers {
		err := peer.pullImage(ctx, request, f.meterImage(peer.getID(), listPeerIDs(peers[index+1:]), store))
		if errors.Is(err, errSlowSource) {
			return f.pullPeerImage(ctx, request, store) // The slow copy now ranks later, and is tried again if the others fail.
		} else if err == nil || !isSourceFailure(err) {
			return err == nil, false, err
		}
		allLack = allLack && isOutOfRange(err)
	}
	return false, allLack, nil
}

func (p Peer) pullImage(ctx context.Context, request *vaultpb.ReadImageRequest, store imageStoreFunc) error {
	return pullImage(ctx, func(ctx context.Context) (grpc.ServerStreamingClient[nodepb.SnapshotChunk], error) {
		return p.Client.ReadImage(ctx, request)
	}, store)
}

func (f *follower) buildImageIfDue(ctx context.Context) error {
	checkErr := f.shard.CheckImages(ctx)
	if f.shard.GetImageAge() < f.options.ImageInterval || !f.shard.IsRestorable(f.shard.GetHead().GetSequence()) {
		return checkErr
	}
	return errors.Join(checkErr, f.shard.BuildImage(ctx))
}

func (f *follower) checkForeignObjects(ctx context.Context) error {
	return f.shard.CheckForeignObjects(ctx)
}

func (f *follower) retryLostObjects(ctx context.Context) error { return f.shard.RetryLostObjects(ctx) }

func (f *follower) applyLegalHolds(ctx context.Context) error { return f.shard.ApplyLegalHolds(ctx) }

// maintainIndexFiles pauses after a failure, because each attempt may leave a locked object.
func (f *follower) maintainIndexFiles(ctx context.Context) error {
	if f.indexFileErr == nil || f.options.Clock.Monotonic() >= f.nextIndexFileRetry {
		f.indexFileErr = f.shard.MaintainIndexFiles(ctx, comparePeriod*f.options.FlushInterval)
		f.nextIndexFileRetry = f.options.Clock.Monotonic() + maintenancePeriod*f.options.FlushInterval
	}
	return f.indexFileErr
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
	return f.shard.ApplyConfiguredRetention(ctx, f.options.Retention)
}

func (f *follower) enforceRetention(ctx context.Context) error {
	if err := f.applyRetention(ctx); err != nil {
		return err
	}
	return f.shard.EnforceRetention(ctx)
}
