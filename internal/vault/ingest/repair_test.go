package ingest

import (
	"context"
	"crypto/rand"
	"io"
	"path"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/vault/history/historytest"
)

// stagingDisk reports the space that the staged files leave of capacity.
type stagingDisk struct {
	vfs.FS
	capacity int64
}

func (d stagingDisk) GetDiskUsage(directory string) (vfs.DiskUsage, error) {
	names, err := d.List(path.Join(directory, "staging"))
	available := d.capacity
	for _, name := range names {
		if info, err := d.Stat(path.Join(directory, "staging", name)); err == nil {
			available -= info.Size()
		}
	}
	return vfs.DiskUsage{AvailBytes: uint64(max(available, 0))}, err
}

// truncatedLogClient has every entry of a log but the first.
type truncatedLogClient struct{ log *historytest.Log }

func (c truncatedLogClient) PullEntries(_ context.Context, request *nodepb.PullEntriesRequest, _ ...grpc.CallOption) (grpc.ServerStreamingClient[nodepb.EntryBatch], error) {
	return &entryListStream{entries: c.log.Entries[max(request.GetFirstSequence(), 2)-1:]}, nil
}

type entryListStream struct {
	grpc.ClientStream
	entries [][]byte
}

func (s *entryListStream) Recv() (*nodepb.EntryBatch, error) {
	if len(s.entries) == 0 {
		return nil, io.EOF
	}
	batch := &nodepb.EntryBatch{Entries: s.entries[:1]}
	s.entries = s.entries[1:]
	return batch, nil
}

func TestEndOfAGapThatExceedsTheDataDirectoryIsBackfilled(t *testing.T) {
	const entryCount, documentBytes = 24, 1 << 20
	log := historytest.NewLog(0)
	for range entryCount {
		document := make([]byte, documentBytes)
		_, _ = rand.Read(document)
		log.Add(&logentry.Entry{Mutations: []*logentry.Mutation{{Key: logentry.OwnerKey(logentry.KindAccountDocument, "a", 1), Value: document}}})
	}
	options := historytest.NewOptions(t)
	options.FS, options.MinimumFreeBytes = stagingDisk{FS: options.FS, capacity: entryCount * documentBytes / 2}, documentBytes
	shard := historytest.OpenArchive(t, options, 1).ListShards()[0]
	require.NoError(t, shard.AddHeadImage(t.Context(), historytest.NewCheckedImage(log.GetHead(), func(yield func([]*logentry.Row, error) bool) { yield(log.ComputeRows(entryCount), nil) })))

	f := newFollower(&Options{Stores: new(Stores), Clock: options.Clock, Logger: options.Logger, FlushInterval: time.Hour}, shard)
	for gap := shard.ListGaps()[0]; gap.Last.GetSequence() > 1; gap = shard.ListGaps()[0] {
		request := &nodepb.PullEntriesRequest{FirstSequence: 1, RequiredSequence: gap.Last.GetSequence()}
		changed, _, err := f.backfillFromSource(t.Context(), gap, entrySource{isPeer: true, client: truncatedLogClient{log}}, request)
		require.NoError(t, err)
		require.True(t, changed)
	}
}
