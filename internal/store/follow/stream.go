package follow

import (
	"errors"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/admission/fanout"
	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/transport"
)

const (
	// maxResponseBytes bounds the validity changes of one response, apart from its last entry.
	maxResponseBytes = 1 << 20
)

// stream is one gateway's Follow call. One goroutine receives. Only the handler's goroutine makes a send that
// might block, so a gateway that does not read delays nobody else.
type stream struct {
	hub *Hub
	// gatewayName is the node name of the caller.
	gatewayName string
	call        nodepb.ShardService_FollowServer
	wake        chan struct{}
	// isScheduled is true while the stream is in the dispatcher's queue.
	isScheduled atomic.Bool
	// isUrgent is set if the next response must not wait for another frame, and must flush those that do.
	isUrgent atomic.Bool
	// hasAwaitedGrant is set with a grant for which a query may wait. replyFrames limits the frames for those and for probe replies.
	hasAwaitedGrant atomic.Bool
	replyFrames     fanout.Limiter
	// fanOutInterval is the gateway's own, from its last answer to a ping.
	fanOutInterval atomic.Int64
	// defersUpdates is from that answer too. Proposals and releases then wait for the next response, at most for a ping.
	defersUpdates atomic.Bool

	// sendMutex is held from building a response until it is sent, and guards isClosed.
	sendMutex sync.Mutex
	isClosed  bool

	mutex sync.Mutex
	// leaderships holds the newest unsent message of each shard.
	leaderships map[uint32]*nodepb.Leadership
	// pingNumber is the unsent ping, or zero.
	pingNumber uint64
	// subscriptions is written by the receiver only, which may therefore read it without the mutex.
	subscriptions map[uint32]*subscription
}

// Serve handles one Follow call until it fails, the gateway ends it or stop is closed.
func (h *Hub) Serve(stop <-chan struct{}, gatewayName string, call nodepb.ShardService_FollowServer) error {
	stream := &stream{
		hub:           h,
		call:          call,
		wake:          make(chan struct{}, 1),
		gatewayName:   gatewayName,
		leaderships:   make(map[uint32]*nodepb.Leadership),
		subscriptions: make(map[uint32]*subscription),
	}
	defer stream.close()
	h.addStream(stream)
	defer h.removeStream(stream)
	h.probations.addStream(gatewayName, h.options.Clock.Monotonic())
	receiveResult := make(chan error, 1)
	go func() { receiveResult <- stream.receiveRequests() }()
	err := stream.sendResponses(stop, receiveResult)
	h.probations.removeStream(gatewayName, h.options.Clock.Monotonic(), errors.Is(err, io.EOF))
	if !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

func (s *stream) getOwnInterval() time.Duration { return time.Duration(s.fanOutInterval.Load()) }

func (s *stream) scheduleResponse() { s.hub.dispatcher.schedule(s) }

// sendWithoutBlocking sends the pending response from the calling goroutine, or else wakes the handler's.
func (s *stream) sendWithoutBlocking() {
	if s.sendMutex.TryLock() {
		defer s.sendMutex.Unlock()
		if !s.isClosed && transport.IsWritable(s.call.Context()) {
			_ = s.sendResponse() // A failed send ends the call, which the receiver reports.
			return
		}
	}
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

func (s *stream) queueLeadership(leadership *nodepb.Leadership) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.leaderships[leadership.GetShard()] = leadership
	s.scheduleResponse()
}

func (s *stream) queuePing(number uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pingNumber = number
	s.scheduleResponse()
}

func (s *stream) sendResponses(stop <-chan struct{}, receiveResult <-chan error) error {
	for {
		s.sendMutex.Lock()
		err := s.sendResponse()
		s.sendMutex.Unlock()
		if err != nil {
			return err
		}
		select {
		case <-s.wake:
		case <-stop:
			return status.Error(codes.Unavailable, "store is shutting down")
		case err := <-receiveResult:
			return err
		}
	}
}

// sendResponse sends whatever is pending. It requires s.sendMutex.
func (s *stream) sendResponse() error {
	isUrgent, hasAwaitedGrant, roundInterval := s.isUrgent.Swap(false), s.hasAwaitedGrant.Swap(false), s.hub.GetFanOutInterval()
	interval := max(roundInterval, s.getOwnInterval())
	response := s.buildResponse()
	switch {
	case response.GetPingNumber() != 0:
		response.OnProbation = s.hub.probations.isOnProbation(s.gatewayName, s.hub.options.Clock.Monotonic())
		response.FanOutInterval = int64(interval)
	case isUrgent || len(response.GetLeaderships()) > 0:
	case len(response.GetUpdates())+len(response.GetGrants()) == 0:
		return nil
	case interval == 0:
	case hasAwaitedGrant:
		transport.DelayNextSend(s.call.Context(), s.replyFrames.ComputeDelay(s.hub.options.Clock.Monotonic(), interval))
	case len(response.GetGrants()) > 0 || interval > roundInterval:
		// A lease must outlast this wait, the next renewal and the skew of the clocks. No round flushes a slower gateway's frames.
		transport.DelayNextSend(s.call.Context(), interval)
	default:
		transport.DelayNextSend(s.call.Context(), fanout.ComputeMaxDelay(interval))
	}
	response.WallTime = s.hub.options.MajorityTime.Read().Earliest
	return s.call.Send(response)
}

// close prevents any further send.
func (s *stream) close() {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	s.isClosed = true
}

func (s *stream) buildResponse() *nodepb.FollowResponse {
	response := new(nodepb.FollowResponse)
	dirty := make([]*subscription, 0, 16)
	s.mutex.Lock()
	if len(s.leaderships) > 0 {
		response.Leaderships = slices.Collect(maps.Values(s.leaderships))
		clear(s.leaderships)
	}
	response.PingNumber, s.pingNumber = s.pingNumber, 0
	for _, subscriber := range s.subscriptions {
		if subscriber.isDirty.Swap(false) {
			dirty = append(dirty, subscriber)
		}
	}
	s.mutex.Unlock()

	remainingBytes := maxResponseBytes
	for _, subscriber := range dirty {
		if remainingBytes <= 0 {
			subscriber.notify()
		} else {
			remainingBytes -= subscriber.appendMessages(response, remainingBytes)
		}
	}
	return response
}

func (s *stream) receiveRequests() error {
	defer func() {
		for _, subscriber := range s.subscriptions {
			subscriber.cancel()
		}
	}()
	return transport.ReceiveAll(s.call.Context(), s.call.Recv, func(request *nodepb.FollowRequest) error {
		s.hub.dispatcher.dispatchAfter(func() { s.handleRequest(request) })
		return nil
	})
}

func (s *stream) handleRequest(request *nodepb.FollowRequest) {
	for _, item := range request.GetLeaseReturns() {
		if publisher := s.hub.findPublisher(item.GetShard()); publisher != nil {
			publisher.returnLease(freshness.HolderID(item.GetHolderId()))
		}
	}
	for _, item := range request.GetSubscriptions() {
		s.replaceSubscription(item)
	}
	for _, item := range request.GetAcknowledgements() {
		if subscriber := s.findSubscription(item.GetShard(), item.GetHolderId()); subscriber != nil {
			subscriber.acknowledge(item.GetReceivedSequence())
		}
	}
	if len(request.GetGrantRequests()) > 0 {
		s.requestGrants(request)
	}
	if request.GetPingNumber() != 0 {
		s.fanOutInterval.Store(int64(fanout.ClampInterval(time.Duration(request.GetFanOutInterval()))))
		if s.defersUpdates.Swap(request.GetDefersUpdates()) && !request.GetDefersUpdates() {
			s.scheduleResponse()
		}
		s.hub.probations.recordAnswer(s.gatewayName, request.GetPingNumber(), request.GetBusy(), s.hub.options.Clock.Monotonic())
	}
}

func (s *stream) replaceSubscription(request *nodepb.Subscription) {
	publisher := s.hub.findPublisher(request.GetShard())
	if publisher == nil {
		return
	}
	if previous := s.subscriptions[request.GetShard()]; previous != nil {
		previous.cancel()
	}
	subscriber := publisher.subscribe(s, request)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.subscriptions[request.GetShard()] = subscriber
	subscriber.isDirty.Store(true)
	s.scheduleResponse()
}

func (s *stream) findSubscription(shard uint32, holderID uint64) *subscription {
	if subscriber := s.subscriptions[shard]; subscriber != nil && subscriber.holder == freshness.HolderID(holderID) {
		return subscriber
	}
	return nil
}
