package store

import (
	"cmp"
	"context"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/apierror"
	"github.com/tessaly/registry/internal/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/registry"
	"github.com/tessaly/registry/internal/store/statedb"
)

// shardService serves gateways. shard.proto states the contract of each method.
type shardService struct {
	nodepb.UnimplementedShardServiceServer
	store *Store
}

func (s *shardService) Write(ctx context.Context, request *nodepb.WriteRequest) (*nodepb.WriteResponse, error) {
	outcomes, err := s.store.submitParts(ctx, request.GetShard(), s.store.buildWriteTasks(request))
	if err != nil {
		return nil, err
	}
	response := &nodepb.WriteResponse{Results: outcomes[0].Results}
	for _, outcome := range outcomes[1:] {
		response.Results = append(response.Results, outcome.Results...)
	}
	return response, nil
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
	isAllowed, err := s.store.revocationLimiter.charge(options.Clock.Monotonic(), principal.GetName(), perMinute, request.GetCount())
	if isAllowed || err != nil {
		return &nodepb.ChargeRevocationsResponse{}, err
	}
	return &nodepb.ChargeRevocationsResponse{Error: apierror.ToProto(apierror.New(tessalyv1.ErrorReason_ERROR_REASON_LIMIT_EXCEEDED,
		"revocation_count=%d exceeds what remains of revocations_per_minute=%d for principal=%s", request.GetCount(), perMinute, principal.GetName()))}, nil
}

func (s *shardService) ReadValiditySnapshot(request *nodepb.SnapshotRequest, stream nodepb.ShardService_ReadValiditySnapshotServer) error {
	return s.store.readView(request.GetShard(), func(view *statedb.View) error {
		return streamRows(view, logentry.SingletonKey(logentry.FirstNonValidityKind), stream.Send)
	})
}

func (s *shardService) Follow(stream nodepb.ShardService_FollowServer) error {
	return s.store.hub.Serve(s.store.running.Done(), stream)
}
