package ingest

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

const (
	// minRefillSpan is the history that a refill makes restorable first.
	minRefillSpan = time.Hour
	// maxRefillStepEntries take about half a gigabyte at the standard load. A restart repeats at most one step.
	maxRefillStepEntries = 200_000
	// discoveryTimeout is how long a starting node waits for the second store that an image needs.
	discoveryTimeout = 10 * time.Second
	// maxConfirmingPeerLag is how far behind the stores a copy may be, and still show that their history continues its own.
	maxConfirmingPeerLag = time.Minute
)

// findDistantPosition returns a store's position if that is over an image interval after commitTime and skipToStores is due, and otherwise nil.
func (f *follower) findDistantPosition(commitTime int64) *logentry.Position {
	replicas, _ := f.options.Stores.ListReplicas(f.shard.GetNumber())
	if state := f.shard.GetState(); len(replicas) == 0 || state.GetHeadForked() || state.GetPendingEpoch() != nil ||
		f.options.Clock.Monotonic() < f.nextSkipTime || time.Duration(replicas[0].GetApplied().GetCommitTime()-commitTime) <= f.options.ImageInterval {
		return nil
	}
	return replicas[0].GetApplied()
}

// startsDistantHistory reports whether skipToStores should follow the first of entries. An empty shard needs that one entry, because
// it dates the history and names the lineage that the stores' image must have.
func (f *follower) startsDistantHistory(entries [][]byte) bool {
	if len(entries) == 0 || f.shard.GetHead().GetSequence() > 0 {
		return false
	}
	first, err := logentry.Decode(entries[0])
	return err == nil && f.findDistantPosition(first.GetCommitTime()) != nil
}

// skipToStores continues from the stores' image if the head is far behind, so that new writes do not wait for days of another copy's
// history. If that fails for any reason, such as an epoch in between, the caller follows the other copy.
func (f *follower) skipToStores(ctx context.Context) (endsAttempt bool) {
	head := f.shard.GetHead()
	position := f.findDistantPosition(head.GetCommitTime())
	if position == nil || head.GetSequence() == 0 {
		return false
	}
	// A failed image may leave locked segments.
	f.nextSkipTime = f.options.Clock.Monotonic() + minRefillSpan
	if !f.isArchivedByAnyPeer(ctx, position) {
		return false
	}
	names, err := f.pullStoreImage(ctx, f.observeImage(TaskFollow, f.shard.AddHeadImage))
	if errors.Is(err, errNoSecondStore) && f.options.Clock.Monotonic() < f.startTime+discoveryTimeout {
		f.nextSkipTime = 0
		return true
	} else if err != nil {
		f.options.Logger.Warn("copying the oldest history first", "shard", f.shard.GetNumber(), "error", err)
		return false
	}
	f.options.Logger.Info("archiving new writes before the earlier history", "shard", f.shard.GetNumber(), "stores", names)
	f.recordAdvance(names[0])
	return true
}

func (f *follower) isArchivedByAnyPeer(ctx context.Context, position *logentry.Position) bool {
	peers, _ := f.listPeers()
	return slices.ContainsFunc(peers, func(peer Peer) bool { return f.isArchivedByPeer(ctx, peer, position) })
}

// isArchivedByPeer reports whether the peer archives the history that has a store's position. A copy that the stores contradict has stopped.
func (f *follower) isArchivedByPeer(ctx context.Context, peer Peer, position *logentry.Position) bool {
	ctx, cancel := context.WithTimeout(ctx, entryTimeout)
	defer cancel()
	shard := f.shard.GetNumber()
	response, err := peer.Client.CompareHeads(ctx, &vaultpb.CompareHeadsRequest{Heads: map[uint32]*logentry.Position{shard: position}})
	return err == nil && len(response.GetForkedShards()) == 0 &&
		time.Duration(position.GetCommitTime()-response.GetHeads()[shard].GetCommitTime()) <= maxConfirmingPeerLag
}

// findIntervalAfterLongGap returns the first restorable interval after gap, unless that starts within an image interval of the gap's start.
func (f *follower) findIntervalAfterLongGap(gap history.Gap) (interval history.Interval, isLong bool) {
	for _, interval := range f.shard.ListIntervals() {
		if interval.FirstSequence >= gap.Last.GetSequence() {
			return interval, !gap.Permanent && time.Duration(interval.FirstTime-gap.After.GetCommitTime()) > f.options.ImageInterval
		}
	}
	return interval, false
}

// refillNewestPart is one step toward an image of another copy in a long gap: first the entries after it, backwards so that an
// archived hash vouches for each part, and then the image. Each image at least doubles the restorable span, so 14 days take
// about four. The signed state is the only cursor.
func (f *follower) refillNewestPart(ctx context.Context, gap history.Gap) (changed bool, err error) {
	restorable, isLong := f.findIntervalAfterLongGap(gap)
	if !isLong {
		return false, nil
	}
	// An image of a later epoch would sign the rest of the gap as that epoch's boundary.
	if recovery, err := f.shard.ReadRecovery(ctx, restorable.FirstSequence); err != nil || recovery.GetStartSequence() > gap.After.GetSequence() {
		return false, err
	}
	// The empty range makes a peer that does not know newest_image_time answer that it has nothing.
	request := f.buildImageRequest(gap.After.GetSequence()+1, 0)
	request.NewestImageTime = restorable.FirstTime - max(f.shard.GetHead().GetCommitTime()-restorable.FirstTime, int64(minRefillSpan))
	var sequence uint64
	isFound, _, err := f.pullPeerImage(ctx, request, func(_ context.Context, image history.ImageContent) error {
		sequence = image.Position.GetSequence()
		return nil
	})
	last := gap.Last.GetSequence()
	if !isFound || sequence >= restorable.FirstSequence {
		return false, err
	} else if sequence >= last {
		changed, _, err = f.pullPeerImage(ctx, f.buildImageRequest(sequence, sequence), f.shard.AddImage)
		return changed, err
	}
	entries := &nodepb.PullEntriesRequest{
		Shard: f.shard.GetNumber(), FirstSequence: last + 1 - min(last-sequence, maxRefillStepEntries), RequiredSequence: last,
	}
	sources, _ := f.listSources()
	for index := 0; index < len(sources) && !changed && err == nil; index++ {
		if sources[index].isPeer {
			changed, _, err = f.backfillFromSource(ctx, gap, sources[index], entries)
		}
	}
	return changed, err
}

// selectNewestImage returns the range of sequences for ReadImageRequest.newest_image_time, which is empty without an image.
func selectNewestImage(state *vaultpb.ShardState, firstSequence uint64, maxCommitTime int64) (first, last uint64) {
	for _, image := range state.GetImages() {
		position := image.GetPosition()
		if image.GetChecked() && position.GetSequence() >= firstSequence && (last == 0 || position.GetCommitTime() <= maxCommitTime) {
			last = position.GetSequence()
		}
	}
	return max(firstSequence, last), last
}
