package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/transport"
)

// probeStream is a session's ProbeLogs call. It is always open, because a failover leaves no time for a handshake.
type probeStream struct {
	session *session
	// answerLocally replaces the call if the store is in this process.
	answerLocally func(*nodepb.LogProbeRequest) *nodepb.LogProbeResponse
	// call is nil while there is none.
	call atomic.Pointer[nodepb.ShardService_ProbeLogsClient]
	// incarnations are the last that the current call has delivered. Only the receiver of its responses uses them.
	incarnations map[uint64]uint64
}

func newProbeStream(owner *session) *probeStream {
	created := &probeStream{session: owner}
	if local := owner.gateway.options.LocalStore; local != nil && local.ID() == owner.storeID {
		created.answerLocally = local.NewProbeResponder()
	}
	return created
}

func (p *probeStream) isLocal() bool { return p.answerLocally != nil }

// send drops the probes if the store cannot take them at once. Only the prober calls it.
func (p *probeStream) send(request *nodepb.LogProbeRequest) {
	if p.isLocal() {
		_ = p.handleResponse(p.answerLocally(request)) // The replies name the shards of the request.
	} else if call := p.call.Load(); call != nil && transport.IsWritable((*call).Context()) {
		_ = (*call).Send(request) // A failed send ends the call, which the receiver notices.
	}
}

// run keeps a call open until ctx ends.
func (p *probeStream) run(ctx context.Context) {
	for !p.isLocal() {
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
	call, err := client.ProbeLogs(ctx, transport.DirectStream)
	if err != nil {
		return err
	}
	p.incarnations = nil
	p.call.Store(&call)
	defer p.call.Store(nil)
	for {
		response, err := call.Recv()
		if err == nil {
			err = p.handleResponse(response)
		}
		if err != nil {
			return err
		}
	}
}

func (p *probeStream) handleResponse(response *nodepb.LogProbeResponse) error {
	if known := response.GetKnownIncarnations(); len(known) > 0 {
		p.incarnations = known
	}
	source := p.session
	messageTime := source.boundMessageTime(source.gateway.readClocks(), response.GetWallTime())
	return dispatchByShard(source.gateway, response.GetReplies(), func(target *shard, reply *nodepb.ProbeReply) error {
		target.receiveProbeReply(source, reply, messageTime)
		return nil
	})
}
