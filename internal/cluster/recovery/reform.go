package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/cluster/placement"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/multiraft"
	"github.com/tessaly/registry/internal/store"
)

const stepInterval = 200 * time.Millisecond

// Run moves the store's replicas into the epochs of the topology until ctx ends.
func (m *Manager) Run(ctx context.Context) {
	defer m.sharedMerges.stopMerges()
	if m.options.Store == nil {
		<-ctx.Done()
		return
	}
	var merges sync.WaitGroup
	defer merges.Wait()
	merges.Go(func() { m.mergeAbandonedReplicas(ctx) })
	merges.Go(func() { m.forwardSharedRevocations(ctx) })
	for loggedError := ""; ; {
		current, replaced := m.options.Topology.Watch()
		m.logNewError(ctx, &loggedError, m.reformGroups(ctx, placement.ListGroups(current)))
		select {
		case <-replaced:
		case <-time.After(stepInterval):
		case <-ctx.Done():
			return
		}
	}
}

// logNewError logs the error of a repeated step unless it equals loggedError, which it updates.
func (m *Manager) logNewError(ctx context.Context, loggedError *string, err error) {
	if err == nil {
		*loggedError = ""
	} else if err.Error() != *loggedError && ctx.Err() == nil {
		*loggedError = err.Error()
		m.options.Logger.Warn("a recovery step failed and will be retried", "error", err)
	}
}

// waitForNextStep reports whether stepInterval passed before ctx ended.
func waitForNextStep(ctx context.Context) bool {
	select {
	case <-time.After(stepInterval):
		return true
	case <-ctx.Done():
		return false
	}
}

// reformGroups retires every replica of an earlier epoch before it does anything that may wait.
func (m *Manager) reformGroups(ctx context.Context, groups []*nodepb.GroupPlacement) (err error) {
	var pendingVoters []uint64
	for group, placed := range groups {
		m.retireReplica(uint32(group), placed)
		if m.isPendingVoter(placed) || m.mayReplaceSeed(uint32(group), placed) {
			pendingVoters = append(pendingVoters, placed.BootstrapStoreIds...)
		}
	}
	answers := m.inspectVoters(ctx, pendingVoters)
	var stores *assessment
	for group, placed := range groups {
		if stores == nil && m.canSeedShard(uint32(group), placed, answers) {
			stores = m.inspectStores(ctx)
		}
		if mutex := &m.groupMutexes[group]; placed.Epoch != 0 && mutex.TryLock() {
			if stepErr := m.reformGroup(ctx, uint32(group), placed, answers, stores); stepErr != nil {
				err = errors.Join(err, fmt.Errorf("group=%d: %w", group, stepErr))
			}
			mutex.Unlock()
		}
	}
	if stores != nil {
		err = errors.Join(err, m.replaceSeeds(ctx, stores))
	}
	return err
}

// retireReplica reports whether the store's replica is retired. An empty replica belongs to no epoch.
func (m *Manager) retireReplica(group uint32, placed *nodepb.GroupPlacement) bool {
	replica := m.options.Store.Host().Replica(group)
	if replica == nil || placed.Epoch == 0 {
		return false
	}
	return replica.IsRetired() || replica.Inspect().AppliedIndex > 0 && replica.Retire(placed.Epoch)
}

func (m *Manager) isPendingVoter(placed *nodepb.GroupPlacement) bool {
	return placed.GetRecovery() != nil && slices.Contains(placed.BootstrapStoreIds, m.options.Self.StoreId)
}

func (m *Manager) isPendingSeed(placed *nodepb.GroupPlacement) bool {
	return placed.GetRecovery() != nil && placed.BootstrapStoreIds[0] == m.options.Self.StoreId
}

// inspectVoters leaves out each store with another topology version: it may not have retired its replicas yet, or may
// know that the recovery is over.
func (m *Manager) inspectVoters(ctx context.Context, storeIDs []uint64) inventory {
	if len(storeIDs) == 0 {
		return nil
	}
	a := &assessment{topology: m.options.Topology.Get()}
	a.answers, _ = m.inspectNodes(ctx, slices.Compact(placement.NameStores(m.options.Topology, storeIDs)))
	return a.listRetired()
}

// reformGroup takes this store's next step for one group. A retired replica is kept until the new epoch has a state
// elsewhere, because a repeated recovery may need it. stores is set if canSeedShard holds.
func (m *Manager) reformGroup(ctx context.Context, group uint32, placed *nodepb.GroupPlacement, answers inventory, stores *assessment) error {
	host := m.options.Store.Host()
	joinsEpoch := m.isPendingVoter(placed) && answers.isSeeded(group, placed.Epoch)
	if placed.Recovery == nil {
		m.transitions[group] = nil
	}
	if (placed.Recovery == nil || joinsEpoch) && m.retireReplica(group, placed) {
		if group != placement.MetadataGroup {
			if joinsEpoch && answers.hasAnswered(placed.BootstrapStoreIds[:1]) {
				if hasJoined, err := m.deriveEpoch(ctx, group, placed); hasJoined || err != nil {
					return err
				}
			}
			if err := m.options.Store.SaveAbandonedReplica(group - store.GetGroup(0)); err != nil {
				return err
			}
			m.savedReplicaCount.Add(1)
		}
		if err := host.RemoveReplica(group); err != nil {
			return err
		}
	}
	var err error
	switch {
	case joinsEpoch:
		if err = host.CreateReplica(group); err == nil && m.isPendingSeed(placed) {
			err = campaignInFirstTerm(host.Replica(group), placed.Epoch)
		}
	case !m.isPendingSeed(placed) || placed.Recovery.AwaitsVault || !answers.canSeed(group, placed):
	case group == placement.MetadataGroup:
		_, err = m.seedGroup(group, placed, answers, nil)
	case stores.isSeedReady(group, placed):
		_, err = m.seedGroup(group, placed, stores.answers, nil)
	}
	return err
}

// campaignInFirstTerm lets the seed win the epoch's first election. The leader sends the snapshots, and the plan has spread only the seeds.
func campaignInFirstTerm(replica *multiraft.Replica, epoch uint64) error {
	if replica == nil || replica.Inspect().Term != epoch {
		return nil
	}
	return replica.Campaign()
}

// deriveEpoch tries to turn the shard's retired replica into the seed's first state, which saves a snapshot.
func (m *Manager) deriveEpoch(ctx context.Context, group uint32, placed *nodepb.GroupPlacement) (bool, error) {
	if m.isPendingSeed(placed) {
		return false, nil
	}
	seed, err := m.dialPeer(placement.NameStore(m.options.Topology, placed.BootstrapStoreIds[0]))
	if err != nil {
		return false, err
	}
	shard := group - store.GetGroup(0)
	return m.options.Store.JoinEpoch(shard, placed.Epoch, func(position *logentry.Position) (*nodepb.ReadEpochStartResponse, error) {
		ctx, cancel := context.WithTimeout(ctx, voterTimeout)
		defer cancel()
		response, err := seed.ReadEpochStart(ctx, &nodepb.ReadEpochStartRequest{Shard: shard, Epoch: placed.Epoch, Position: position})
		if code := status.Code(err); code == codes.Unavailable || code == codes.Canceled {
			return nil, err
		}
		return response, nil
	})
}

// seedGroup installs the first state of the group's epoch. It requires the group's mutex, and inventory.canSeed or, for a shard,
// assessment.isSeedReady. The result is nil for the metadata group.
func (m *Manager) seedGroup(group uint32, placed *nodepb.GroupPlacement, answers inventory, archived *store.ArchivedState) (*logentry.RecoveryRow, error) {
	host := m.options.Store.Host()
	if err := host.CreateReplica(group); err != nil {
		return nil, err
	}
	replica := host.Replica(group)
	if replica == nil || !replica.Retire(placed.Epoch) {
		return nil, apierror.New(reasonPrecondition, "group=%d has already started epoch=%d", group, placed.Epoch)
	}
	if group == placement.MetadataGroup {
		return nil, host.ReplaceState(replica, func() error {
			return placement.WriteMetadataState(m.options.MetadataFile, multiraft.NewEpochState(placed.Epoch, placed.BootstrapStoreIds))
		})
	}
	shard, own := group-store.GetGroup(0), replica.InspectWithLog()
	row, err := m.options.Store.StartEpoch(store.EpochStart{
		Shard: shard, Epoch: placed.Epoch, Voters: placed.BootstrapStoreIds, ExpectsVault: m.options.ExpectsVault,
		StoreName: m.options.Self.Name, StartedBy: placed.Recovery.StartedBy, FenceDelay: m.options.Monitor.GetMaxTopologyAge(), Archived: archived,
		IsTrusted: placed.Recovery.Trusted && !own.LogUnreadable, UnconfirmedVoters: answers.listUnconfirmedVoters(group, own),
		ContradictedTime: placed.Recovery.ContradictedTime,
		MayBeRolledBack:  m.options.ExpectsVault && answers.hasReplica(group, isUncompared),
		KeepTransition:   func(transition *store.EpochTransition) { m.transitions[group] = transition },
		ShortestLogIndex: answers.findShortestLog(group, placed.BootstrapStoreIds),
	})
	if err == nil {
		m.seededEpochs[shard].Store(&nodepb.SeededEpoch{Epoch: row.Epoch, IncludedCopies: answers.listIncludedCopies(shard, row)})
		m.options.Logger.Warn("started an epoch", "shard", shard, "quarantined", row.AcceptedBy == "", "epoch", row.Epoch, "source", row.Source,
			"missing_since", time.Unix(0, row.MissingSince).UTC().Format(time.RFC3339Nano))
	}
	return row, err
}
