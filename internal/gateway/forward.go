package gateway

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
	// to maxForwardDelay for another frame of the shared link, and a revocation up to maxRevocationDelay.
	busyCallCount      = 2
	maxForwardDelay    = 1500 * time.Microsecond
	maxRevocationDelay = 500 * time.Microsecond
)

// LocalStore is the store in the gateway's process.
type LocalStore interface {
	ID() uint64
	// GetIncarnation returns the store's incarnation, or the highest one that it knows of another store.
	GetIncarnation(storeID uint64) uint64
	// ReadConfirmableTerm returns the store's Raft term in a shard, or zero if it has no verified replica.
	ReadConfirmableTerm(shard uint32) uint64
	// ConfirmTerm is ReadConfirmableTerm that the next leader counts as a confirmation of its predecessor.
	ConfirmTerm(shard uint32) uint64
	// ReadReleasedFloor is the method of freshness.Witness.
	ReadReleasedFloor(shard uint32, term uint64) uint64
	// NewProbeResponder returns the handler of one ShardService.ProbeLogs call, which does not wait.
	NewProbeResponder() func(*nodepb.LogProbeRequest) *nodepb.LogProbeResponse
	// HasPendingAcknowledgement reports whether the store is about to send another the acknowledgement of a log write.
	HasPendingAcknowledgement(storeID uint64) bool
	// StartWrite is ShardService.Write. It does not wait, and calls done once.
	StartWrite(ctx context.Context, request *nodepb.WriteRequest, done func([]*tessalyv1.WriteResult, error))
}

// shardWitness implements freshness.Witness.
type shardWitness struct {
	store LocalStore
	shard uint32
}

func (w shardWitness) ReadTerm() uint64 { return w.store.ReadConfirmableTerm(w.shard) }

func (w shardWitness) ConfirmTerm() uint64 { return w.store.ConfirmTerm(w.shard) }

func (w shardWitness) ReadReleasedFloor(term uint64) uint64 {
	return w.store.ReadReleasedFloor(w.shard, term)
}

// newWriteClient returns the client of the stream that carries the small writes to the session's store.
func (s *session) newWriteClient() *callstream.Client[*nodepb.WriteReply] {
	return callstream.NewClient(forwardInterval, func(ctx context.Context) (opened callstream.Stream[*nodepb.WriteReply], err error) {
		connection, err := s.gateway.options.Dialer.DialStore(s.storeID, transport.LaneRequest)
		if err != nil {
			return opened, status.Error(codes.Unavailable, err.Error())
		}
		stream, err := nodepb.NewShardServiceClient(connection).WriteStream(ctx, transport.DirectStream)
		if err != nil {
			return opened, err
		}
		opened.Send, opened.ReceiveAll = stream.SendMsg, func(deliver func([]*nodepb.WriteReply)) error {
			return transport.ReceiveAll(stream.Context(), stream.Recv, func(message *nodepb.WriteReplies) error {
				deliver(message.GetReplies())
				return nil
			})
		}
		opened.TrySend = func(item callstream.Item, otherCount int) bool {
			maxDelay := s.computeRequestDelay()
			call := item.(*nodepb.WriteCall)
			if otherCount >= busyCallCount && slices.ContainsFunc(call.GetRequest().GetOperations(), registry.IsRevocation) {
				maxDelay = max(maxDelay, maxRevocationDelay)
			} else if otherCount >= busyCallCount {
				maxDelay = max(maxDelay, maxForwardDelay)
			}
			return transport.TrySend(stream.Context(), &nodepb.WriteCalls{Calls: []*nodepb.WriteCall{call}}, maxDelay)
		}
		return opened, nil
	})
}

// write is one attempt of ShardService.Write, by the cheapest way that the store and the request allow.
func (r *route) write(ctx context.Context, request *nodepb.WriteRequest) (results []*tessalyv1.WriteResult, err error) {
	if local := r.session.findLocalStore(); local != nil {
		return r.writeLocally(ctx, local, request)
	}
	if request.SizeVT() <= callstream.MaxItemBytes {
		reply, _, err := r.session.writes.Call(ctx, r.abandoned.Done(), buildWriteCall(request))
		return convertWriteReply(reply, err)
	}
	err = r.call(ctx, func(ctx context.Context, connection grpc.ClientConnInterface) error {
		response, err := nodepb.NewShardServiceClient(connection).Write(ctx, request)
		results = response.GetResults()
		return err
	})
	return results, err
}

func (r *route) writeLocally(ctx context.Context, local LocalStore, request *nodepb.WriteRequest) ([]*tessalyv1.WriteResult, error) {
	var results []*tessalyv1.WriteResult
	finished := make(chan error, 1)
	local.StartWrite(ctx, request, func(received []*tessalyv1.WriteResult, err error) {
		results = received
		finished <- err
	})
	select {
	case err := <-finished:
		return results, err
	case <-r.abandoned.Done():
		return nil, status.Error(codes.Unavailable, "the call to the local store was abandoned")
	case <-ctx.Done():
		return nil, status.FromContextError(ctx.Err()).Err()
	}
}

// findLocalStore returns nil if the session's store is in another process.
func (s *session) findLocalStore() LocalStore {
	if local := s.gateway.options.LocalStore; local != nil && local.ID() == s.storeID {
		return local
	}
	return nil
}

func buildWriteCall(request *nodepb.WriteRequest) func(callID uint64) callstream.Item {
	return func(callID uint64) callstream.Item { return &nodepb.WriteCall{CallId: callID, Request: request} }
}

func convertWriteReply(reply *nodepb.WriteReply, err error) ([]*tessalyv1.WriteResult, error) {
	if err == nil && reply.GetStatusCode() != 0 {
		err = status.Error(codes.Code(reply.GetStatusCode()), reply.GetStatusMessage())
	}
	return reply.GetResults(), err
}
