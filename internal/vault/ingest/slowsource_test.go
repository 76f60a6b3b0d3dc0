package ingest

import (
	"context"
	"io"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/pki/pkitest"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/history/historytest"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

const (
	// The mock history has an entry for each second, and an image has as many rows.
	messageCount = 100
	fastDelay    = time.Millisecond
	slowDelay    = 2 * time.Second
)

// pacedStream sends one message per delay, in virtual time.
type pacedStream[T any] struct {
	grpc.ClientStream
	sleep    func() bool
	messages []*T
}

func (s *pacedStream[T]) Recv() (message *T, err error) {
	if len(s.messages) == 0 {
		return nil, io.EOF
	} else if !s.sleep() {
		return nil, context.Canceled
	}
	message, s.messages = s.messages[0], s.messages[1:]
	return message, nil
}

// pacedFeed is a mock store that is up to date, and sends a message per delay.
type pacedFeed struct {
	nodepb.FeedServiceClient
	log   *historytest.Log
	delay time.Duration
	// stallsAfterFirstEntry makes each stream of entries time out.
	stallsAfterFirstEntry bool
	// failureCount is the number of streams of entries that fail to open.
	failureCount           int
	streamCount, sentCount int
}

func openPacedStream[T any](ctx context.Context, feed *pacedFeed, messages []*T) *pacedStream[T] {
	feed.streamCount++
	delay := feed.delay
	return &pacedStream[T]{messages: messages, sleep: func() bool {
		if !wakeup.Sleep(ctx, delay) {
			return false
		}
		if feed.sentCount++; feed.stallsAfterFirstEntry {
			delay = time.Hour
		}
		return true
	}}
}

func (p *pacedFeed) PullEntries(ctx context.Context, request *nodepb.PullEntriesRequest, _ ...grpc.CallOption) (grpc.ServerStreamingClient[nodepb.EntryBatch], error) {
	if p.failureCount--; p.failureCount >= 0 {
		return nil, status.Error(codes.Unavailable, "the mock store is unavailable")
	}
	var batches []*nodepb.EntryBatch
	for _, entry := range p.log.Entries[request.GetFirstSequence()-1:] {
		batches = append(batches, &nodepb.EntryBatch{Entries: [][]byte{entry}})
	}
	return openPacedStream(ctx, p, batches), nil
}

func (p *pacedFeed) ReadImage(ctx context.Context, _ *nodepb.SnapshotRequest, _ ...grpc.CallOption) (grpc.ServerStreamingClient[nodepb.SnapshotChunk], error) {
	var chunks []*nodepb.SnapshotChunk
	for index := range messageCount {
		row := &logentry.Row{Key: logentry.NameKey(logentry.KindAccount, strconv.Itoa(1000+index))}
		chunks = append(chunks, &nodepb.SnapshotChunk{Position: p.log.GetHead(), Rows: []*logentry.Row{row}})
	}
	return openPacedStream(ctx, p, chunks), nil
}

// pacedPeer is a pacedFeed as another copy.
type pacedPeer struct {
	vaultpb.PeerServiceClient
	feed *pacedFeed
}

func (p pacedPeer) ReadImage(ctx context.Context, _ *vaultpb.ReadImageRequest, _ ...grpc.CallOption) (grpc.ServerStreamingClient[nodepb.SnapshotChunk], error) {
	return p.feed.ReadImage(ctx, nil)
}

// runWithPacedStores passes run a follower of an empty shard in virtual time, and a store for each of delays, in the follower's order.
func runWithPacedStores(t *testing.T, delays []time.Duration, run func(t *testing.T, f *follower, feeds []*pacedFeed)) {
	credentials := pkitest.NewCluster(t).IssueCredentials(t, pki.Identity{Role: pki.RoleOperator, Name: "test"})
	synctest.Test(t, func(t *testing.T) {
		options, log := historytest.NewOptions(t), historytest.NewLog(0)
		for index := range messageCount {
			log.Add(&logentry.Entry{CommitTime: options.Clock.Now().Add(time.Duration(index-messageCount) * time.Second).UnixNano()})
		}
		stores := &Stores{credentials: credentials, stores: map[string]*Store{}}
		for index := range delays {
			name := strconv.Itoa(index)
			stores.stores[name] = &Store{Name: name, zone: name, description: &nodepb.DescribeFeedResponse{Replicas: []*nodepb.FeedReplica{{Applied: log.GetHead()}}}}
		}
		var feeds []*pacedFeed
		replicas, _ := stores.ListReplicas(0)
		for index, replica := range replicas {
			feeds = append(feeds, &pacedFeed{log: log, delay: delays[index]})
			replica.Store.feed = feeds[index]
		}
		run(t, newFollower(&Options{
			Stores: stores, Clock: options.Clock, Logger: options.Logger, FlushInterval: time.Second, ImageInterval: time.Hour,
		}, historytest.OpenArchive(t, options, 1).ListShards()[0]), feeds)
	})
}

func archiveAllEntries(t *testing.T, f *follower) {
	for attempt := 0; f.shard.GetHead().GetSequence() < messageCount; attempt++ {
		require.Less(t, attempt, 2*messageCount)
		require.NoError(t, f.advanceHead(t.Context()))
	}
}

func listStreamCounts(feeds []*pacedFeed) (counts []int) {
	for _, feed := range feeds {
		counts = append(counts, feed.streamCount)
	}
	return counts
}

func TestHeadLeavesASlowStoreUntilItsMeasurementExpires(t *testing.T) {
	for _, isStalling := range []bool{false, true} {
		runWithPacedStores(t, []time.Duration{slowDelay, fastDelay, fastDelay}, func(t *testing.T, f *follower, feeds []*pacedFeed) {
			feeds[0].stallsAfterFirstEntry = isStalling
			preferred := f.findPreferredStore()
			archiveAllEntries(t, f)
			require.Equal(t, []int{1, 1, 0}, listStreamCounts(feeds), "is_stalling=%t", isStalling)
			require.Less(t, feeds[0].sentCount, 5)
			f.options.Clock.(*historytest.Clock).Advance(slowSourceExpiry)
			require.Same(t, preferred, f.findPreferredStore())
		})
	}
}

func TestHeadTriesEachStoreOnceAndKeepsTheFastestIfAllAreSlow(t *testing.T) {
	for _, test := range []struct {
		delays         []time.Duration
		expectedCounts []int
	}{
		{[]time.Duration{slowDelay, slowDelay, slowDelay}, []int{1, 1, 1}},
		{[]time.Duration{slowDelay, slowDelay / 3, slowDelay}, []int{1, 2, 1}},
	} {
		runWithPacedStores(t, test.delays, func(t *testing.T, f *follower, feeds []*pacedFeed) {
			archiveAllEntries(t, f)
			require.Equal(t, test.expectedCounts, listStreamCounts(feeds), "delays=%v", test.delays)
		})
	}
}

func TestHeadReturnsFromASlowStoreToOneThatHadFailed(t *testing.T) {
	runWithPacedStores(t, []time.Duration{fastDelay, slowDelay}, func(t *testing.T, f *follower, feeds []*pacedFeed) {
		feeds[0].failureCount = 1
		archiveAllEntries(t, f)
		require.Equal(t, []int{1, 1}, listStreamCounts(feeds))
		require.Less(t, feeds[1].sentCount, 15)
	})
}

func TestSlowConsumerKeepsItsSource(t *testing.T) {
	runWithPacedStores(t, []time.Duration{fastDelay, fastDelay}, func(t *testing.T, f *follower, feeds []*pacedFeed) {
		sources, _ := f.listSources()
		request, batchCount := &nodepb.PullEntriesRequest{FirstSequence: 1}, 0
		for _, err := range f.meterEntries(sources[0], request, receiveMessages(t.Context(), entryTimeout, func(ctx context.Context) (grpc.ServerStreamingClient[nodepb.EntryBatch], error) {
			return feeds[0].PullEntries(ctx, request)
		})) {
			require.NoError(t, err)
			batchCount++
			time.Sleep(slowDelay)
		}
		require.Equal(t, messageCount, batchCount)
	})
}

func TestBackfillLeavesASlowStore(t *testing.T) {
	runWithPacedStores(t, []time.Duration{slowDelay, fastDelay}, func(t *testing.T, f *follower, feeds []*pacedFeed) {
		require.NoError(t, f.shard.Append(t.Context(), feeds[0].log.Entries[:1]))
		require.NoError(t, f.shard.AppendAfterGap(t.Context(), feeds[0].log.Entries[messageCount-1:]))
		require.NoError(t, f.shard.Finalize(t.Context()))
		for range 2 {
			require.NoError(t, f.repair(t.Context()))
		}
		require.Empty(t, f.shard.ListGaps())
		require.Less(t, feeds[0].sentCount, 5)
	})
}

// countImageRows returns an imageStoreFunc that sets rowCount.
func countImageRows(rowCount *int) imageStoreFunc {
	return func(_ context.Context, image history.ImageContent) error {
		*rowCount = 0
		for batch, err := range image.Rows {
			if *rowCount += len(batch); err != nil {
				return err
			}
		}
		return nil
	}
}

func TestStoreImageLeavesASlowStore(t *testing.T) {
	for slowIndex := range 2 {
		delays := []time.Duration{fastDelay, fastDelay, fastDelay}
		delays[slowIndex] = slowDelay
		runWithPacedStores(t, delays, func(t *testing.T, f *follower, feeds []*pacedFeed) {
			var rowCount int
			_, err := f.pullStoreImage(t.Context(), countImageRows(&rowCount))
			require.NoError(t, err)
			require.Equal(t, messageCount, rowCount)
			require.Less(t, feeds[slowIndex].sentCount, 10)
		})
	}
}

func TestStoreImageLeavesAStoreThatTheHeadLeftDuringAnEarlierPair(t *testing.T) {
	runWithPacedStores(t, []time.Duration{slowDelay, fastDelay, fastDelay}, func(t *testing.T, f *follower, feeds []*pacedFeed) {
		var rowCount int
		_, err := f.pullStoreImage(t.Context(), func(ctx context.Context, image history.ImageContent) error {
			if f.shard.GetHead().GetSequence() == 0 {
				archiveAllEntries(t, f)
				return status.Error(codes.Unavailable, "the first pair has failed")
			}
			return countImageRows(&rowCount)(ctx, image)
		})
		require.NoError(t, err)
		require.Equal(t, messageCount, rowCount)
		require.Less(t, feeds[0].sentCount, 15)
	})
}

func TestStoreImageEndsIfAllStoresAreSlow(t *testing.T) {
	runWithPacedStores(t, []time.Duration{slowDelay, slowDelay, slowDelay}, func(t *testing.T, f *follower, feeds []*pacedFeed) {
		var rowCount int
		_, err := f.pullStoreImage(t.Context(), countImageRows(&rowCount))
		require.NoError(t, err)
		require.Equal(t, messageCount, rowCount)
		for _, feed := range feeds {
			require.LessOrEqual(t, feed.streamCount, len(feeds))
		}
	})
}

func TestPeerImageLeavesASlowCopy(t *testing.T) {
	runWithPacedStores(t, []time.Duration{slowDelay, fastDelay}, func(t *testing.T, f *follower, feeds []*pacedFeed) {
		for index, feed := range feeds {
			f.options.Peers = append(f.options.Peers, Peer{Name: strconv.Itoa(index), Client: pacedPeer{feed: feed}, OwnsShard: func(uint32) bool { return true }})
		}
		var rowCount int
		isAdded, _, err := f.pullPeerImage(t.Context(), f.buildImageRequest(1, messageCount), countImageRows(&rowCount))
		require.NoError(t, err)
		require.True(t, isAdded)
		require.Equal(t, messageCount, rowCount)
		require.Less(t, feeds[0].sentCount, 10)
	})
}

func TestEqualStoresShareTheShards(t *testing.T) {
	const shardCount = 72
	description := new(nodepb.DescribeFeedResponse)
	for shard := range uint32(shardCount) {
		description.Replicas = append(description.Replicas, &nodepb.FeedReplica{Shard: shard})
	}
	stores := &Stores{
		credentials: pkitest.NewCluster(t).IssueCredentials(t, pki.Identity{Role: pki.RoleOperator, Name: "test"}),
		stores:      map[string]*Store{"n4": {Name: "n4", description: description}, "n5": {Name: "n5", description: description}},
	}
	shardCounts := map[string]int{}
	for shard := range uint32(shardCount) {
		replicas, _ := stores.ListReplicas(shard)
		shardCounts[replicas[0].Store.Name]++
	}
	require.InDelta(t, shardCount/2, shardCounts["n4"], shardCount/6)
}
