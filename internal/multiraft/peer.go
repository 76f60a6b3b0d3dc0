package multiraft

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raftlog"
	"github.com/tessaly/registry/internal/transport"
)

const (
	// Beyond these limits a peer's messages are dropped, which Raft repairs like any other loss.
	maxControlQueueBytes = 8 << 20
	maxAppendQueueBytes  = 128 << 20
	// maxBatchBytes ends a batch; its last message may exceed it.
	maxBatchBytes = 1 << 20
	// These bound the encoded size of a message, an entry without its data, and a claim.
	messageOverhead = 96
	entryOverhead   = 24
	claimOverhead   = 16

	// deferralTimeout is how long a message that no write waits for may wait for another to travel with.
	deferralTimeout = 4 * time.Millisecond

	streamErrorLogInterval = 10 * time.Second
)

// peer is what this store keeps about another.
type peer struct {
	controlLink *link
	appendLink  *link
	health      atomic.Pointer[storeHealth]
	// isInspecting is set while an InspectReplicas call to the peer is running.
	isInspecting atomic.Bool
}

func (h *Host) getPeer(storeID uint64) *peer {
	h.peersMutex.RLock()
	p := h.peers[storeID]
	h.peersMutex.RUnlock()
	if p != nil {
		return p
	}
	h.peersMutex.Lock()
	defer h.peersMutex.Unlock()
	if h.peers[storeID] == nil {
		h.peers[storeID] = &peer{
			controlLink: h.startLink(storeID, transport.LaneControl, maxControlQueueBytes),
			appendLink:  h.startLink(storeID, transport.LaneAppend, maxAppendQueueBytes),
		}
	}
	return h.peers[storeID]
}

// sendMessage never blocks. Appends keep their order, and so do all other messages.
func (h *Host) sendMessage(log *raftlog.Group, message *raftpb.Message, isDeferrable bool) {
	p, item := h.getPeer(message.GetTo()), outgoing{log: log, message: message, isDeferrable: isDeferrable}
	if message.GetType() == raftpb.MsgApp {
		p.appendLink.enqueue(item)
	} else {
		p.controlLink.enqueue(item)
	}
}

func (h *Host) dialPeer(storeID uint64, lane transport.Lane) (nodepb.RaftServiceClient, error) {
	connection, err := h.options.Dialer.DialStore(storeID, lane)
	if err != nil {
		return nil, err
	}
	return nodepb.NewRaftServiceClient(connection), nil
}

// outgoing is one item of a batch: a group's message, or a request, response or health report.
type outgoing struct {
	log      *raftlog.Group
	message  *raftpb.Message
	request  *nodepb.ConfirmationRequest
	response *nodepb.ConfirmationResponse
	health   *nodepb.StoreHealth

	// isDeferrable lets the item wait up to deferralTimeout for a batch that is sent anyway.
	isDeferrable bool
}

func (o outgoing) estimateSize() int {
	size := messageOverhead + claimOverhead*(len(o.request.GetGroups())+len(o.response.GetConfirmed()))
	for _, entry := range o.message.GetEntries() {
		size += entryOverhead + len(entry.GetData())
	}
	return size
}

// link is the stream of one lane to one peer. What is queued during one send forms the next batch.
type link struct {
	host          *Host
	storeID       uint64
	lane          transport.Lane
	maxQueueBytes int
	signal        chan struct{}

	mutex      sync.Mutex
	queue      []outgoing
	queueBytes int
	// deferralTimer is left running when the queue is sent, which is cheaper than moving it.
	deferralTimer     *time.Timer
	isDeferralPending bool
}

func (h *Host) startLink(storeID uint64, lane transport.Lane, maxQueueBytes int) *link {
	l := &link{host: h, storeID: storeID, lane: lane, maxQueueBytes: maxQueueBytes, signal: make(chan struct{}, 1)}
	l.deferralTimer = time.AfterFunc(deferralTimeout, l.endDeferral)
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
	if !item.isDeferrable {
		sendSignal(l.signal)
	} else if !l.isDeferralPending {
		l.isDeferralPending = true
		l.deferralTimer.Reset(deferralTimeout)
	}
}

func (l *link) endDeferral() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isDeferralPending = false; len(l.queue) > 0 {
		sendSignal(l.signal)
	}
}

// swapQueue returns the queued items, and reuses the array of previous.
func (l *link) swapQueue(previous []outgoing) []outgoing {
	clear(previous)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	items := l.queue
	l.queue, l.queueBytes = previous[:0], 0
	return items
}

func (l *link) waitForItems() bool {
	select {
	case <-l.signal:
		return true
	case <-l.host.ctx.Done():
		return false
	}
}

// run opens a stream whenever there is something to send, at most once per tick.
func (l *link) run() {
	h := l.host
	errorLog := rate.Sometimes{Interval: streamErrorLogInterval}
	for h.waitUntilStarted(h.ctx) && l.waitForItems() {
		err := l.runStream()
		h.metrics.droppedMessages.Add(float64(len(l.swapQueue(nil))))
		if !sleepContext(h.ctx, h.tickInterval) {
			return
		}
		errorLog.Do(func() {
			h.logger.Warn("raft stream failed", "peer", formatStoreID(l.storeID), "lane", l.lane, "error", err)
		})
	}
}

// sleepContext reports whether the whole duration passed before ctx ended.
func sleepContext(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}

func (l *link) runStream() error {
	ctx, cancel := context.WithCancel(l.host.ctx)
	defer cancel()
	client, err := l.host.dialPeer(l.storeID, l.lane)
	if err != nil {
		return err
	}
	stream, err := client.SendMessages(ctx)
	if err != nil {
		return err
	}
	header := l.host.newHeader(l.storeID)
	latestAppends := map[uint32]*nodepb.RaftMessage{}
	for items := l.swapQueue(nil); ; items = l.swapQueue(items) {
		for remaining := items; len(remaining) > 0; header = nil {
			batch := &nodepb.RaftBatch{Header: header}
			remaining = fillBatch(batch, remaining, latestAppends)
			if err := stream.Send(batch); err != nil {
				return explainSendError(err, stream.CloseAndRecv)
			}
			l.host.metrics.sentBatches.Inc()
		}
		clear(items) // Releases the entries while the link is idle.
		if !l.waitForItems() {
			return nil
		}
	}
}

// explainSendError replaces the io.EOF of a failed Send with the stream's status.
func explainSendError(err error, closeAndReceive func() (*nodepb.RaftStreamEnd, error)) error {
	if errors.Is(err, io.EOF) {
		if _, statusErr := closeAndReceive(); statusErr != nil {
			return statusErr
		}
	}
	return err
}

// fillBatch moves a prefix of items into batch and returns the rest. latestAppends is scratch space.
func fillBatch(batch *nodepb.RaftBatch, items []outgoing, latestAppends map[uint32]*nodepb.RaftMessage) []outgoing {
	defer clear(latestAppends)
	for size := 0; len(items) > 0 && size < maxBatchBytes; items = items[1:] {
		item := items[0]
		size += item.estimateSize()
		switch {
		case item.request != nil:
			batch.ConfirmationRequests = append(batch.ConfirmationRequests, item.request)
		case item.response != nil:
			batch.ConfirmationResponses = append(batch.ConfirmationResponses, item.response)
		case item.health != nil:
			batch.Health = item.health
		default:
			entries, err := item.log.Load(item.message.GetEntries())
			if err != nil {
				continue // The entries were truncated or replaced, or the log has failed and stops the host.
			}
			encoded := encodeMessage(item.log.ID(), item.message, entries)
			if !mergeAppend(latestAppends[encoded.Group], encoded) {
				batch.Messages, latestAppends[encoded.Group] = append(batch.Messages, encoded), encoded
			}
		}
	}
	return items
}
