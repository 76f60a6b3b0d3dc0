package ingest

import (
	"context"

	"google.golang.org/grpc"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/vault/history"
)

// ListPeerReaders returns a reader of the shard's entries for each other copy.
func (g *Ingester) ListPeerReaders(shard uint32) (readers []history.EntryReader) {
	for _, peer := range g.options.Peers {
		if peer.OwnsShard(shard) {
			readers = append(readers, func(ctx context.Context, first, last uint64) (entries [][]byte, err error) {
				err = visitEntries(ctx, entrySource{client: peer.Client}, shard, first, last, func(encoded []byte) error {
					entries = append(entries, encoded)
					return nil
				})
				return entries, err
			})
		}
	}
	return readers
}

// visitEntries visits the source's entries with the sequences in [first, last], or fewer if its stream ends before that.
func visitEntries(ctx context.Context, source entrySource, shard uint32, first, last uint64, visit func(encoded []byte) error) error {
	if first > last {
		return nil
	}
	remainingCount := last + 1 - first
	for batch, err := range receiveMessages(ctx, entryTimeout, func(ctx context.Context) (grpc.ServerStreamingClient[nodepb.EntryBatch], error) {
		return source.client.PullEntries(ctx, &nodepb.PullEntriesRequest{Shard: shard, FirstSequence: first})
	}) {
		if err != nil {
			return err
		}
		for _, encoded := range batch.GetEntries() {
			remainingCount--
			if err := visit(encoded); err != nil || remainingCount == 0 {
				return err
			}
		}
	}
	return nil
}
