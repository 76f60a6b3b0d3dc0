package gateway

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/transport"
)

const (
	roundTripAverageWeight = 8
	// No round relies on a store whose response is maxResponseDelay later than twice its usual round trip.
	maxResponseDelay = 10 * time.Millisecond
)

// probeStream is a session's ProbeLogs call. It is always open, because a failover leaves no time for a handshake.
type probeStream struct {
	session *session
	prober  *prober
	// call is nil while there is none.
	call atomic.Pointer[probeCall]
	// roundCount counts the responses since the store's last ping.
	roundCount atomic.Int64
	// expectedRoundTrip belongs to the sender of rounds.
	expectedRoundTrip time.Duration
}

// probeCall is one ProbeLogs call, or its equivalent for the store in this process.
type probeCall struct {
	link       *freshness.Link
	isWritable func() bool
	send       func(*nodepb.LogProbeRequest)
	// hasMissedRound is set if the last round was not sent on this call.
	hasMissedRound atomic.Bool
	// roundTrip is a moving average of the answered rounds.
	roundTrip atomic.Int64

	// The remaining fields belong to the sender of rounds. unsent has the probes that the store lacks, by shard.
	round  uint64
	unsent map[uint32]*nodepb.LogProbe
}

// observeRoundTrip counts at most twice the average, so that the rounds which waited for one stall leave no lasting effect.
func (c *probeCall) observeRoundTrip(roundTrip time.Duration) {
	if average := time.Duration(c.roundTrip.Load()); average > 0 {
		roundTrip = average + (min(roundTrip, 2*average+maxOmissionDelay)-average)/roundTripAverageWeight
	}
	c.roundTrip.Store(int64(roundTrip))
}

func newProbeStream(owner *session) *probeStream {
	return &probeStream{session: owner, prober: &owner.gateway.prober}
}

func (p *probeStream) isLocal() bool {
	local := p.session.gateway.options.LocalStore
	return local != nil && local.ID() == p.session.storeID
}

// GetAnsweredTime implements barrier.Voter.
func (p *probeStream) GetAnsweredTime() time.Duration {
	if call := p.call.Load(); call != nil {
		return call.link.GetAnsweredTime()
	}
	return 0
}

// estimateRoundTrip returns freshness.Never while there is no call, or a response is overdue.
func (p *probeStream) estimateRoundTrip(now time.Duration) time.Duration {
	if call := p.call.Load(); call != nil {
		if average, age := time.Duration(call.roundTrip.Load()), call.link.MeasureOldestRound(now); age <= 2*average+maxResponseDelay {
			return max(average, age)
		}
	}
	return freshness.Never
}

func (p *probeStream) replaceProbe(probe *nodepb.LogProbe) {
	if call := p.call.Load(); call != nil {
		call.unsent[probe.GetShard()] = probe
	}
}

// sendRound returns false if the store has no probe, or cannot take the round at once.
func (p *probeStream) sendRound(now time.Duration) bool {
	call := p.call.Load()
	if call == nil || call.round == 0 && len(call.unsent) == 0 {
		return false
	}
	isStarted := call.isWritable() && call.link.StartRound(now)
	if call.hasMissedRound.Store(!isStarted); !isStarted {
		return false
	}
	call.round++
	request := &nodepb.LogProbeRequest{Round: call.round, Probes: slices.Collect(maps.Values(call.unsent))}
	clear(call.unsent)
	call.send(request)
	return true
}

func (p *probeStream) openCall(call *probeCall) {
	call.link, call.unsent = p.prober.links.Open(p.session.storeID), make(map[uint32]*nodepb.LogProbe)
	p.call.Store(call)
	p.prober.replaceAllProbes()
}

// run keeps a call open until ctx ends.
func (p *probeStream) run(ctx context.Context) {
	defer p.prober.links.Remove(p.session.storeID)
	if p.isLocal() {
		call, answer := &probeCall{isWritable: func() bool { return true }}, p.session.gateway.options.LocalStore.NewProbeResponder()
		// The replies name only shards that the call has probed, so the response is valid.
		call.send = func(request *nodepb.LogProbeRequest) { _ = p.handleResponse(call, answer(request)) }
		p.openCall(call)
		<-ctx.Done()
		return
	}
	for {
		_ = p.receiveResponses(ctx) // The session reports an unreachable store.
		select {
		case <-ctx.Done():
			return
		case <-time.After(reconnectInterval):
		}
	}
}

func (p *probeStream) receiveResponses(ctx context.Context) error {
	client, err := p.session.dial(transport.LaneFreshness)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := client.ProbeLogs(ctx, transport.DirectStream)
	if err != nil {
		return err
	}
	call := &probeCall{
		isWritable: func() bool { return transport.IsWritable(stream.Context()) },
		// A failed send ends the call, which the receiver notices.
		send: func(request *nodepb.LogProbeRequest) { _ = stream.Send(request) },
	}
	p.openCall(call)
	defer p.call.Store(nil)
	return transport.ReceiveOnPoller(stream.Context(), stream.Recv, func(response *nodepb.LogProbeResponse) error {
		return p.handleResponse(call, response)
	})
}

func (p *probeStream) handleResponse(call *probeCall, response *nodepb.LogProbeResponse) (err error) {
	source, replies, now := p.session, response.GetReplies(), p.session.gateway.readClocks()
	messageTime := source.boundMessageTime(now, response.GetWallTime())
	p.prober.observeTime(messageTime)
	isExpected := call.link.ReceiveResponse(response.GetKnownIncarnations(), func() bool {
		err = dispatchByShard(source.gateway, replies, func(target *shard, reply *nodepb.ProbeReply) error {
			if commitTime := reply.GetReleasedCommitTime(); commitTime != 0 {
				source.gateway.writer.ObserveUpdate(target.number, commitTime, messageTime.Latest)
			}
			target.receiveProbeReply(call.link, reply)
			return nil
		})
		return err == nil
	})
	if !isExpected {
		return errors.New("store sent more responses to probes than it got requests")
	}
	p.roundCount.Add(1)
	if answeredTime := call.link.GetAnsweredTime(); answeredTime > 0 {
		call.observeRoundTrip(now.Monotonic - answeredTime)
	}
	needsRound := call.hasMissedRound.Load() || p.prober.lacksFollowingRound(now.Monotonic)
	if hadWaitingShard := p.prober.observeResponse(); needsRound && (hadWaitingShard || p.prober.barrier.HasWaiters()) {
		p.prober.barrier.RequestNext()
	}
	return err
}
