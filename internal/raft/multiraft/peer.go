package multiraft

import (
	"errors"
	"io"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/connectivity"

	"github.com/tessaly/registry/internal/core/probation"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/raftlog"
	"github.com/tessaly/registry/internal/transport"
)

const (
	// Beyond these limits a peer's messages are dropped, which Raft repairs like any other loss.
	maxControlQueueBytes = 8 << 20
	maxAppendQueueBytes  = 128 << 20
	// These bound the encoded size of a message, an entry without its data, and a claim.
	messageOverhead = 96
	entryOverhead   = 24
	claimOverhead   = 16
)

// peer is what this store keeps about another.
type peer struct {
	controlLink *link
	appendLink  *link
	health      atomic.Pointer[storeHealth]
	// probation belongs to the ticker's goroutine.
	probation probation.Record
	// slowTime is FollowerStatus.SlowFor. Only the ticker's goroutine changes it.
	slowTime atomic.Int64
	// incomingStreamCount counts the open SendMessages calls from the peer.
	incomingStreamCount atomic.Int32
	// wasConnected is set if there was such a call at the last tick, or since.
	wasConnected atomic.Bool
	// stopTime is set from the peer's orderly stop until a call or health report from its next process.
	stopTime atomic.Pointer[time.Time]
	// processID is that of the peer's last call or health report.
	processID atomic.Uint64
	// pendingAcknowledgementCount counts the running log writes whose acknowledgement the peer waits for.
	pendingAcknowledgementCount atomic.Int32
	// isInspecting is set while an InspectReplicas call to the peer is running.
	isInspecting atomic.Bool

	creationTime time.Time
	// contactTime is that of the peer's last health report, InspectReplicas call or reply. It is nil before the first, and the
	// zero time once the peer's streams have ended.
	contactTime atomic.Pointer[time.Time]
	// isSendingLimit is set while updateWitnessLimits calls the peer.
	isSendingLimit atomic.Bool
	// limitIncarnation is the peer's incarnation that has confirmed this process's latest witness limit, or zero.
	limitIncarnation atomic.Uint64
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
			controlLink:  h.startLink(storeID, transport.LaneControl, maxControlQueueBytes),
			appendLink:   h.startLink(storeID, transport.LaneAppend, maxAppendQueueBytes),
			creationTime: time.Now(),
		}
	}
	return h.peers[storeID]
}

// sendMessage stages a message other than an append for the next Flush. Such messages keep their order.
func (h *Host) sendMessage(log *raftlog.Group, message *raftpb.Message, isDeferrable bool) {
	h.getPeer(message.GetTo()).controlLink.enqueue(outgoing{log: log, message: message, isDeferrable: isDeferrable})
}

func (h *Host) dialPeer(storeID uint64, lane transport.Lane) (nodepb.RaftServiceClient, error) {
	connection, err := h.options.Dialer.DialStore(storeID, lane)
	if err != nil {
		return nil, err
	}
	return nodepb.NewRaftServiceClient(connection), nil
}

// reconnectPeer ends the backoff of the control connection to a peer that has just started.
func (h *Host) reconnectPeer(storeID uint64) {
	connection, _ := h.options.Dialer.DialStore(storeID, transport.LaneControl) // The next call reports a failure.
	// ResetConnectBackoff races with the creation of the subchannel, which precedes the first failure.
	if shared, isShared := connection.(*transport.Connection); isShared && shared.GetState() == connectivity.TransientFailure {
		shared.ResetConnectBackoff()
	}
}

// outgoing is one item of a batch: a group's message, a request, response or health report, or RaftBatch.precedes_offer.
type outgoing struct {
	log      *raftlog.Group
	message  *raftpb.Message
	request  *nodepb.ConfirmationRequest
	response *nodepb.ConfirmationResponse
	health   *nodepb.StoreHealth

	precedesOffer bool
	// previousProposal has at most one entry, whose digest an append carries.
	previousProposal []*raftpb.Entry
	// isDeferrable lets the item wait up to deferralTimeout for a frame that is sent anyway.
	isDeferrable bool
}

func (o outgoing) estimateSize() int {
	size := messageOverhead + claimOverhead*(len(o.request.GetGroups())+len(o.response.GetConfirmed()))
	for _, entry := range o.message.GetEntries() {
		size += entryOverhead + len(entry.GetData())
	}
	return size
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
