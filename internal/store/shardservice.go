package store

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/admission/fanout"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/readiness"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/transport"
	"github.com/tessaly/registry/internal/transport/callstream"
)

// writeReplyInterval is the shortest average time between two messages with replies to one gateway.
const writeReplyInterval = 500 * time.Microsecond

// shardService serves gateways. shard.proto states the contract of each method.
type shardService struct {
	nodepb.UnimplementedShardServiceServer
	store             *Store
	gatewayReports    readiness.Reports
	snapshotScanSlots *semaphore.Weighted
}

// StartWrite is ShardService.Write for a gateway in this process. It does not wait, and calls done once. done must
// neither block nor call the store. The request's operations and principal must not change afterwards.
func (s *Store) StartWrite(ctx context.Context, request *nodepb.WriteRequest, done func([]*tessalyv1.WriteResult, error)) {
	s.startWrite(ctx, request, nil, done)
}

func (s *Store) startWrite(ctx context.Context, request *nodepb.WriteRequest, gatewayStore *GatewayStore, done func([]*tessalyv1.WriteResult, error)) {
	tasks := s.buildWriteTasks(request)
	if len(tasks) == 1 {
		tasks[0].GatewayStore = gatewayStore
	}
	s.submitParts(ctx, request.GetShard(), tasks, func(outcome registry.Outcome, err error) { done(outcome.Results, err) })
}

func (s *shardService) Write(ctx context.Context, request *nodepb.WriteRequest) (*nodepb.WriteResponse, error) {
	results, err := waitForResult(ctx, func(done func([]*tessalyv1.WriteResult, error)) { s.store.StartWrite(ctx, request, done) })
	if err != nil {
		return nil, err
	}
	return &nodepb.WriteResponse{Results: results}, nil
}

func (s *shardService) WriteStream(stream nodepb.ShardService_WriteStreamServer) error {
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	replies := callstream.NewOutbox(writeReplyInterval)
	go func() { cancel(s.receiveWrites(ctx, stream, replies)) }()
	return replies.Run(ctx, stream.SendMsg)
}

// receiveWrites starts the stream's calls until it fails. Admission bounds those that have no reply yet.
func (s *shardService) receiveWrites(ctx context.Context, stream nodepb.ShardService_WriteStreamServer, replies *callstream.Outbox) error {
	var frames fanout.Limiter
	return transport.ReceiveAll(ctx, stream.Recv, func(message *nodepb.WriteCalls) error {
		if !replies.WaitForSpace(ctx, nil) {
			return cmp.Or(context.Cause(ctx), context.Canceled)
		}
		for _, call := range message.GetCalls() {
			callID := call.GetCallId()
			s.store.startWrite(ctx, call.GetRequest(), buildGatewayStore(ctx, call), func(results []*tessalyv1.WriteResult, err error) {
				failure := status.Convert(err)
				reply := &nodepb.WriteReply{CallId: callID, Results: results, StatusCode: uint32(failure.Code()), StatusMessage: failure.Message()}
				maxDelay := frames.ComputeDelay(s.store.options.Clock.Monotonic(), s.store.hub.GetFanOutInterval())
				if !transport.TrySend(ctx, &nodepb.WriteReplies{Replies: []*nodepb.WriteReply{reply}}, maxDelay) {
					replies.Add(reply)
				}
			})
		}
		return nil
	})
}

func (s *shardService) Read(ctx context.Context, request *nodepb.ReadRequest) (*nodepb.ReadResponse, error) {
	return s.store.readRecords(ctx, request)
}

func (s *shardService) ChargeRevocations(_ context.Context, request *nodepb.ChargeRevocationsRequest) (*nodepb.ChargeRevocationsResponse, error) {
	if _, err := s.store.findLeader(request.GetShard()); err != nil {
		return nil, err
	}
	principal, options := request.GetPrincipal(), &s.store.options
	if principal.GetOperator() {
		return &nodepb.ChargeRevocationsResponse{}, nil
	}
	perMinute := cmp.Or(principal.GetRevocationsPerMinute(), options.Limits.DefaultRevocationsPerMinute, registry.DefaultLimits().DefaultRevocationsPerMinute)
	if isAllowed, err := s.store.rateLimiter.ChargeRevocations(options.Clock.Monotonic(), request, perMinute); isAllowed || err != nil {
		return &nodepb.ChargeRevocationsResponse{}, err
	}
	return &nodepb.ChargeRevocationsResponse{Error: apierror.ToProto(apierror.New(tessalyv1.ErrorReason_ERROR_REASON_LIMIT_EXCEEDED,
		"revocation_count=%d exceeds what remains of revocations_per_minute=%d for principal=%s", request.GetCount(), perMinute, principal.GetName()))}, nil
}

func (s *shardService) Follow(stream nodepb.ShardService_FollowServer) error {
	caller, err := s.store.options.IdentifyCaller(stream.Context())
	if err != nil {
		return status.Error(codes.Unauthenticated, err.Error())
	}
	return s.store.hub.Serve(s.store.running.Done(), caller.Name, stream)
}

// NewProbeResponder is ShardService.ProbeLogs for a gateway in this process. See follow.Hub.NewProbeResponder.
func (s *Store) NewProbeResponder() func(*nodepb.LogProbeRequest) *nodepb.LogProbeResponse {
	return s.hub.NewProbeResponder()
}

func (s *shardService) ProbeLogs(stream nodepb.ShardService_ProbeLogsServer) error {
	answer := s.store.NewProbeResponder()
	return transport.ReceiveOnPoller(stream.Context(), stream.Recv, func(request *nodepb.LogProbeRequest) error {
		return stream.Send(answer(request))
	})
}
