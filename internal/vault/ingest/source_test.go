package ingest

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/transport"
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

type batchRecorder struct {
	grpc.ServerStream
	batches []*nodepb.EntryBatch
}

func (r *batchRecorder) Send(batch *nodepb.EntryBatch) error {
	r.batches = append(r.batches, batch)
	return nil
}

// slowStream delivers batches at 1 MB/s.
type slowStream struct {
	grpc.ClientStream
	sleep   func(time.Duration) bool
	batches []*nodepb.EntryBatch
}

func (s *slowStream) Recv() (batch *nodepb.EntryBatch, err error) {
	if len(s.batches) == 0 {
		return nil, io.EOF
	}
	if batch, s.batches = s.batches[0], s.batches[1:]; !s.sleep(time.Duration(batch.SizeVT()) * time.Microsecond) {
		return nil, context.Canceled
	}
	return batch, nil
}

func TestLargestEntryArrivesOverASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder, entryCount := new(batchRecorder), 0
		require.NoError(t, transport.SendEntries(recorder, [][]byte{make([]byte, 14<<20)}))
		for batch, err := range receiveMessages(t.Context(), entryTimeout, func(ctx context.Context) (grpc.ServerStreamingClient[nodepb.EntryBatch], error) {
			return &slowStream{batches: recorder.batches, sleep: func(duration time.Duration) bool { return wakeup.Sleep(ctx, duration) }}, nil
		}) {
			require.NoError(t, err)
			entryCount += len(batch.GetEntries())
		}
		require.Equal(t, 1, entryCount)
	})
}
