package ingest

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/history/historytest"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// singleRunPeer is a mock copy that has the entries of log in [firstSequence, lastSequence], and no image.
type singleRunPeer struct {
	vaultpb.PeerServiceClient
	log                         *historytest.Log
	firstSequence, lastSequence uint64
}

func (p singleRunPeer) PullEntries(_ context.Context, request *nodepb.PullEntriesRequest, _ ...grpc.CallOption) (grpc.ServerStreamingClient[nodepb.EntryBatch], error) {
	start := max(request.GetFirstSequence(), p.firstSequence)
	allowsLaterStart := request.GetSkipsMissingEntries() || request.GetRequiredSequence() >= start
	if max(start, request.GetRequiredSequence()) > p.lastSequence || start > request.GetFirstSequence() && !allowsLaterStart {
		return nil, status.Errorf(codes.OutOfRange, "first_sequence=%d is not archived", request.GetFirstSequence())
	}
	return &entryListStream{entries: p.log.Entries[start-1 : p.lastSequence]}, nil
}

func (singleRunPeer) ReadImage(context.Context, *vaultpb.ReadImageRequest, ...grpc.CallOption) (grpc.ServerStreamingClient[nodepb.SnapshotChunk], error) {
	return nil, status.Error(codes.OutOfRange, "no image is archived")
}

func newFollowerOfPeer(options history.Options, shard *history.Shard, client singleRunPeer) *follower {
	// The only store has answered the poll, and has no replica.
	stores := &Stores{members: map[string]bool{"a": true}, stores: map[string]*Store{"a": {description: &nodepb.DescribeFeedResponse{}}}}
	peer := Peer{Name: "b", Client: client, OwnsShard: func(uint32) bool { return true }}
	return newFollower(&Options{
		Stores: stores, Peers: []Peer{peer}, Clock: options.Clock, Logger: options.Logger, FlushInterval: time.Hour, ImageInterval: time.Hour,
	}, shard)
}

func TestRunOfAnotherCopyInsideANewGapIsBackfilled(t *testing.T) {
	for _, condition := range []string{"finalized", "open", "permanent"} {
		t.Run(condition, func(t *testing.T) {
			log := historytest.NewLog(0)
			for range 40 {
				log.Add(&logentry.Entry{})
			}
			options := historytest.NewOptions(t)
			shard := historytest.OpenArchive(t, options, 1).ListShards()[0]
			require.NoError(t, shard.Append(t.Context(), log.Entries[:10]))
			require.NoError(t, shard.AppendAfterGap(t.Context(), log.Entries[30:]))
			if condition != "open" {
				require.NoError(t, shard.Finalize(t.Context()))
			}
			if condition == "permanent" {
				require.NoError(t, shard.MarkGapPermanent(t.Context(), shard.ListGaps()[0]))
			}

			f := newFollowerOfPeer(options, shard, singleRunPeer{log: log, firstSequence: 16, lastSequence: 20})
			require.NoError(t, f.repair(t.Context()))
			require.False(t, shard.ListGaps()[0].Permanent)
			require.NoError(t, f.finalizeIfDue(t.Context()))
			for range 5 {
				f.nextPermanentRetry = 0
				require.NoError(t, f.repair(t.Context()))
			}

			require.Equal(t, []string{"11-15 permanent=true boundary=false", "21-30 permanent=true boundary=false"}, describeGaps(shard))
		})
	}
}

func describeGaps(shard *history.Shard) (gaps []string) {
	for _, gap := range shard.ListGaps() {
		gaps = append(gaps, fmt.Sprintf("%d-%d permanent=%t boundary=%t", gap.After.GetSequence()+1, gap.Last.GetSequence(), gap.Permanent, gap.EpochBoundary))
	}
	return gaps
}

// The recovery's source ends at sequence 25, and its epoch starts after 39.
func TestRunOfAnotherCopyBeforeASkippedEpochIsBackfilled(t *testing.T) {
	for run, expectedGaps := range map[[2]uint64][]string{
		{16, 25}: {"11-15 permanent=true boundary=false", "26-40 permanent=true boundary=true"},
		{16, 20}: {"11-15 permanent=true boundary=false", "21-25 permanent=true boundary=false", "26-40 permanent=true boundary=true"},
		// These are writes that the recovery has lost.
		{28, 30}: {"11-27 permanent=true boundary=false", "31-40 permanent=true boundary=true"},
	} {
		log := historytest.NewLog(0)
		for range 40 {
			log.Add(&logentry.Entry{})
		}
		options := historytest.NewOptions(t)
		shard := historytest.OpenArchive(t, options, 1).ListShards()[0]
		require.NoError(t, shard.Append(t.Context(), log.Entries[:10]))
		recovery, err := (&logentry.RecoveryRow{Epoch: 7, StartSequence: 40, SourceEnd: &logentry.HistoryEnd{Position: log.Positions[25]}}).MarshalVT()
		require.NoError(t, err)
		require.NoError(t, shard.AddNewestEpochImage(t.Context(), historytest.NewCheckedImage(log.GetHead(), func(yield func([]*logentry.Row, error) bool) {
			yield([]*logentry.Row{{Key: logentry.SingletonKey(logentry.KindRecovery), Value: recovery}}, nil)
		})))

		f := newFollowerOfPeer(options, shard, singleRunPeer{log: log, firstSequence: run[0], lastSequence: run[1]})
		require.NoError(t, f.refillSkippedEpochs(t.Context()))
		for range 3 {
			f.nextPermanentRetry = 0
			require.NoError(t, f.repair(t.Context()))
		}
		require.Equal(t, expectedGaps, describeGaps(shard), "run=%v", run)
	}
}
