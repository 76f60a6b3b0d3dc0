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

			// The only store has answered the poll, and has no replica.
			stores := &Stores{members: map[string]bool{"a": true}, stores: map[string]*Store{"a": {description: &nodepb.DescribeFeedResponse{}}}}
			peer := Peer{Name: "b", Client: singleRunPeer{log: log, firstSequence: 16, lastSequence: 20}, OwnsShard: func(uint32) bool { return true }}
			f := newFollower(&Options{
				Stores: stores, Peers: []Peer{peer}, Clock: options.Clock, Logger: options.Logger, FlushInterval: time.Hour, ImageInterval: time.Hour,
			}, shard)
			require.NoError(t, f.repair(t.Context()))
			require.False(t, shard.ListGaps()[0].Permanent)
			require.NoError(t, f.finalizeIfDue(t.Context()))
			for range 5 {
				f.nextPermanentRetry = 0
				require.NoError(t, f.repair(t.Context()))
			}

			var gaps []string
			for _, gap := range shard.ListGaps() {
				gaps = append(gaps, fmt.Sprintf("%d-%d permanent=%t", gap.After.GetSequence()+1, gap.Last.GetSequence(), gap.Permanent))
			}
			require.Equal(t, []string{"11-15 permanent=true", "21-30 permanent=true"}, gaps)
		})
	}
}
