package ingest

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/tessaly/registry/internal/nodepb"
)

// mockFeed sends one batch, then requests a flush, and stays open.
type mockFeed struct {
	grpc.ClientStream
	done          <-chan struct{}
	batch         *nodepb.EntryBatch
	flushRequests chan struct{}
}

func (f *mockFeed) PullEntries(ctx context.Context, _ *nodepb.PullEntriesRequest, _ ...grpc.CallOption) (grpc.ServerStreamingClient[nodepb.EntryBatch], error) {
	f.done = ctx.Done()
	return f, nil
}

func (f *mockFeed) Recv() (*nodepb.EntryBatch, error) {
	if batch := f.batch; batch != nil {
		f.batch = nil
		return batch, nil
	}
	f.flushRequests <- struct{}{}
	<-f.done
	return nil, context.Canceled
}

func TestFlushRequestYieldsBufferedEntriesBeforeTheInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expected := [][]byte{{1}, {2}}
		feed := &mockFeed{batch: &nodepb.EntryBatch{Entries: expected}, flushRequests: make(chan struct{}, 1)}
		startTime := time.Now()
		for entries, err := range pullFrames(t.Context(), entrySource{client: feed}, new(nodepb.PullEntriesRequest), time.Second, feed.flushRequests) {
			require.NoError(t, err)
			require.Equal(t, expected, entries)
			break
		}
		require.Zero(t, time.Since(startTime), "virtual time")
	})
}
