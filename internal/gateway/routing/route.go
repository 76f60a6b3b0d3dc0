package routing

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/transport/callstream"
)

// Route carries calls to a leader until the gateway abandons them, which it does when another leader is
// found or grants stop arriving: a paused or isolated store never answers.
type Route struct {
	Endpoint   *Endpoint
	Abandoned  context.Context
	Abandon    context.CancelFunc
	CreateTime time.Time
	// Term is the one that the leader has announced.
	Term uint64
}

// NewRoute returns a route to the leader of a term.
func NewRoute(endpoint *Endpoint, term uint64) *Route {
	abandoned, abandon := context.WithCancel(context.Background())
	return &Route{Endpoint: endpoint, Abandoned: abandoned, Abandon: abandon, CreateTime: time.Now(), Term: term}
}

// Call is one attempt of a unary call.
func (r *Route) Call(ctx context.Context, call func(context.Context, grpc.ClientConnInterface) error) error {
	connection, err := r.Endpoint.options.Dial()
	if err != nil {
		return status.Error(codes.Unavailable, err.Error())
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.Abandoned, cancel)()
	return call(ctx, connection)
}

// TryStartWrite is Write without a goroutine. It returns nil if it has sent nothing, and otherwise a function that the caller
// must call if it stops waiting for done, which must not block.
func (r *Route) TryStartWrite(ctx context.Context, request *nodepb.WriteRequest, done func([]*tessalyv1.WriteResult, error)) (cancel func()) {
	if local := r.Endpoint.findLocalStore(); local != nil {
		local.StartWrite(ctx, request, func(results []*tessalyv1.WriteResult, err error) {
			// The store may hold a lock.
			r.Endpoint.options.Multiplexer.Schedule(func() { done(results, err) })
		})
		return func() {}
	}
	if request.SizeVT() > callstream.MaxItemBytes {
		return nil
	}
	return r.Endpoint.writes.TryStart(buildWriteCall(request), func(reply *nodepb.WriteReply, err error) { done(convertWriteReply(reply, err)) })
}

// Write is one attempt of ShardService.Write, by the cheapest way that the store and the request allow.
func (r *Route) Write(ctx context.Context, request *nodepb.WriteRequest) (results []*tessalyv1.WriteResult, err error) {
	if local := r.Endpoint.findLocalStore(); local != nil {
		return r.writeLocally(ctx, local, request)
	}
	if request.SizeVT() <= callstream.MaxItemBytes {
		reply, _, err := r.Endpoint.writes.Call(ctx, r.Abandoned.Done(), buildWriteCall(request))
		return convertWriteReply(reply, err)
	}
	err = r.Call(ctx, func(ctx context.Context, connection grpc.ClientConnInterface) error {
		response, err := nodepb.NewShardServiceClient(connection).Write(ctx, request)
		results = response.GetResults()
		return err
	})
	return results, err
}

func (r *Route) writeLocally(ctx context.Context, local LocalStore, request *nodepb.WriteRequest) ([]*tessalyv1.WriteResult, error) {
	var results []*tessalyv1.WriteResult
	finished := make(chan error, 1)
	local.StartWrite(ctx, request, func(received []*tessalyv1.WriteResult, err error) {
		results = received
		finished <- err
	})
	select {
	case err := <-finished:
		return results, err
	case <-r.Abandoned.Done():
		return nil, status.Error(codes.Unavailable, "the call to the local store was abandoned")
	case <-ctx.Done():
		return nil, status.FromContextError(ctx.Err()).Err()
	}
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
