package recovery

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/cluster/placement"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/store"
)

// operatorService serves live operators. recovery.proto states the contract of each method.
type operatorService struct {
	tessalyv1.UnimplementedRecoveryServiceServer
	manager *Manager
}

func (s *operatorService) StartRecovery(ctx context.Context, request *tessalyv1.StartRecoveryRequest) (*tessalyv1.RecoveryPlan, error) {
	operator, err := s.manager.options.AuthorizeOperator(ctx)
	if err != nil {
		return nil, err
	}
	return s.manager.startRecovery(ctx, request, operator.String())
}

func (s *operatorService) GetRecovery(ctx context.Context, _ *tessalyv1.GetRecoveryRequest) (*tessalyv1.RecoveryStatus, error) {
	m := s.manager
	if _, err := m.options.AuthorizeOperator(ctx); err != nil {
		return nil, err
	}
	if m.options.Topology.Get() == nil {
		return nil, apierror.New(reasonUnavailable, "node %q has no topology yet", m.options.Self.Name)
	}
	current, err := m.waitForPeersTopology(ctx)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	inspect := sync.OnceValue(func() inventory {
		answers, _ := m.inspectNodes(ctx, listNames(current.Nodes))
		return answers
	})
	response := new(tessalyv1.RecoveryStatus)
	var calls sync.WaitGroup
	for shard, placed := range current.Shards {
		if placed.Epoch != 0 {
			described := &tessalyv1.ShardRecovery{Shard: uint32(shard), Epoch: placed.Epoch, StartedBy: placed.Recovery.GetStartedBy()}
			response.Shards = append(response.Shards, described)
			calls.Go(func() { m.describeShard(ctx, described, placed, inspect) })
		}
	}
	calls.Wait()
	return response, nil
}

// waitForPeersTopology returns the topology once it is as new as that of every reachable peer. A node that
// has not yet learned of a recovery would report none, or an earlier one as complete.
func (m *Manager) waitForPeersTopology(ctx context.Context) (*nodepb.Topology, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*peerTimeout)
	defer cancel()
	answers, _ := m.inspectNodes(ctx, listNames(m.options.Topology.Get().GetNodes()))
	for {
		current := m.options.Topology.Get()
		if !slices.ContainsFunc(answers, func(answer *nodepb.InspectGroupsResponse) bool { return answer.TopologyVersion > current.Version }) {
			return current, m.checkOfferOutcome(answers)
		}
		if !waitForNextStep(ctx) {
			return nil, apierror.New(reasonUnavailable, "topology_version=%d is older than that of a peer", current.Version)
		}
	}
}

// describeShard asks the shard's leader, and without one says what the shard waits for.
func (m *Manager) describeShard(ctx context.Context, described *tessalyv1.ShardRecovery, placed *nodepb.GroupPlacement, inspect func() inventory) {
	described.State = tessalyv1.RecoveryState_RECOVERY_STATE_FORMING
	if leader, err := m.dialLeader(described.Shard, described.Epoch); err == nil {
		if row, err := leader.GetShardRecovery(ctx, &nodepb.GetShardRecoveryRequest{Shard: described.Shard}); err == nil {
			m.copyRow(described, row)
		} else {
			described.Problem = "the leader has not released an entry in time: " + status.Convert(err).Message()
		}
		return
	}
	answers := inspect()
	if placed.Recovery.GetAwaitsVault() && !answers.isSeeded(store.GetGroup(described.Shard), placed.Epoch) {
		described.State = tessalyv1.RecoveryState_RECOVERY_STATE_AWAITING_VAULT
	}
	if missing := answers.listAbsent(placed.StoreIds); len(missing) > 0 {
		described.Problem = fmt.Sprintf("stores %v are unreachable", placement.NameStores(m.options.Topology, missing))
	}
}

func (s *operatorService) AcceptLoss(ctx context.Context, request *tessalyv1.AcceptLossRequest) (*tessalyv1.RecoveryStatus, error) {
	m := s.manager
	operator, err := m.options.AuthorizeOperator(ctx)
	if err != nil {
		return nil, err
	}
	for shard, epoch := range request.Epochs {
		if current := m.options.Topology.GetShardEpoch(shard); current == 0 || epoch != current {
			return nil, apierror.New(reasonPrecondition, "shard=%d has no recovery with epoch=%d; its latest has epoch=%d", shard, epoch, current)
		}
	}
	for {
		merge, err := m.prepareAcceptance(ctx, request)
		if err != nil {
			return nil, err
		} else if merge.IsComplete {
			break
		} else if request.ReportsProgress {
			return &tessalyv1.RecoveryStatus{MergeProgress: &tessalyv1.MergeProgress{MergedCount: merge.MergedCount, TotalCount: merge.TotalCount}}, nil
		}
	}
	response := new(tessalyv1.RecoveryStatus)
	var calls errgroup.Group
	for _, shard := range slices.Sorted(maps.Keys(request.Epochs)) {
		described := &tessalyv1.ShardRecovery{Shard: shard, Epoch: request.Epochs[shard]}
		response.Shards = append(response.Shards, described)
		calls.Go(func() error { return m.acceptShardLoss(ctx, described, operator.String(), request) })
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	m.options.Logger.Warn("accepted the loss of a recovery", "operator", operator.Name, "epochs", request.Epochs,
		"without_vault", request.WithoutVault, "allow_missing_copies", request.AllowMissingCopies)
	return response, nil
}

// prepareAcceptance checks that every source of lost revocations has been heard, and polls the merge of the shared ones.
func (m *Manager) prepareAcceptance(ctx context.Context, request *tessalyv1.AcceptLossRequest) (*nodepb.RunSharedMergeResponse, error) {
	stores := m.inspectStores(ctx).answers
	if err := stores.checkMerged(request.Epochs, m.listProbedStores()); err != nil {
		return nil, err
	}
	if err := m.checkOtherShards(ctx, stores, request); err != nil {
		return nil, err
	}
	merge, err := m.pollSharedMerge(ctx, stores, request)
	if status.Code(err) == codes.FailedPrecondition {
		return nil, apierror.New(reasonPrecondition, "%s", status.Convert(err).Message())
	} else if err != nil {
		return nil, apierror.New(reasonUnavailable, "%s", status.Convert(err).Message())
	}
	return merge, nil
}

func (m *Manager) acceptShardLoss(ctx context.Context, described *tessalyv1.ShardRecovery, principal string, request *tessalyv1.AcceptLossRequest) error {
	leader, err := m.dialLeader(described.Shard, described.Epoch)
	if err != nil {
		return err
	}
	row, err := leader.AcceptShardLoss(ctx, &nodepb.AcceptShardLossRequest{
		Shard: described.Shard, Epoch: described.Epoch, Principal: principal, WithoutVault: request.WithoutVault, AllowMissingCopies: request.AllowMissingCopies,
	})
	if status.Code(err) == codes.FailedPrecondition {
		return apierror.New(reasonPrecondition, "shard=%d: %s", described.Shard, status.Convert(err).Message())
	} else if err != nil {
		return apierror.New(reasonUnavailable, "accept loss: shard=%d: %s", described.Shard, status.Convert(err).Message())
	}
	if row.Epoch != described.Epoch {
		return apierror.New(reasonPrecondition, "shard=%d has epoch=%d, expected %d", described.Shard, row.Epoch, described.Epoch)
	}
	m.copyRow(described, row)
	return nil
}

// findLeader returns, by the latest probes, the store that claims the shard and has applied the most of its epoch, or "".
func (m *Manager) findLeader(shard uint32, epoch uint64) string {
	leader, appliedIndex := "", epoch
	for name, peer := range m.options.Monitor.Peers() {
		for _, led := range peer.Report.GetLedGroups() {
			if led.Group == store.GetGroup(shard) && led.AppliedIndex >= appliedIndex {
				leader, appliedIndex = name, led.AppliedIndex
			}
		}
	}
	return leader
}

func (m *Manager) dialLeader(shard uint32, epoch uint64) (nodepb.RecoveryPeerServiceClient, error) {
	leader := m.findLeader(shard, epoch)
	if leader == "" {
		return nil, apierror.New(reasonUnavailable, "shard=%d has no reachable leader", shard)
	}
	return m.dialPeer(leader)
}

func (m *Manager) copyRow(described *tessalyv1.ShardRecovery, row *logentry.RecoveryRow) {
	described.State = tessalyv1.RecoveryState_RECOVERY_STATE_QUARANTINED
	if row.AcceptedBy != "" {
		described.State = tessalyv1.RecoveryState_RECOVERY_STATE_ACCEPTED
	}
	described.Epoch, described.Source, described.StartedBy, described.AcceptedBy = row.Epoch, row.Source, row.StartedBy, row.AcceptedBy
	described.MayLackVaultRevocations, described.VaultTookPart = row.MayLackVaultRevocations, registry.HasVaultTakenPart(row)
	if described.PendingCopies = registry.ListPendingCopies(row, row.VaultCopies); row.Trusted && row.AcceptedBy == "" {
		described.AwaitedStores = slices.Compact(placement.NameStores(m.options.Topology, registry.ListUnconfirmedVoters(row)))
	}
	described.MissingSince, described.MissingUntil = timestamppb.New(time.Unix(0, row.MissingSince)), timestamppb.New(time.Unix(0, row.MissingUntil))
}
