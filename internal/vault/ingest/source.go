package ingest

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/transport"
	"github.com/tessaly/registry/internal/vault/history"
)

const (
	// A frame ends at either limit. Each costs one fsync.
	maxFrameBytes   = 4 << 20
	maxFrameEntries = 4096
	// pollsPerFlush trades the lag that a store's polling adds for the CPU that each message costs on both sides.
	pollsPerFlush = 4
	// entryTimeout ends a silent stream. Even an idle shard commits an entry every second.
	entryTimeout = 3 * time.Second
	imageTimeout = time.Minute
)

// entrySource is a store or another copy's node.
type entrySource struct {
	name   string
	isPeer bool
	// applied and firstSequence describe a store's replica at the last poll.
	applied       *logentry.Position
	firstSequence uint64
	client        interface {
		PullEntries(context.Context, *nodepb.PullEntriesRequest, ...grpc.CallOption) (grpc.ServerStreamingClient[nodepb.EntryBatch], error)
	}
	// alternatives are the sources of the same type that the caller has yet to try.
	alternatives []sourceID
	// meterBatches wraps the stream of pullFrames, and may be nil.
	meterBatches func(entryBatches) entryBatches
}

type entryBatches = iter.Seq2[*nodepb.EntryBatch, error]

func newStoreSource(replica Replica) entrySource {
	return entrySource{name: replica.Store.Name, applied: replica.GetApplied(), firstSequence: replica.GetFirstSequence(), client: replica.Store.feed}
}

// isOutOfRange reports a source's answer that it does not have what was requested.
func isOutOfRange(err error) bool { return status.Code(err) == codes.OutOfRange }

// isSourceFailure distinguishes a failure that another source may not have from one of this node.
func isSourceFailure(err error) bool {
	_, isStatus := status.FromError(err)
	return isStatus || errors.Is(err, history.ErrFork) || errors.Is(err, history.ErrRedundantImage)
}

// receiveMessages yields a stream's messages until it ends. It fails if one takes longer than timeout, apart from an announced transfer.
func receiveMessages[T any](ctx context.Context, timeout time.Duration, open func(context.Context) (grpc.ServerStreamingClient[T], error)) iter.Seq2[*T, error] {
	return func(yield func(*T, error) bool) {
		streamCtx, cancel := context.WithCancel(ctx)
		defer cancel()
		timer := time.AfterFunc(timeout, cancel)
		defer timer.Stop()
		stream, err := open(streamCtx)
		for err == nil {
			var message *T
			if message, err = stream.Recv(); err == nil {
				if timer.Stop(); !yield(message, nil) {
					return
				}
				timer.Reset(timeout + computeTransferTime(message))
			}
		}
		if streamCtx.Err() != nil && ctx.Err() == nil {
			err = status.Errorf(codes.Unavailable, "no message for timeout=%s", timeout)
		}
		if !errors.Is(err, io.EOF) {
			yield(nil, err)
		}
	}
}

// computeTransferTime returns the time for the batch that message announces, or zero.
func computeTransferTime(message any) time.Duration {
	batch, _ := message.(*nodepb.EntryBatch)
	return time.Duration(min(batch.GetNextBatchSize(), transport.MaxMessageSize)) * time.Second / transport.MinFeedRate
}

// frameBuffer collects entries while the previous frame is being written.
type frameBuffer struct {
	mutex   sync.Mutex
	entries [][]byte
	size    int
	// full is signalled by the receiver, which then waits for drained.
	full, drained chan struct{}
}

// add returns once the buffer has room again, or false if ctx ends.
func (b *frameBuffer) add(ctx context.Context, entries [][]byte) bool {
	for _, entry := range entries {
		b.mutex.Lock()
		b.entries, b.size = append(b.entries, entry), b.size+len(entry)
		isFull := b.size >= maxFrameBytes || len(b.entries) >= maxFrameEntries
		b.mutex.Unlock()
		if isFull {
			select {
			case b.full <- struct{}{}:
				<-b.drained
			case <-ctx.Done():
				return false
			}
		}
	}
	return true
}

func (b *frameBuffer) take() (entries [][]byte) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	entries, b.entries, b.size = b.entries, nil, 0
	return entries
}

// pullFrames yields the entries that request selects, whenever a frame is full. It also yields them, possibly none,
// once per flushInterval and per value of flushRequests, which may be nil. Entries received before an error come
// before it.
func pullFrames(ctx context.Context, source entrySource, request *nodepb.PullEntriesRequest, flushInterval time.Duration,
	flushRequests <-chan struct{},
) iter.Seq2[[][]byte, error] {
	return func(yield func([][]byte, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		request := proto.CloneOf(request)
		request.PollInterval = int64(flushInterval / pollsPerFlush)
		buffer := &frameBuffer{full: make(chan struct{}), drained: make(chan struct{})}
		done := make(chan struct{})
		defer func() { cancel(); <-done }()
		var receiveErr error
		go func() {
			defer close(done)
			batches := receiveMessages(ctx, entryTimeout, func(ctx context.Context) (grpc.ServerStreamingClient[nodepb.EntryBatch], error) {
				return source.client.PullEntries(ctx, request, grpc.ForceCodecV2(batchCodec{}))
			})
			if source.meterBatches != nil {
				batches = source.meterBatches(batches)
			}
			for batch, err := range batches {
				if receiveErr = err; err != nil || !buffer.add(ctx, batch.GetEntries()) {
					return
				}
			}
		}()
		// The streams of all shards and copies start together. A random phase keeps them from flushing together.
		ticker := time.NewTicker(flushInterval - rand.N(flushInterval))
		defer ticker.Stop()
		for more := true; more; {
			select {
			case <-buffer.full:
				entries := buffer.take()
				buffer.drained <- struct{}{}
				more = yield(entries, nil)
			case <-ticker.C:
				ticker.Reset(flushInterval)
				more = yield(buffer.take(), nil)
			case <-flushRequests:
				more = yield(buffer.take(), nil)
			case <-done:
				if yield(buffer.take(), nil) && receiveErr != nil {
					yield(nil, receiveErr)
				}
				return
			}
		}
	}
}

// imageStoreFunc is a method of history.Shard that stores an image.
type imageStoreFunc func(context.Context, history.ImageContent) error

// pullImage passes a stream's position and rows to store.
func pullImage(ctx context.Context, open func(context.Context) (grpc.ServerStreamingClient[nodepb.SnapshotChunk], error), store imageStoreFunc) error {
	next, stop := iter.Pull2(receiveMessages(ctx, imageTimeout, open))
	defer stop()
	first, err, _ := next()
	if first.GetPosition() == nil {
		return cmp.Or(err, status.Error(codes.Internal, "the image stream has no position"))
	}
	return store(ctx, history.ImageContent{Position: first.GetPosition(), Checked: first.GetChecked(), Rows: func(yield func([]*logentry.Row, error) bool) {
		chunk, err, more := first, error(nil), true
		for more && yield(chunk.GetRows(), err) {
			chunk, err, more = next()
		}
	}})
}
