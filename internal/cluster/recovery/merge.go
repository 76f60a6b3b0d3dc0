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
		// An older replica must not confirm that the store has no further writes before a newer one has been heard.
		isBlocked := m.findUnsavedShards()
		replicas, err := m.options.Store.ListUnmergedReplicas()
		for _, replica := range replicas {
			mergeErr := m.mergeReplica(ctx, replica, !isBlocked[replica.Shard])
			isBlocked[replica.Shard], err = isBlocked[replica.Shard] || mergeErr != nil, errors.Join(err, mergeErr)
		}
		m.lastMerge.Store(&mergeResult{savedReplicaCount: savedReplicaCount, err: err})
		if m.logNewError(ctx, &loggedError, err); err != nil {
			wakeup.Sleep(ctx, mergeRetryDelay)
		}
	}
}

// mergeResult describes one pass over the abandoned replicas.
type mergeResult struct {
	// savedReplicaCount is that of the Manager before the pass.
	savedReplicaCount uint64
	err               error
}

// CheckMerged fails while the store has an abandoned replica whose revocations it has not sent. It does no I/O.
func (m *Manager) CheckMerged() error {
	last := cmp.Or(m.lastMerge.Load(), new(mergeResult))
	if last.err == nil && last.savedReplicaCount < m.savedReplicaCount.Load() {
		return errors.New("the store has not sent them yet")
	}
	return last.err
}

// findUnsavedShards returns the shards whose replica on this store belongs to an earlier epoch.
func (m *Manager) findUnsavedShards() map[uint32]bool {
	shards := map[uint32]bool{}
	for shard, placed := range m.options.Topology.Get().GetShards() {
		shards[uint32(shard)] = m.retireReplica(store.GetGroup(uint32(shard)), placed)
	}
	return shards
}

// findRelay returns another reachable store that knows epoch, or "". A replaced machine resolves its replacement's name to itself.
func (m *Manager) findRelay(epoch uint64) string {
	peers := m.options.Monitor.Peers()
	for _, name := range slices.Sorted(maps.Keys(peers)) {
		report := peers[name].Report
		if _, isMember := m.options.Topology.NodeByStoreID(report.GetNode().GetStoreId()); isMember && name != m.options.Self.Name && report.TopologyVersion >= epoch {
			return name
		}
	}
	return ""
}

func (m *Manager) mergeReplica(ctx context.Context, replica store.UnmergedReplica, mayComplete bool) error {
	name := m.findLeader(replica.Shard, replica.Epoch)
	needsRelay := name == ""
	if name = cmp.Or(name, m.findRelay(replica.Epoch)); name == "" {
		return fmt.Errorf("send revocations: directory=%s: no store with epoch=%d is reachable", replica.Directory, replica.Epoch)
	}
	leader, err := m.dialPeer(name)
	if err == nil {
		err = m.options.Store.MergeAbandonedReplica(replica, func(request *nodepb.MergeRevocationsRequest) (*logentry.RecoveryRow, error) {
			if request.Complete && !mayComplete {
				return nil, errors.New("a newer replica of the shard must be sent first")
			}
			ctx, cancel := context.WithTimeout(ctx, mergeCallTimeout)
			defer cancel()
			request.NeedsRelay = needsRelay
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

// listProbedStores returns the member stores whose last probe has succeeded.
func (m *Manager) listProbedStores() []*nodepb.Node {
	peers := m.options.Monitor.Peers()
	return slices.DeleteFunc(slices.Clone(m.options.Topology.Get().GetNodes()), func(node *nodepb.Node) bool {
		return node.StoreId == 0 || peers[node.Name].Report.GetNode().GetStoreId() != node.StoreId
	})
}

// checkMerged fails unless every reachable store has answered, and has sent the revocations that it has of the shards' earlier epochs.
func (s inventory) checkMerged(epochs map[uint32]uint64, reachable []*nodepb.Node) error {
	for _, node := range reachable {
		if s.findStore(node.StoreId) == nil {
			return apierror.New(reasonUnavailable, "store %q runs, but has not listed its abandoned replicas within %s", node.Name, peerTimeout)
		}
	}
	for _, answer := range s {
		for _, shard := range slices.Sorted(maps.Keys(epochs)) {
			switch name, reason := answer.Node.GetName(), answer.UnmergedShards[shard]; {
			case answer.Node.GetStoreId() == 0 || answer.TopologyVersion == 0 && len(answer.Replicas) == 0:
			case answer.TopologyVersion < epochs[shard]:
				return apierror.New(reasonUnavailable, "store %q has topology_version=%d, expected at least %d", name, answer.TopologyVersion, epochs[shard])
			case reason != "":
				return apierror.New(reasonUnavailable, "store %q has not sent the revocations of an abandoned replica of shard=%d (%s); if this lasts, see its log", name, shard, reason)
			}
		}
	}
	return nil
}
