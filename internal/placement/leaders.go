package placement

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tessaly/registry/internal/multiraft"
)

// recoveryDuration is how long a store must apply without lag before it accepts leaders again. It exceeds
// the interval of an idle shard's entries, between which a delayed store looks current.
const recoveryDuration = 5 * time.Second

// transfer hands the leadership of a group to another store.
type transfer struct {
	group    uint32
	targetID uint64
}

// planTransfers returns the leaderships that a store should give up now. If shedAll is set these are all
// that another store accepts. Otherwise it is at most one, to a store that leads at least two fewer shards,
// so that each transfer makes the counts more even and an even cluster has none.
func planTransfers(view *clusterView, led []multiraft.Status, shedAll bool) []transfer {
	counts := map[uint64]int{}
	for storeID, store := range view.stores {
		counts[storeID] = store.leaderCount
	}
	if !shedAll {
		led = slices.DeleteFunc(slices.Clone(led), func(status multiraft.Status) bool { return status.Group == MetadataGroup })
	}
	var transfers []transfer
	for _, status := range led {
		targetID := selectSuccessor(view, status, counts)
		switch {
		case targetID == 0:
		case shedAll:
			counts[targetID]++
			transfers = append(transfers, transfer{status.Group, targetID})
		case len(led)-counts[targetID] >= 2 && (transfers == nil || counts[targetID] < counts[transfers[0].targetID]):
			transfers = []transfer{{status.Group, targetID}}
		}
	}
	return transfers
}

// selectSuccessor returns the follower that can take over and leads the fewest shards, or zero.
func selectSuccessor(view *clusterView, status multiraft.Status, counts map[uint64]int) uint64 {
	var bestID uint64
	for _, follower := range status.Followers {
		store := view.stores[follower.StoreID]
		isPlaced := slices.Contains(view.groups[status.Group].StoreIds, follower.StoreID)
		if isPlaced && store.stable && store.acceptsLeaders && canTakeOver(follower) && (bestID == 0 || counts[follower.StoreID] < counts[bestID]) {
			bestID = follower.StoreID
		}
	}
	return bestID
}

func canTakeOver(follower multiraft.FollowerStatus) bool {
	return !follower.IsLearner && follower.CaughtUp && follower.CanLead
}

// leaderBalancer holds the state of the balancing task.
type leaderBalancer struct {
	manager *Manager
	// commitIndexes holds each group's commit index at the previous step.
	commitIndexes map[uint32]uint64
	// laggingUntil is on the monotonic clock.
	laggingUntil time.Duration
}

func (b *leaderBalancer) balanceLeaders(_ context.Context, view *clusterView) error {
	options := &b.manager.options
	isLeaderLagging := b.measureLag()
	if b.manager.balancingSuspended.Load() {
		return nil
	}
	shedAll := isLeaderLagging || view.stores[options.Self.StoreId].node.GetDraining()
	var errs []error
	for _, planned := range planTransfers(view, b.manager.listLedReplicas(), shedAll) {
		replica := options.Host.Replica(planned.group)
		if replica == nil {
			continue
		}
		options.Logger.Info("transferring a leader", "group", planned.group, "to", NameStore(options.Topology, planned.targetID), "lagging", isLeaderLagging)
		if err := replica.TransferLeadership(planned.targetID); err != nil {
			errs = append(errs, fmt.Errorf("group=%d: %w", planned.group, err))
		}
	}
	return errors.Join(errs...)
}

// measureLag updates Manager.lagging, and reports whether the lag affects a shard that this store leads.
// Raft's match index does not show a slow apply, but a leader with one delays every write of its shard.
func (b *leaderBalancer) measureLag() (isLeaderLagging bool) {
	now := b.manager.options.Clock.Monotonic()
	commitIndexes, shards := map[uint32]uint64{}, b.manager.options.DescribeShards()
	for _, status := range b.manager.listReplicas() {
		if status.Group == MetadataGroup || !status.Configuration.HasVoter(b.manager.options.Self.StoreId) {
			continue
		}
		commitIndexes[status.Group] = status.CommitIndex
		if shards[status.Group].AppliedIndex < b.commitIndexes[status.Group] {
			b.laggingUntil = now + recoveryDuration
			isLeaderLagging = isLeaderLagging || status.IsLeader
		}
	}
	b.commitIndexes = commitIndexes
	b.manager.lagging.Store(now < b.laggingUntil)
	return isLeaderLagging
}

func (m *Manager) acceptsLeaders() bool {
	member, found := m.options.Topology.NodeByStoreID(m.options.Self.StoreId)
	return found && !member.Draining && m.options.CanLead() && !m.lagging.Load()
}

// WaitForHandover returns once no follower can take over a group from this store, or ctx ends. The caller
// has made CanLead false, upon which the Raft host hands its leaderships over.
func (m *Manager) WaitForHandover(ctx context.Context) {
	hasSuccessor := func(status multiraft.Status) bool { return slices.ContainsFunc(status.Followers, canTakeOver) }
	for slices.ContainsFunc(m.listLedReplicas(), hasSuccessor) {
		if !sleep(ctx, pollInterval) {
			return
		}
	}
}
