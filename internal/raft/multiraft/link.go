package multiraft

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/raftlog"
	"github.com/tessaly/registry/internal/transport"
)

const (
	// deferralTimeout is how long a message that no write waits for may wait in the shared link for any stream's frame.
	deferralTimeout = 4 * time.Millisecond
	// maxInlineBytes bounds what Flush encrypts and sends itself. It is below maxBatchBytes.
	maxInlineBytes = 128 << 10

	streamErrorLogInterval = 10 * time.Second
)

// link is the stream of one lane to one peer. Flush sends its queue as one batch if that cannot block.
// Otherwise the link's goroutine does, and what is queued during one of its sends forms the next batch.
type link struct {
	host          *Host
	storeID       uint64
	lane          transport.Lane
	maxQueueBytes int
	signal        chan struct{}

	mutex      sync.Mutex
	queue      []outgoing
	queueBytes int
	// needsLoad is set if queue has entries that may be only on disk.
	needsLoad bool
	// isStaged is set while the link is listed in Host.output.
	isStaged bool

	// sendMutex guards the remaining fields, and is held from taking the queue until it has been sent.
	sendMutex sync.Mutex
	// stream is nil until it is open and has sent its header.
	stream     nodepb.RaftService_SendMessagesClient
	spareQueue []outgoing
	builder    batchBuilder
	// sentIncarnations is at most as new as the stream's last header.
	sentIncarnations *KnownIncarnations
}

func (h *Host) startLink(storeID uint64, lane transport.Lane, maxQueueBytes int) *link {
	l := &link{host: h, storeID: storeID, lane: lane, maxQueueBytes: maxQueueBytes, signal: make(chan struct{}, 1)}
	h.startTask(l.run)
	return l
}

func (l *link) enqueue(item outgoing) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.queueBytes >= l.maxQueueBytes {
		l.host.metrics.droppedMessages.Inc()
		return
	}
	l.queue = append(l.queue, item)
	l.queueBytes += item.estimateSize()
	l.needsLoad = l.needsLoad || raftlog.NeedsLoad(item.message.GetEntries()) || raftlog.NeedsLoad(item.previousProposal)
	if !l.isStaged {
		l.isStaged = true
		l.host.output.addLink(l)
	}
}

// flush never blocks.
func (l *link) flush() {
	hasSendMutex := l.sendMutex.TryLock()
	if hasSendMutex {
		defer l.sendMutex.Unlock()
	}
	canSend := hasSendMutex && l.stream != nil && transport.IsWritable(l.stream.Context())
	l.mutex.Lock()
	l.isStaged = false
	if canSend && !l.needsLoad && l.queueBytes <= maxInlineBytes {
		items := l.takeQueue()
		if len(items) > 0 && !slices.ContainsFunc(items, func(item outgoing) bool { return !item.isDeferrable }) {
			transport.DelayNextSend(l.stream.Context(), deferralTimeout)
		}
		l.mutex.Unlock()
		l.sendItems(items)
		return
	}
	if len(l.queue) > 0 {
		wakeup.Signal(l.signal)
	}
	l.mutex.Unlock()
}

// takeQueue requires both mutexes. The caller passes the result to sendItems.
func (l *link) takeQueue() []outgoing {
	items := l.queue
	l.queue, l.queueBytes, l.needsLoad, l.spareQueue = l.spareQueue, 0, false, nil
	return items
}

// sendItems requires l.sendMutex. It drops the items if there is no stream or the stream fails, in
// which case runStream learns the reason.
func (l *link) sendItems(items []outgoing) {
	remaining := items
	for len(remaining) > 0 && l.stream != nil {
		rest := l.builder.addItems(remaining)
		if known := l.host.GetKnownIncarnations(); known != l.sentIncarnations {
			l.sentIncarnations, l.builder.batch.Header = known, l.host.newHeader(l.storeID)
		}
		err := l.stream.Send(&l.builder.batch)
		if l.builder.reset(); err != nil {
			break
		}
		remaining = rest
		l.host.metrics.sentBatches.Inc()
	}
	if len(remaining) > 0 {
		l.host.metrics.droppedMessages.Add(float64(len(remaining)))
	}
	clear(items)
	l.spareQueue = items[:0]
}

// sendQueue makes stream the link's stream, and sends the queue on it. A nil stream drops the queue.
func (l *link) sendQueue(stream nodepb.RaftService_SendMessagesClient) {
	l.sendMutex.Lock()
	defer l.sendMutex.Unlock()
	l.stream = stream
	l.mutex.Lock()
	items := l.takeQueue()
	l.mutex.Unlock()
	l.sendItems(items)
}

func (l *link) waitForItems(ctx context.Context) bool {
	select {
	case <-l.signal:
		return true
	case <-ctx.Done():
		return false
	}
}

// run opens a stream whenever there is something to send, at most once per tick.
func (l *link) run() {
	h := l.host
	errorLog := rate.Sometimes{Interval: streamErrorLogInterval}
	for h.waitUntilStarted(h.ctx) && l.waitForItems(h.ctx) {
		err := l.runStream()
		l.sendQueue(nil)
		if status.Code(err) == codes.Aborted {
			_, _ = h.requestReports(l.storeID, nil) // It learns the newer incarnation, or the next stream fails too.
		}
		if !wakeup.Sleep(h.ctx, h.tickInterval) {
			return
		}
		errorLog.Do(func() {
			h.logger.Warn("raft stream failed", "peer", formatStoreID(l.storeID), "lane", l.lane, "error", err)
		})
	}
}

func (l *link) runStream() error {
	ctx, cancel := context.WithCancelCause(l.host.ctx)
	defer cancel(nil)
	client, err := l.host.dialPeer(l.storeID, l.lane)
	if err != nil {
		return err
	}
	stream, err := client.SendMessages(ctx, transport.DirectStream)
	if err != nil {
		return err
	}
	go func() {
		_, err := stream.Recv()
		cancel(cmp.Or(err, errors.New("received a message, expected only a status")))
	}()
	// A failed Send ends the stream, and Recv then returns the reason.
	_ = stream.Send(&nodepb.RaftBatch{Header: l.host.newHeader(l.storeID)})
	for isOpen := true; isOpen; isOpen = l.waitForItems(ctx) {
		l.sendQueue(stream)
	}
	return context.Cause(ctx)
}
