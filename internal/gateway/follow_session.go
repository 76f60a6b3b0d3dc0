package gateway

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessaly/registry/internal/admission/fanout"
	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/gateway/routing"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/transport"
)

const (
	// silenceTimeout is several of the store's intervals between pings.
	silenceTimeout = 300 * time.Millisecond
	// contactTimeout is the silence of the stores after which the gateway asks its callers to prefer another.
	contactTimeout    = 120 * time.Millisecond
	reconnectInterval = 50 * time.Millisecond
	// renewalLookahead is the store's interval between pings.
	renewalLookahead = 40 * time.Millisecond
	// minDeferringRoundCount is the number of rounds to a store between two pings from which they replace its prompt updates.
	minDeferringRoundCount = 5
)

// session is the gateway's Follow stream to one store. It carries the messages of all the shards that
// the store leads.
type session struct {
	gateway *Gateway
	storeID uint64
	zone    string
	cancel  context.CancelFunc
	// lastMessageTime is a monotonic time, or zero while there is no stream.
	lastMessageTime atomic.Int64
	// isOnProbation is the store's verdict at its last ping.
	isOnProbation atomic.Bool
	// fanOutInterval is that of the store's last ping, and frames limits the frames that answer no message of the store.
	fanOutInterval atomic.Int64
	frames         fanout.Limiter
	endpoint       *routing.Endpoint

	probes *probeStream
	// defersUpdates is that of the last answer to a ping.
	defersUpdates atomic.Bool

	sendSignal chan struct{}
	mutex      sync.Mutex
	scheduled  map[*shard]struct{}
	// unsent has the lease returns and ping number of the next message.
	unsent *nodepb.FollowRequest
	// isReceiving is true while a message is handled. The receiver then sends for the scheduled shards.
	isReceiving bool
}

func newSession(gateway *Gateway, storeID uint64, zone string) *session {
	created := &session{gateway: gateway, storeID: storeID, zone: zone, sendSignal: make(chan struct{}, 1), scheduled: make(map[*shard]struct{}), unsent: new(nodepb.FollowRequest)}
	created.endpoint = created.newEndpoint()
	created.probes = newProbeStream(created)
	return created
}

// needsAcknowledgements reports whether a release may wait for this gateway. None waits for one that requests no lease.
func (s *session) needsAcknowledgements() bool { return !s.gateway.options.DisableLeases }

// computeRequestDelay returns how long a write or grant request may wait for another frame to the store.
func (s *session) computeRequestDelay() time.Duration {
	interval := time.Duration(s.fanOutInterval.Load())
	if interval == 0 {
		return 0
	}
	return s.frames.ComputeDelay(s.gateway.options.Clock.Monotonic(), interval)
}

// schedule makes the sender ask the shard for its messages.
func (s *session) schedule(target *shard) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.scheduled[target] = struct{}{}
	if !s.isReceiving {
		wakeup.Signal(s.sendSignal)
	}
}

func (s *session) setReceiving(isReceiving bool) (hasScheduled bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isReceiving = isReceiving
	return len(s.scheduled) > 0 || s.unsent.GetPingNumber() != 0
}

// takeScheduled moves the scheduled shards to shards, and returns the start of the next message.
func (s *session) takeScheduled(shards map[*shard]struct{}) (message *nodepb.FollowRequest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.Copy(shards, s.scheduled)
	clear(s.scheduled)
	message, s.unsent = s.unsent, new(nodepb.FollowRequest)
	return message
}

func (s *session) returnLease(leaseReturn *nodepb.LeaseReturn) {
	s.mutex.Lock()
	s.unsent.LeaseReturns = append(s.unsent.LeaseReturns, leaseReturn)
	s.mutex.Unlock()
	wakeup.Signal(s.sendSignal)
}

// isResponsive reports whether the store has sent a message recently.
func (s *session) isResponsive() bool { return s.hasMessageWithin(silenceTimeout) }

func (s *session) hasMessageWithin(age time.Duration) bool {
	last := time.Duration(s.lastMessageTime.Load())
	return last != 0 && s.gateway.options.Clock.Monotonic()-last < age
}

func (s *session) dial(lane transport.Lane) (nodepb.ShardServiceClient, error) {
	connection, err := s.gateway.options.Dialer.DialStore(s.storeID, lane)
	if err != nil {
		return nil, err
	}
	return nodepb.NewShardServiceClient(connection), nil
}

// run keeps a stream open until ctx ends, or until the gateway has stopped and returned its leases.
func (s *session) run(ctx context.Context) {
	defer s.endpoint.Close()
	var probes sync.WaitGroup
	defer probes.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	probes.Go(func() { s.probes.run(ctx) })
	for {
		err := s.follow(ctx)
		if s.lastMessageTime.Swap(0) != 0 {
			s.gateway.options.Logger.Info("validity stream ended", "store_id", s.storeID, "error", err)
			for _, followed := range s.gateway.getShards() {
				followed.forgetLeader(s)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-s.gateway.stopped:
			return
		case <-time.After(reconnectInterval):
		}
	}
}

func (s *session) follow(ctx context.Context) error {
	client, err := s.dial(transport.LaneFreshness)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := client.Follow(ctx, transport.DirectStream)
	if err != nil {
		return err
	}
	sender, sendResult := newSessionSender(s, stream), make(chan error, 1)
	go func() { sendResult <- sender.run(ctx) }()
	err = s.receiveMessages(stream, sender)
	cancel()
	return errors.Join(err, <-sendResult)
}

func (s *session) receiveMessages(stream nodepb.ShardService_FollowClient, sender *sessionSender) error {
	return transport.ReceiveAll(stream.Context(), stream.Recv, func(message *nodepb.FollowResponse) error {
		s.setReceiving(true)
		err := s.handleMessage(message)
		if s.setReceiving(false) && err == nil {
			err = sender.sendWithoutBlocking()
		}
		return err
	})
}

func (s *session) handleMessage(message *nodepb.FollowResponse) error {
	now := s.gateway.readClocks()
	s.lastMessageTime.Store(int64(now.Monotonic))
	if message.GetPingNumber() != 0 {
		s.answerPing(message, now)
	}
	messageTime := s.boundMessageTime(now, message.GetWallTime())
	return errors.Join(
		dispatchByShard(s.gateway, message.GetLeaderships(), func(target *shard, announcement *nodepb.Leadership) error {
			target.observeLeadership(s, announcement)
			return nil
		}),
		dispatchByShard(s.gateway, message.GetUpdates(), func(target *shard, update *nodepb.ShardUpdate) error {
			// This precedes the acknowledgement, so a later write through this gateway gets a later time.
			s.gateway.writer.ObserveUpdate(target.number, update.GetCommitTime(), messageTime.Latest)
			return target.receiveUpdate(s, update, messageTime)
		}),
		dispatchByShard(s.gateway, message.GetGrants(), func(target *shard, grant *nodepb.Grant) error {
			target.receiveGrant(s, grant, messageTime)
			return nil
		}),
	)
}

// boundMessageTime returns the time of a message that the store sent at wallTime.
func (s *session) boundMessageTime(now freshness.Instant, wallTime int64) clock.Interval {
	messageTime, _ := s.gateway.correctTime(now)
	// After a pause that stopped this node's clocks, its time is early until the next probes.
	if wallTime > messageTime.Latest+2*int64(clock.MaxSkew) {
		messageTime.Latest = wallTime
	}
	return messageTime
}

// answerPing also renews the leases from the store, in the same message. All gateways then renew at once, in one quorum round.
func (s *session) answerPing(ping *nodepb.FollowResponse, now freshness.Instant) {
	s.isOnProbation.Store(ping.GetOnProbation())
	s.fanOutInterval.Store(int64(fanout.ClampInterval(time.Duration(ping.GetFanOutInterval()))))
	for _, followed := range s.gateway.getShards() {
		if leader := followed.leader.Load(); leader != nil && leader.session == s {
			followed.updateHolder(func() { followed.holder.RenewEarly(now, renewalLookahead) })
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unsent.PingNumber, s.unsent.Busy = ping.GetPingNumber(), s.gateway.metrics.checkRate.isBusy(now.Monotonic)
	s.unsent.DefersUpdates = s.probes.roundCount.Swap(0) >= minDeferringRoundCount && !s.needsAcknowledgements()
	s.defersUpdates.Store(s.unsent.GetDefersUpdates())
	s.unsent.FanOutInterval = int64(fanout.ComputeInterval(len(s.gateway.getSessions()), runtime.GOMAXPROCS(0)))
}

func dispatchByShard[Item interface{ GetShard() uint32 }](gateway *Gateway, items []Item, handle func(*shard, Item) error) error {
	shards := gateway.getShards()
	for _, item := range items {
		if int(item.GetShard()) >= len(shards) {
			return fmt.Errorf("store sent shard=%d, expected less than %d", item.GetShard(), len(shards))
		}
		if err := handle(shards[item.GetShard()], item); err != nil {
			return fmt.Errorf("shard=%d: %w", item.GetShard(), err)
		}
	}
	return nil
}
