package node

import (
	"context"
	"time"

	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/store"
)

type testingService struct {
	nodepb.UnimplementedTestingServiceServer
	node *node
}

func (s *testingService) SetFaults(ctx context.Context, request *nodepb.SetFaultsRequest) (*nodepb.SetFaultsResponse, error) {
	n := s.node
	if _, err := n.authorizeOperator(ctx); err != nil {
		return nil, err
	}
	if request.GetApplyDelay() < 0 || request.GetSyncDelay() < 0 {
		return nil, apierror.New(reasonInvalid, "apply_delay=%d sync_delay=%d, expected no negative delay", request.GetApplyDelay(), request.GetSyncDelay())
	}
	if request.ApplyDelay != nil || request.SyncDelay != nil {
		if err := n.requireStore(); err != nil {
			return nil, err
		}
	}
	n.logger.Warn("injecting faults", "faults", request.String())
	if request.SuspendBalancing != nil {
		n.placement.SuspendBalancing(*request.SuspendBalancing)
	}
	if request.ApplyDelay != nil {
		n.store.SetApplyDelay(time.Duration(*request.ApplyDelay))
	}
	if request.SyncDelay != nil {
		n.host.SetSyncDelay(time.Duration(*request.SyncDelay))
	}
	if request.ClockOffset != nil {
		n.clock.SetOffset(time.Duration(*request.ClockOffset))
	}
	return &nodepb.SetFaultsResponse{}, nil
}

func (s *testingService) TransferLeader(ctx context.Context, request *nodepb.TransferLeaderRequest) (*nodepb.TransferLeaderResponse, error) {
	n := s.node
	if _, err := n.authorizeOperator(ctx); err != nil {
		return nil, err
	}
	if err := n.requireStore(); err != nil {
		return nil, err
	}
	target, _ := n.topology.NodeByName(request.TargetNode)
	if shardCount := n.topology.Get().GetShardCount(); target.GetStoreId() == 0 || request.Shard >= shardCount {
		return nil, apierror.New(reasonInvalid, "target_node=%q shard=%d, expected a store and a shard below %d", request.TargetNode, request.Shard, shardCount)
	}
	replica := n.host.Replica(store.GetGroup(request.Shard))
	if replica == nil {
		return nil, apierror.New(reasonUnavailable, "node %q has no replica of shard=%d", n.self.Name, request.Shard)
	}
	if err := replica.TransferLeadership(target.StoreId); err != nil {
		return nil, apierror.New(reasonUnavailable, "transfer shard=%d to %q: %v", request.Shard, request.TargetNode, err)
	}
	return &nodepb.TransferLeaderResponse{}, nil
}
