package ingest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/vault/history"
)

var (
	// errNeedsImage reports that no store has an entry after the head, or that none can show its lineage without an image.
	errNeedsImage = errors.New("only an image can continue the history")
	errNoGap      = errors.New("a store or another copy has the next entry, but has not sent it")
	errNoEntry    = status.Error(codes.OutOfRange, "the source has no such entry")
)

// entryOffer is the oldest entry after the head that one store has.
type entryOffer struct {
	replica Replica
	request *nodepb.PullEntriesRequest
	// after is the position before that entry.
	after *logentry.Position
	err   error
}

// hasFailed reports whether the store has neither offered an entry nor answered that it cannot.
func (o entryOffer) hasFailed() bool {
	return o.err != nil && !isOutOfRange(o.err) && status.Code(o.err) != codes.Unimplemented
}

// followAfterGap follows the store that has the oldest entry after the head, unless some source has the very next one. The stores go on
// discarding entries meanwhile, so it asks all sources at once, and waits for no image: takeCheckedBase adds that later.
func (f *follower) followAfterGap(ctx context.Context) (isFollowed bool, err error) {
	if state := f.shard.GetState(); state.GetHeadForked() || state.GetPendingEpoch() != nil || f.needsImageFirst(ctx) {
		return false, errNeedsImage
	}
	head := f.shard.GetHead()
	offers, hasNextEntry := f.collectOffers(ctx, head)
	if hasNextEntry {
		return false, errNoGap
	}
	for _, offer := range offers {
		if offer.err == nil {
			f.gapOpenTime.Store(new(f.options.Clock.Monotonic()))
			err := f.followStream(ctx, newStoreSource(offer.replica), offer.request)
			if errors.Is(err, history.ErrFork) {
				return true, errors.Join(err, f.shard.SetHeadForked(ctx, true))
			} else if isSourceFailure(err) && f.shard.GetHead().GetSequence() > head.GetSequence() {
				return true, nil
			}
			return true, err
		}
		if offer.hasFailed() && (err == nil || errors.Is(offer.err, history.ErrFork)) {
			err = fmt.Errorf("source=%s: %w", offer.replica.Store.Name, offer.err)
		}
	}
	return false, cmp.Or(err, errNeedsImage)
}

// needsImageFirst reports whether this copy is about to refill days of history from another one, which archives meanwhile. It takes
// the newest history first, which needs a restorable head.
func (f *follower) needsImageFirst(ctx context.Context) bool {
	position := f.findDistantPosition(f.shard.GetHead().GetCommitTime())
	return position != nil && f.isArchivedByAnyPeer(ctx, position)
}

// collectOffers returns the stores' offers, oldest first, and whether a store or another copy has the entry after head.
func (f *follower) collectOffers(ctx context.Context, head *logentry.Position) (offers []entryOffer, hasNextEntry bool) {
	peerCtx, cancelPeers := context.WithCancel(ctx)
	defer cancelPeers()
	var storeCalls, peerCalls sync.WaitGroup
	var isFound atomic.Bool
	recordStart := func(position *logentry.Position) {
		if bytes.Equal(position.GetHash(), head.GetHash()) {
			isFound.Store(true)
		}
	}
	peers, _ := f.listPeers()
	for _, peer := range peers {
		peerCalls.Go(func() {
			position, _ := findStreamStart(peerCtx, entrySource{client: peer.Client}, &nodepb.PullEntriesRequest{Shard: f.shard.GetNumber(), FirstSequence: head.GetSequence() + 1})
			recordStart(position)
		})
	}
	replicas, _ := f.options.Stores.ListReplicas(f.shard.GetNumber())
	offers = make([]entryOffer, len(replicas))
	for index, replica := range replicas {
		storeCalls.Go(func() {
			offers[index] = f.requestOffer(ctx, replica, head.GetSequence())
			recordStart(offers[index].after)
		})
	}
	storeCalls.Wait()
	// A copy that answers later fills the gap.
	defer time.AfterFunc(requestTimeout, cancelPeers).Stop()
	peerCalls.Wait()
	slices.SortStableFunc(offers, func(left, right entryOffer) int {
		return cmp.Compare(left.after.GetSequence(), right.after.GetSequence())
	})
	return offers, isFound.Load()
}

func (f *follower) requestOffer(ctx context.Context, replica Replica, head uint64) entryOffer {
	applied := replica.GetApplied().GetSequence()
	offer := entryOffer{replica: replica, request: &nodepb.PullEntriesRequest{Shard: f.shard.GetNumber(), FirstSequence: head + 1, SkipsMissingEntries: true}}
	if applied <= head || applied < replica.GetFirstSequence() {
		offer.err = errNoEntry
		return offer
	}
	// An empty copy starts in the current epoch, because only an operator could take it from an earlier one to that.
	if head == 0 {
		offer.request.RequiredSequence = applied
	}
	lineageErr := make(chan error, 1)
	go func() { lineageErr <- f.checkLineage(ctx, replica.Store) }()
	offer.after, offer.err = findStreamStart(ctx, newStoreSource(replica), offer.request)
	offer.err = cmp.Or(offer.err, <-lineageErr)
	return offer
}

// findStreamStart returns the position before the first entry that request selects, without waiting for one to commit.
func findStreamStart(ctx context.Context, source entrySource, request *nodepb.PullEntriesRequest) (*logentry.Position, error) {
	for batch, err := range receiveMessages(ctx, entryTimeout, func(ctx context.Context) (grpc.ServerStreamingClient[nodepb.EntryBatch], error) {
		return source.client.PullEntries(ctx, request)
	}) {
		if err != nil {
			return nil, err
		} else if len(batch.GetEntries()) > 0 {
			return history.ComputePositionBefore(batch.GetEntries()[0])
		} else if batch.GetNextBatchSize() == 0 {
			break
		}
	}
	return nil, errNoEntry
}

// checkLineage returns history.ErrFork unless the store's history continues the archive.
func (f *follower) checkLineage(ctx context.Context, store *Store) error {
	callCtx, cancel := context.WithTimeout(ctx, referenceTimeout)
	defer cancel()
	lineage, err := store.feed.ReadLineage(callCtx, &nodepb.SnapshotRequest{Shard: f.shard.GetNumber()})
	if err != nil {
		return err
	}
	return f.shard.CheckLineage(ctx, lineage.GetPosition(), lineage.GetRows())
}
