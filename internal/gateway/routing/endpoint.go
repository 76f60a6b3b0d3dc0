package routing

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/transport"
	"github.com/tessaly/registry/internal/transport/callstream"
)

const (
	// forwardInterval is the shortest average time between two messages with writes to one store, without a shared link.
	forwardInterval = 500 * time.Microsecond
	// At a store with busyCallCount writes of this gateway, a further one would wait for a round anyway. It may then wait up
	// to maxForwardDelay for another frame of the shared link, unless it is a revocation.
	busyCallCount   = 2
	maxForwardDelay = 1500 * time.Microsecond
	// From maxCallCountForOffers writes at one store on, its queue takes longer than the round trip that an offer saves.
	maxCallCountForOffers = 64
)

// LocalStore is the store in the gateway's process.
type LocalStore interface {
	ID() uint64
	// StartWrite is ShardService.Write. It does not wait, and calls done once.
	StartWrite(ctx context.Context, request *nodepb.WriteRequest, done func([]*tessalyv1.WriteResult, error))
	// AcceptCommitOffer may call onCommit, under a lock, once the offer's entry is committed.
	AcceptCommitOffer(offer *nodepb.CommitOffer, onCommit func())
}

// EndpointOptions describes the way to one store.
type EndpointOptions struct {
	StoreID uint64
	Dial    func() (grpc.ClientConnInterface, error)
	// ComputeDelay returns how long a write may wait for another frame to the store.
	ComputeDelay func() time.Duration
	// LocalStore is nil if the process has no store.
	LocalStore LocalStore
	// Multiplexer runs the replies of LocalStore. It may be nil.
	Multiplexer *transport.Multiplexer
}

// Endpoint sends requests to one store. It is safe for concurrent use.
type Endpoint struct {
	options EndpointOptions
	writes  *callstream.Client[*nodepb.WriteReply]
}

// NewEndpoint returns an endpoint that must be closed.
func NewEndpoint(options EndpointOptions) *Endpoint {
	created := &Endpoint{options: options}
	created.writes = created.newWriteClient()
	return created
}

// Close ends the stream of writes.
func (e *Endpoint) Close() { e.writes.Close() }

// findLocalStore returns nil if the store is in another process.
func (e *Endpoint) findLocalStore() LocalStore {
	if local := e.options.LocalStore; local != nil && local.ID() == e.options.StoreID {
		return local
	}
	return nil
}

// newWriteClient returns the client of the stream that carries the small writes.
func (e *Endpoint) newWriteClient() *callstream.Client[*nodepb.WriteReply] {
	return callstream.NewClient(forwardInterval, func(ctx context.Context) (opened callstream.Stream[*nodepb.WriteReply], err error) {
		connection, err := e.options.Dial()
		if err != nil {
			return opened, status.Error(codes.Unavailable, err.Error())
		}
		stream, err := nodepb.NewShardServiceClient(connection).WriteStream(ctx, transport.DirectStream)
		if err != nil {
			return opened, err
		}
		opened.Send, opened.ReceiveAll = stream.SendMsg, func(deliver func([]*nodepb.WriteReply)) error {
			return transport.ReceiveAll(stream.Context(), stream.Recv, func(message *nodepb.WriteReplies) error {
				deliver(e.takeOffers(message.GetReplies(), deliver))
				return nil
			})
		}
		opened.TrySend = func(item callstream.Item, otherCount int) bool {
			call := item.(*nodepb.WriteCall)
			maxDelay := e.options.ComputeDelay()
			if !slices.ContainsFunc(call.GetRequest().GetOperations(), registry.IsRevocation) {
				if otherCount >= busyCallCount {
					maxDelay = max(maxDelay, maxForwardDelay)
				}
			} else if e.options.LocalStore != nil && maxDelay == 0 && otherCount < maxCallCountForOffers {
				call.WitnessId = e.options.LocalStore.ID()
			}
			return transport.TrySend(stream.Context(), &nodepb.WriteCalls{Calls: []*nodepb.WriteCall{call}}, maxDelay)
		}
		return opened, nil
	})
}

// takeOffers returns the replies without an offer. It passes each other one to deliver once its entry is committed.
func (e *Endpoint) takeOffers(replies []*nodepb.WriteReply, deliver func([]*nodepb.WriteReply)) []*nodepb.WriteReply {
	return slices.DeleteFunc(replies, func(reply *nodepb.WriteReply) bool {
		if reply.GetOffer() == nil {
			return false
		}
		e.options.LocalStore.AcceptCommitOffer(reply.GetOffer(), func() {
			e.options.Multiplexer.Schedule(func() { deliver([]*nodepb.WriteReply{reply}) })
		})
		return true
	})
}
