package ingest

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/vault/history/historytest"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

type logPeerClient struct {
	vaultpb.PeerServiceClient
	log *historytest.Log
}

func (c logPeerClient) PullEntries(ctx context.Context, request *nodepb.PullEntriesRequest, _ ...grpc.CallOption) (grpc.ServerStreamingClient[nodepb.EntryBatch], error) {
	return truncatedLogClient{c.log}.PullEntries(ctx, request)
}

func TestPeerReaderReturnsExactlyTheRequestedEntries(t *testing.T) {
	log := historytest.NewLog(0)
	for range 6 {
		log.Add(new(logentry.Entry))
	}
	ingester := New(Options{Peers: []Peer{{Client: logPeerClient{log: log}, OwnsShard: func(shard uint32) bool { return shard == 0 }}}})
	require.Empty(t, ingester.ListPeerReaders(1))
	entries, err := ingester.ListPeerReaders(0)[0](t.Context(), 2, 4)
	require.NoError(t, err)
	require.Equal(t, log.Entries[1:4], entries)
}
