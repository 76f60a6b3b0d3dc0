package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/tessaly/registry/internal/cluster/placement"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/store"
	"github.com/tessaly/registry/internal/topology"
)

// voterTimeout bounds an import's wait for the other voters.
const voterTimeout = 15 * time.Second

// importService serves the vault. recovery.proto states the contract of each method.
type importService struct {
	nodepb.UnimplementedRecoveryImportServiceServer
	manager *Manager
}

// awaitsVault reports whether this store is the seed of a shard that a live operator has opened to the vault.
func (m *Manager) awaitsVault(shard uint32, placed *nodepb.GroupPlacement) bool {
	replica := m.options.Store.Host().Replica(store.GetGroup(shard))
	return m.isPendingSeed(placed) && placed.Recovery.AwaitsVault && (replica == nil || replica.Inspect().AppliedIndex < placed.Epoch)
}

func (s *importService) ListImports(context.Context, *nodepb.ListImportsRequest) (*nodepb.ListImportsResponse, error) {
	current := s.manager.options.Topology.Get()
	response := &nodepb.ListImportsResponse{ShardCount: current.GetShardCount(), SeedNames: map[uint32]string{}}
	for shard, placed := range current.GetShards() {
		if placed.GetRecovery().GetAwaitsVault() {
			response.SeedNames[uint32(shard)] = placement.NameStore(s.manager.options.Topology, placed.BootstrapStoreIds[0])
		}
		if s.manager.awaitsVault(uint32(shard), placed) {
			response.Imports = append(response.Imports, &nodepb.PendingImport{Shard: uint32(shard), Epoch: placed.Epoch, StartedBy: placed.Recovery.StartedBy})
		}
	}
	return response, nil
}

func (s *importService) ImportShard(stream nodepb.RecoveryImportService_ImportShardServer) error {
	m, ctx := s.manager, stream.Context()
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	caller, err := m.options.Credentials.IdentifyCaller(ctx)
	if err != nil {
		return err
	}
	offer, current := first.GetOffer(), m.options.Topology.Get()
	if offer.GetShardCount() != current.GetShardCount() || offer.GetShard() >= current.GetShardCount() {
		return apierror.New(reasonPrecondition, "offer has shard=%d shard_count=%d, but the cluster has shard_count=%d", offer.GetShard(), offer.GetShardCount(), current.GetShardCount())
	}
	if err := topology.RequireFormatLevel(current, cmp.Or(offer.GetFormatLevel(), logentry.FormatLevel)); err != nil {
		return apierror.New(reasonPrecondition, "a member could misread the history of shard=%d: %v", offer.GetShard(), err)
	}
	group, placed := store.GetGroup(offer.Shard), current.Shards[offer.Shard]
	m.groupMutexes[group].Lock()
	defer m.groupMutexes[group].Unlock()
	if placed.Epoch != offer.Epoch || !m.awaitsVault(offer.Shard, placed) {
		return apierror.New(reasonPrecondition, "store %q does not wait for shard=%d in epoch=%d", m.options.Self.Name, offer.Shard, offer.Epoch)
	}
	answers, err := m.waitForVoters(ctx, group, placed)
	if err != nil {
		return err
	}
	row, err := m.seedGroup(group, placed, answers, &store.ArchivedState{
		Copy: caller.Copy, Epoch: offer.GetStateEpoch(), Position: offer.Position, Head: offer.Head, Rows: requestRows(stream),
	})
	if errors.Is(err, store.ErrNoSurvivingState) {
		return apierror.New(reasonPrecondition, "%v", err)
	} else if err != nil {
		return apierror.New(reasonUnavailable, "%v", err)
	}
	return stream.Send(&nodepb.ImportShardResponse{Recovery: row})
}

func (s *importService) MergeRevocations(ctx context.Context, request *nodepb.MergeRevocationsRequest) (*logentry.RecoveryRow, error) {
	return s.manager.mergeWithTombstones(ctx, request, s.manager.options.Store.MergeCopyRevocations)
}

// waitForVoters returns once assessment.isSeedReady holds. The stores may need a moment to agree on the topology version.
// If one has a newer log, Run replaces the epoch meanwhile.
func (m *Manager) waitForVoters(ctx context.Context, group uint32, placed *nodepb.GroupPlacement) (inventory, error) {
	ctx, cancel := context.WithTimeout(ctx, voterTimeout)
	defer cancel()
	for {
		stores := m.inspectStores(ctx)
		if current := placement.ListGroups(stores.topology)[group].Epoch; current != placed.Epoch {
			return nil, apierror.New(reasonPrecondition, "a recovery with epoch=%d has replaced epoch=%d of group=%d", current, placed.Epoch, group)
		}
		// The end of ctx makes a reachable store look absent.
		if stores.isSeedReady(group, placed) && ctx.Err() == nil {
			return stores.answers, nil
		}
		if !waitForNextStep(ctx) {
			return nil, apierror.New(reasonUnavailable, "stores %v and the earlier voters have not all confirmed that group=%d has no newer log, and no state in epoch=%d",
				placement.NameStores(m.options.Topology, placed.BootstrapStoreIds), group, placed.Epoch)
		}
	}
}

// requestRows asks for the rows when the iteration starts, and fails if the stream ends before they are complete.
func requestRows(stream nodepb.RecoveryImportService_ImportShardServer) iter.Seq2[[]*logentry.Row, error] {
	return func(yield func([]*logentry.Row, error) bool) {
		err := stream.Send(new(nodepb.ImportShardResponse))
		for err == nil {
			var message *nodepb.ImportShardRequest
			if message, err = stream.Recv(); err == nil && (!yield(message.Rows, nil) || message.Complete) {
				return
			}
		}
		yield(nil, fmt.Errorf("receive rows: %w", err))
	}
}
