package placement

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tessaly/registry/internal/raft/multiraft"
)

// maxLearnerGroups bounds the groups of one leader that add a learner at one time, which limits the
// snapshots that a store with an empty disk receives at once.
const maxLearnerGroups = 2

// excludeIneligibleLeaders clears CanLead of the followers that would hand a leadership back. A leader without a successor
// removes itself, which costs one election.
func excludeIneligibleLeaders(view *clusterView, followers []multiraft.FollowerStatus) {
	for index, follower := range followers {
		followers[index].CanLead = follower.CanLead && !follower.IsLagging && view.stores[follower.StoreID].acceptsLeaders
	}
}

// countLearnerGroups leaves out a learner whose snapshot may never be stored.
func countLearnerGroups(led []multiraft.Status, view *clusterView) (groupCount int) {
	isCopying := func(follower multiraft.FollowerStatus) bool {
		store := view.stores[follower.StoreID]
		return follower.IsLearner && follower.Active && !follower.IsSlow() && !store.lowOnSpace && !store.diskStalled
	}
	for _, status := range led {
		if slices.ContainsFunc(status.Followers, isCopying) {
			groupCount++
		}
	}
	return groupCount
}

func (m *Manager) reconfigureGroups(ctx context.Context, view *clusterView) error {
	return applyReconfigurations(m.listLedReplicas(), view, func(group uint32, step *reconfiguration) error { return m.reconfigureGroup(ctx, group, step) })
}

// applyReconfigurations changes all groups at once, so that the demotion of a failed voter takes two commits for any number of shards.
func applyReconfigurations(led []multiraft.Status, view *clusterView, applyStep func(group uint32, step *reconfiguration) error) error {
	learnerGroupCount := countLearnerGroups(led, view)
	var changes errgroup.Group
	for _, status := range led {
		excludeIneligibleLeaders(view, status.Followers)
		step := planReconfiguration(status, view)
		if step == nil {
			continue
		}
		if len(subtractIDs(step.learners, status.Configuration.Voters)) > 0 && len(status.Configuration.Learners) == 0 {
			if learnerGroupCount >= maxLearnerGroups {
				continue
			}
			learnerGroupCount++
		}
		changes.Go(func() error {
			if err := applyStep(status.Group, step); err != nil {
				return fmt.Errorf("group=%d: %w", status.Group, err)
			}
			return nil
		})
	}
	return changes.Wait()
}

func (m *Manager) reconfigureGroup(ctx context.Context, group uint32, step *reconfiguration) error {
	replica := m.options.Host.Replica(group)
	if replica == nil {
		return multiraft.ErrStopped
	}
	if step.transferTo != 0 {
		return replica.TransferLeadership(step.transferTo)
	}
	m.options.Logger.Info("changing a group's members", "group", group,
		"voters", NameStores(m.options.Topology, step.voters), "learners", NameStores(m.options.Topology, step.learners))
	ctx, cancel := context.WithTimeout(ctx, proposalTimeout)
	defer cancel()
	return replica.ChangeConfiguration(ctx, step.voters, step.learners)
}

// hasMoved reports whether a replica's data is no longer needed by its group. The leader must have applied
// at least the replica's whole log: that proves that its configuration is later than any that made this
// store a member, which the report of a deposed leader would not. A replica of an earlier epoch is left to package
// recovery, which saves it first.
func hasMoved(view *clusterView, storeID uint64, status multiraft.Status) bool {
	if status.AppliedIndex > 0 && int(status.Group) < len(view.groups) && status.AppliedIndex < view.groups[status.Group].GetEpoch() {
		return false
	}
	led := view.leaders[status.Group]
	_, isMember := view.stores[storeID]
	return isMember && view.hasOnlyPlacedMembers(status.Group) && !slices.Contains(view.groups[status.Group].StoreIds, storeID) &&
		led.AppliedIndex >= status.LastIndex && view.isPlacementDurable(status.Group)
}

// awaitsRemovedStore reports whether an unverified replica of the current epoch waits for a store that has left the topology. If it
// has moved, no leader contacts it, and it cannot serve its log to the vault until the group's placement has verified it.
func awaitsRemovedStore(view *clusterView, status multiraft.Status) bool {
	return int(status.Group) < len(view.groups) && status.AppliedIndex >= view.groups[status.Group].GetEpoch() &&
		slices.ContainsFunc(status.AwaitedStores, func(storeID uint64) bool { return view.stores[storeID].node == nil })
}

func (m *Manager) removeMovedReplicas(ctx context.Context, view *clusterView) (keptErr error) {
	for _, replica := range m.options.Host.Replicas() {
		group, status := replica.Group(), replica.Status()
		if awaitsRemovedStore(view, status) && !slices.Contains(view.groups[group].StoreIds, m.options.Self.StoreId) {
			replica.AddVerificationContacts(view.groups[group].StoreIds)
		}
		if !hasMoved(view, m.options.Self.StoreId, status) || status.HasHistory() && m.options.DescribeShards()[group].HasUnarchivedLog {
			continue
		}
		if group != MetadataGroup && status.HasHistory() {
			if err := m.options.CheckReplicaRedundant(ctx, group, view.groups[group].StoreIds); err != nil {
				keptErr = fmt.Errorf("group=%d: keeping a replica that has moved: %w", group, err)
				continue
			}
		}
		m.options.Logger.Info("removing a replica that has moved", "group", group)
		if err := m.options.Host.RemoveReplica(group); err != nil {
			return fmt.Errorf("group=%d: %w", group, err)
		}
		view = m.buildView() // A removal can take seconds.
	}
	return keptErr
}

// ListLaggingGroups returns the groups in which this store votes, and whose leader has not reported it as caught up.
// A follower cannot tell that itself, because a leader tells it of no commit beyond its own log.
func (m *Manager) ListLaggingGroups() (groups []int) {
	view, storeID := m.buildView(), m.options.Self.StoreId
	for _, status := range m.listReplicas() {
		led := view.leaders[status.Group]
		isPlaced := int(status.Group) < len(view.groups) && slices.Contains(view.groups[status.Group].StoreIds, storeID)
		isLagging := led == nil && status.LeaderID != 0 || slices.Contains(led.GetLaggingIds(), storeID)
		if isLagging && isPlaced && status.Verified && status.Configuration.HasVoter(storeID) && !status.IsLeader {
			groups = append(groups, int(status.Group))
		}
	}
	return groups
}
