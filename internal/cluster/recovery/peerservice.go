package recovery

import (
	"context"

	"github.com/tessaly/registry/internal/cluster/placement"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/store"
)

// peerService serves other nodes. recovery.proto states the contract of each method.
type peerService struct {
	nodepb.UnimplementedRecoveryPeerServiceServer
	manager *Manager
}

func (s *peerService) InspectGroups(context.Context, *nodepb.InspectGroupsRequest) (*nodepb.InspectGroupsResponse, error) {
	options := &s.manager.options
	current := options.Topology.Get()
	response := &nodepb.InspectGroupsResponse{Node: options.Self, TopologyVersion: current.GetVersion()}
	if options.ListGatewayPositions != nil {
		for shard, position := range options.ListGatewayPositions() {
			response.GatewayPositions = append(response.GatewayPositions, &nodepb.WitnessedPosition{Shard: shard, Witness: "gateway:" + options.Self.Name, Position: position})
		}
	}
	if options.Store != nil {
		formerHost, err := s.manager.findFormerHost()
		if err != nil {
			return nil, apierror.New(reasonUnavailable, "read former host: %v", err)
		}
		response.FormerHost = formerHost
		// A seed relies on a store with its topology version to acknowledge nothing more of an earlier epoch.
		for group, placed := range placement.ListGroups(current) {
			s.manager.retireReplica(uint32(group), placed)
		}
		response.ExpectsVault = options.ExpectsVault
		response.VaultPositions = options.Store.ListArchivedPositions()
		response.ReachableCopies, _ = options.Store.ListReachableCopies()
		response.VaultMajorityShards = options.Store.ListVaultMajorityShards()
		response.SilentCopies = s.manager.listSilentCopies()
		response.SeededEpochs = s.manager.listSeededEpochs()
		response.UnmergedShards = s.manager.describeUnmergedShards(current)
		response.UnprovenGroups = options.Store.ListUnprovenGroups()
		response.Replicas = options.Store.Host().InspectGroups()
	}
	return response, nil
}

func (s *peerService) CompareHistory(_ context.Context, request *nodepb.CompareHistoryRequest) (*nodepb.CompareHistoryResponse, error) {
	options := &s.manager.options
	if options.Store == nil {
		return nil, apierror.New(reasonUnavailable, "node %q is not a store", options.Self.Name)
	}
	missing, err := options.Store.FindMissingPositions(request.Positions)
	response := &nodepb.CompareHistoryResponse{MissingPositions: missing}
	if err == nil && request.Replica != nil {
		response.Replica, err = options.Store.CompareReplica(request.Replica)
	}
	if err != nil {
		return nil, apierror.New(reasonUnavailable, "compare history: %v", err)
	}
	return response, nil
}

func (s *peerService) ReadEpochStart(_ context.Context, request *nodepb.ReadEpochStartRequest) (*nodepb.ReadEpochStartResponse, error) {
	if request.Shard >= token.MaxShardCount {
		return nil, apierror.New(reasonInvalid, "shard=%d, expected less than %d", request.Shard, token.MaxShardCount)
	}
	m, group := s.manager, store.GetGroup(request.Shard)
	m.groupMutexes[group].Lock()
	transition := m.transitions[group]
	m.groupMutexes[group].Unlock()
	if transition != nil && transition.Epoch == request.Epoch {
		if response, err := transition.ReadFrom(request.Position); response != nil && err == nil {
			return response, nil
		}
	}
	return nil, apierror.New(reasonNotFound, "epoch=%d of shard=%d cannot be derived from sequence=%d", request.Epoch, request.Shard, request.Position.GetSequence())
}

func (s *peerService) ReplaceTopology(ctx context.Context, request *nodepb.ReplaceTopologyRequest) (*nodepb.ReplaceTopologyResponse, error) {
	options := &s.manager.options
	if expected := options.Credentials.Identity().ClusterID; request.Topology.GetClusterId() != expected {
		return nil, apierror.New(reasonInvalid, "replace topology: cluster_id=%q, expected %q", request.Topology.GetClusterId(), expected)
	}
	if err := options.Topology.ReplaceAfter(request.ExpectedVersion, request.Topology, func() error { return s.manager.offerTopology(ctx, request) }); err != nil {
		return nil, apierror.New(reasonUnavailable, "node %q: %v", options.Self.Name, err)
	}
	return new(nodepb.ReplaceTopologyResponse), nil
}

func (s *peerService) GetShardRecovery(ctx context.Context, request *nodepb.GetShardRecoveryRequest) (*logentry.RecoveryRow, error) {
	return s.submitTask(ctx, request.Shard, "", func(reader registry.Reader, _ int64) (registry.Outcome, *logentry.RecoveryRow, error) {
		row, err := registry.ReadRecovery(reader)
		return registry.Outcome{}, row, err
	})
}

func (s *peerService) AcceptShardLoss(ctx context.Context, request *nodepb.AcceptShardLossRequest) (*logentry.RecoveryRow, error) {
	return s.submitTask(ctx, request.Shard, request.Principal, func(reader registry.Reader, commitTime int64) (registry.Outcome, *logentry.RecoveryRow, error) {
		options := &s.manager.options
		acceptance := registry.Acceptance{
			Epoch: request.Epoch, Principal: request.Principal, WithoutVault: request.WithoutVault, AllowsMissingCopies: request.AllowMissingCopies, ExpectsVault: options.ExpectsVault,
			CommitTime: commitTime,
		}
		acceptance.ReachableCopies, acceptance.IsReachabilityKnown = options.Store.ListReachableCopies()
		acceptance.SilentCopies = options.Store.ListSilentCopies(request.Shard)
		return registry.AcceptLoss(reader, acceptance)
	})
}

func (s *peerService) MergeRevocations(ctx context.Context, request *nodepb.MergeRevocationsRequest) (*logentry.RecoveryRow, error) {
	options := &s.manager.options
	if options.Store == nil {
		return nil, apierror.New(reasonUnavailable, "node %q is not a store", options.Self.Name)
	}
	if !request.NeedsRelay {
		return s.manager.mergeWithTombstones(ctx, request, options.Store.MergeReplicaRevocations)
	}
	caller, err := options.Credentials.IdentifyCaller(ctx)
	if err != nil {
		return nil, err
	}
	leader, err := s.manager.dialLeader(request.Shard, request.Epoch)
	if err != nil {
		return nil, err
	}
	request.NeedsRelay, request.RelayedFor = false, caller.Name
	return leader.MergeRevocations(ctx, request)
}

func (s *peerService) ReadSharedRevocations(request *nodepb.ReadSharedRevocationsRequest, stream nodepb.RecoveryPeerService_ReadSharedRevocationsServer) error {
	options := &s.manager.options
	if options.Store == nil {
		return apierror.New(reasonUnavailable, "node %q is not a store", options.Self.Name)
	}
	return s.manager.streamSharedRevocations(stream.Context(), request, stream.Send)
}

// submitTask evaluates one entry on the shard's leader, and returns the row after the entry's release.
func (s *peerService) submitTask(ctx context.Context, shard uint32, principal string,
	evaluate func(reader registry.Reader, commitTime int64) (registry.Outcome, *logentry.RecoveryRow, error),
) (*logentry.RecoveryRow, error) {
	options := &s.manager.options
	if options.Store == nil {
		return nil, apierror.New(reasonUnavailable, "node %q is not a store", options.Self.Name)
	}
	var row *logentry.RecoveryRow
	if _, err := options.Store.Submit(ctx, shard, store.Task{
		Priority: store.PriorityRevocation, Principal: principal,
		Evaluate: func(reader registry.Reader, environment registry.Environment) (outcome registry.Outcome, err error) {
			outcome, row, err = evaluate(reader, environment.CommitTime)
			return outcome, err
		},
	}); err != nil {
		return nil, err
	}
	return row, nil
}
