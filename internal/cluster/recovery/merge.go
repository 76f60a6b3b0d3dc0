package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/store"
)

const (
	// mergeCallTimeout bounds one batch of revocations, which may wait for the leases of the earlier epoch.
	mergeCallTimeout = 30 * time.Second
	// mergeRetryDelay follows a failed merge.
	mergeRetryDelay = time.Second
)

// mergeAbandonedReplicas sends the revocations of the store's abandoned replicas to their shards until ctx ends.
func (m *Manager) mergeAbandonedReplicas(ctx context.Context) {
	for loggedError := ""; waitForNextStep(ctx); {
		if !slices.ContainsFunc(m.options.Topology.Get().GetShards(), func(placed *nodepb.GroupPlacement) bool { return placed.Epoch != 0 }) {
			continue
		}
		savedReplicaCount := m.savedReplicaCount.Load()
		replicas, err := m.options.Store.ListUnmergedReplicas()
		for _, replica := range replicas {
			err = errors.Join(err, m.mergeReplica(ctx, replica))
		}
		if err == nil && len(replicas) > 0 {
			replicas, err = m.options.Store.ListUnmergedReplicas()
		}
		m.lastMerge.Store(&mergeResult{savedReplicaCount: savedReplicaCount, isComplete: len(replicas) == 0, err: err})
		if m.logNewError(ctx, &loggedError, err); err != nil {
			wakeup.Sleep(ctx, mergeRetryDelay)
		}
	}
}

// mergeResult describes one pass over the abandoned replicas.
type mergeResult struct {
	// savedReplicaCount is that of the Manager before the pass.
	savedReplicaCount uint64
	isComplete        bool
	err               error
}

// CheckMerged fails while the store has an abandoned replica whose revocations it has not sent. It does no I/O.
func (m *Manager) CheckMerged() error {
	last := cmp.Or(m.lastMerge.Load(), &mergeResult{isComplete: true})
	if last.err == nil && (!last.isComplete || last.savedReplicaCount < m.savedReplicaCount.Load()) {
		return errors.New("the store has not sent them yet")
	}
	return last.err
}

// mergeReplica does nothing while the shard has no leader.
func (m *Manager) mergeReplica(ctx context.Context, replica store.UnmergedReplica) error {
	name := m.findLeader(replica.Shard, replica.Epoch)
	if name == "" {
		return nil
	}
	leader, err := m.dialPeer(name)
	if err == nil {
		err = m.options.Store.MergeAbandonedReplica(replica, func(request *nodepb.MergeRevocationsRequest) (*logentry.RecoveryRow, error) {
			ctx, cancel := context.WithTimeout(ctx, mergeCallTimeout)
			defer cancel()
			return leader.MergeRevocations(ctx, request)
		})
	}
	if err != nil {
		return fmt.Errorf("send revocations: directory=%s leader=%s: %w", replica.Directory, name, err)
	}
	m.options.Logger.Info("the shard has the revocations of an abandoned replica", "shard", replica.Shard, "epoch", replica.Epoch, "directory", replica.Directory)
	return nil
}

// describeUnmergedShards returns nodepb.InspectGroupsResponse.UnmergedShards.
func (m *Manager) describeUnmergedShards(current *nodepb.Topology) map[uint32]string {
	reasons := map[uint32]string{}
	// A replica is saved before it is removed, so this order misses none.
	for shard := range current.GetShardCount() {
		if replica := m.options.Store.Host().Replica(store.GetGroup(shard)); replica != nil && replica.IsRetired() {
			reasons[shard] = "it has not saved the replica yet"
		}
	}
	replicas, err := m.options.Store.ListUnmergedReplicas()
	for _, replica := range replicas {
		reasons[replica.Shard] = "directory=" + replica.Directory
	}
	if err != nil {
		for shard := range current.GetShardCount() {
			reasons[shard] = err.Error()
		}
	}
	return reasons
}

// checkMerged fails unless every store that answered has sent the revocations that it has of the shards' earlier epochs.
func (s inventory) checkMerged(epochs map[uint32]uint64) error {
	for _, answer := range s {
		for _, shard := range slices.Sorted(maps.Keys(epochs)) {
			switch name, reason := answer.Node.GetName(), answer.UnmergedShards[shard]; {
			case answer.Node.GetStoreId() == 0 || answer.TopologyVersion == 0 && len(answer.Replicas) == 0:
			case !answer.MergesRevocations:
				return apierror.New(reasonPrecondition, "store %q has an earlier release, which cannot send the revocations of its abandoned replicas; upgrade or stop it", name)
			case answer.TopologyVersion < epochs[shard]:
				return apierror.New(reasonUnavailable, "store %q has topology_version=%d, expected at least %d", name, answer.TopologyVersion, epochs[shard])
			case reason != "":
				return apierror.New(reasonUnavailable, "store %q has not sent the revocations of an abandoned replica of shard=%d (%s); if this lasts, see its log", name, shard, reason)
			}
		}
	}
	return nil
}
