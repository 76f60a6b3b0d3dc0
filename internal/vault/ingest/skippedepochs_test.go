package ingest

import (
	"context"
	"sync"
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

var errNoHistory = status.Error(codes.OutOfRange, "the copy has no history")

// stalledPeer never ends a transfer of shard 0's entries, and has nothing of the other shards.
type stalledPeer struct {
	vaultpb.PeerServiceClient
	stall func()
}

func (p stalledPeer) PullEntries(_ context.Context, request *nodepb.PullEntriesRequest, _ ...grpc.CallOption) (grpc.ServerStreamingClient[nodepb.EntryBatch], error) {
	if request.GetShard() != 0 {
		return nil, errNoHistory
	}
	p.stall()
	return nil, context.Canceled
}

func (stalledPeer) ReadImage(context.Context, *vaultpb.ReadImageRequest, ...grpc.CallOption) (grpc.ServerStreamingClient[nodepb.SnapshotChunk], error) {
	return nil, errNoHistory
}

func (stalledPeer) CompareHeads(context.Context, *vaultpb.CompareHeadsRequest, ...grpc.CallOption) (*vaultpb.CompareHeadsResponse, error) {
	return nil, errNoHistory
}

func TestRefillOfOneShardDelaysNoOther(t *testing.T) {
	options := historytest.NewOptions(t)
	archive := historytest.OpenArchive(t, options, 2)
	skipEpochs := func(shard uint32) {
		log := historytest.NewLog(shard)
		log.Add(new(logentry.Entry))
		require.NoError(t, archive.ListShards()[shard].AddNewestEpochImage(t.Context(), historytest.NewCheckedImage(log.GetHead(), func(func([]*logentry.Row, error) bool) {})))
	}
	skipEpochs(0)
	stalled := make(chan struct{})
	peer := Peer{OwnsShard: func(uint32) bool { return true }, Client: stalledPeer{stall: sync.OnceFunc(func() {
		close(stalled)
		<-t.Context().Done()
	})}}
	stores, err := NewStores(nil, nil)
	require.NoError(t, err)
	var tasks sync.WaitGroup
	t.Cleanup(tasks.Wait)
	tasks.Go(func() {
		New(Options{
			Archive: archive, Stores: stores, Peers: []Peer{peer}, Clock: options.Clock, Logger: options.Logger,
			FlushInterval: 10 * time.Millisecond, ImageInterval: time.Hour, VerifyInterval: time.Hour,
		}).Run(t.Context())
	})
	<-stalled
	skipEpochs(1)
	require.Eventually(t, func() bool { return archive.ListShards()[1].GetState().GetSkippedEpochsEnd() == 0 }, time.Minute, time.Millisecond)
}
