package gateway

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/transport"
)

// requestSpacing is the shortest time between two messages with grant requests to one store, and between two rounds
// of probes. Requests overlap, so a query waits for one round of them, not two.
const requestSpacing = 500 * time.Microsecond

// maxAcknowledgementDelay is how long an acknowledgement waits for the local store's, which follows a log write. The leader
// needs both.
const maxAcknowledgementDelay = 700 * time.Microsecond

// sessionSender is the sending half of one Follow call. It sends acknowledgements at once, and grant
// requests at most every requestSpacing.
type sessionSender struct {
	session      *session
	stream       nodepb.ShardService_FollowClient
	spacingTimer *time.Timer

	mutex sync.Mutex
	// shards holds those whose grant request was held back.
	shards          map[*shard]struct{}
	nextRequestTime time.Duration
	isClosed        bool
}

func newSessionSender(owner *session, stream nodepb.ShardService_FollowClient) *sessionSender {
	return &sessionSender{session: owner, stream: stream, spacingTimer: time.NewTimer(0), shards: make(map[*shard]struct{})}
}

// run sends what the receiving goroutine does not.
func (s *sessionSender) run(ctx context.Context) error {
	defer s.spacingTimer.Stop()
	for isStopping := false; !isStopping; {
		select {
		case <-ctx.Done():
			return nil
		case <-s.session.gateway.stopped:
			isStopping = true
		case <-s.session.sendSignal:
		case <-s.spacingTimer.C:
		}
		s.mutex.Lock()
		err := s.sendMessage()
		s.isClosed = isStopping
		s.mutex.Unlock()
		if err != nil {
			return err
		}
	}
	return s.stream.CloseSend()
}

// sendWithoutBlocking sends the scheduled messages from the calling goroutine, or else wakes run.
func (s *sessionSender) sendWithoutBlocking() error {
	if s.mutex.TryLock() {
		defer s.mutex.Unlock()
		if !s.isClosed && transport.IsWritable(s.stream.Context()) {
			return s.sendMessage()
		}
	}
	wakeup.Signal(s.session.sendSignal)
	return nil
}

// sendMessage requires s.mutex.
func (s *sessionSender) sendMessage() error {
	now := s.session.gateway.readClocks()
	message := s.collectMessage(now)
	if len(message.GetGrantRequests()) > 0 {
		s.nextRequestTime = now.Monotonic + requestSpacing
	}
	if len(s.shards) > 0 {
		s.spacingTimer.Reset(s.nextRequestTime - now.Monotonic)
	}
	if message.SizeVT() == 0 {
		return nil
	}
	if maxDelay := s.computeMaxDelay(message); maxDelay > 0 {
		transport.DelayNextSend(s.stream.Context(), maxDelay)
	}
	// After io.EOF, the receiver gets the stream's status.
	if err := s.stream.Send(message); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// computeMaxDelay returns how long a message that is not empty may wait for another frame.
func (s *sessionSender) computeMaxDelay(message *nodepb.FollowRequest) time.Duration {
	switch local := s.session.gateway.options.LocalStore; {
	case message.GetPingNumber() != 0 || len(message.GetSubscriptions())+len(message.GetLeaseReturns()) > 0:
		return 0
	case len(message.GetAcknowledgements()) == 0:
		return s.session.computeRequestDelay()
	case local != nil && len(message.GetGrantRequests()) == 0 && local.HasPendingAcknowledgement(s.session.storeID):
		return maxAcknowledgementDelay
	}
	return 0
}

func (s *sessionSender) collectMessage(now freshness.Instant) *nodepb.FollowRequest {
	message := s.session.takeScheduled(s.shards)
	gateway := s.session.gateway
	_, clockAgrees := gateway.correctTime(now)
	mayRequest, leaseRequested := now.Monotonic >= s.nextRequestTime, clockAgrees && !gateway.options.DisableLeases
	for scheduled := range s.shards {
		if !scheduled.appendMessages(message, s.session, now, mayRequest, leaseRequested) {
			delete(s.shards, scheduled)
		}
	}
	if localStore := gateway.options.LocalStore; localStore != nil && len(message.GetGrantRequests()) > 0 {
		message.WitnessStoreId = localStore.ID()
		message.WitnessIncarnation, message.LeaderIncarnation = localStore.GetIncarnation(localStore.ID()), localStore.GetIncarnation(s.session.storeID)
	}
	return message
}
