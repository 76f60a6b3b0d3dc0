package transport

import (
	"google.golang.org/grpc"

	"github.com/tessaly/registry/internal/nodepb"
)

// MinFeedRate is the bytes per second of one shard's stream that a vault node waits for.
const MinFeedRate = 256 << 10

// SendEntries announces a batch that takes over a second at MinFeedRate, because the receiver cannot tell an incomplete
// message from a silent stream.
func SendEntries(stream grpc.ServerStreamingServer[nodepb.EntryBatch], entries [][]byte) error {
	batch := &nodepb.EntryBatch{Entries: entries}
	if size := batch.SizeVT(); size > MinFeedRate {
		if err := stream.Send(&nodepb.EntryBatch{NextBatchSize: uint32(size)}); err != nil {
			return err
		}
	}
	return stream.Send(batch)
}
