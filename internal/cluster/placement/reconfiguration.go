package placement

import (
	"slices"

	"github.com/tessaly/registry/internal/raft/multiraft"
)

const (
	// demotableVoterCount voters need four for a majority. Without a failed one they need three, and any two zones
	// still have those. Four voters would need three as well, which two zones may lack.
	demotableVoterCount = 6
	demotionTimeout     = multiraft.FailureTimeout
)

// reconfiguration is the next step of one group toward its placement.
type reconfiguration struct {
	voters, learners []uint64
	// transferTo, if set, takes over first, because the step would remove the leader.
	transferTo uint64
}

// planReconfiguration returns the next step for a group's leader, or nil if it must wait or is done. Every placed store that
// does not vote is a learner. A change of the voters adds no member, so that it never waits for maxLearnerGroups.
func planReconfiguration(status multiraft.Status, view *clusterView) *reconfiguration {
	configuration := status.Configuration
	if configuration.IsJoint() {
		return nil
	}
	voters := planVoters(status, view)
	step := &reconfiguration{voters: voters, learners: subtractIDs(view.groups[status.Group].StoreIds, voters)}
	switch {
	case len(voters) == 0:
		return nil
	case !haveSameIDs(voters, configuration.Voters):
		step.learners = slices.DeleteFunc(step.learners, func(storeID uint64) bool { return !configuration.HasMember(storeID) })
	case haveSameIDs(step.learners, configuration.Learners):
		return nil
	}
	for _, follower := range status.Followers {
		if !slices.Contains(voters, status.LeaderID) && slices.Contains(voters, follower.StoreID) && canTakeOver(follower) {
			step.transferTo = follower.StoreID
		}
	}
	return step
}

// planVoters returns the voters that the group should have next. They change to the placed stores that have caught up, in one
// joint change, as soon as that loses no voter which the placement would keep. Until then, such stores only fill vacancies.
//
// A store ID that has left the topology is dropped at once: it never votes again, but a rebooted voter might wait for its report.
func planVoters(status multiraft.Status, view *clusterView) []uint64 {
	zones, placed, followers := view.zones, view.groups[status.Group].StoreIds, map[uint64]multiraft.FollowerStatus{}
	for _, follower := range status.Followers {
		followers[follower.StoreID] = follower
	}
	isActive := func(storeID uint64) bool { return storeID == status.LeaderID || followers[storeID].Active }
	sortByProgress := func(storeIDs []uint64) []uint64 {
		return moveToFront(moveToFront(storeIDs, isActive), func(storeID uint64) bool { return isActive(storeID) && !followers[storeID].HasFailed() })
	}
	caughtUp := slices.DeleteFunc(sortByProgress(placed), func(storeID uint64) bool {
		follower := followers[storeID]
		return !status.Configuration.HasVoter(storeID) && (!follower.CaughtUp || follower.IsSlow() && view.stores[storeID].diskStalled)
	})
	ready := slices.DeleteFunc(slices.Clone(caughtUp), func(storeID uint64) bool {
		return !status.Configuration.HasVoter(storeID) && followers[storeID].IsSlow()
	})
	voters, votersPerZone := zones.selectVoters(sortByProgress(status.Configuration.Voters), MaxVotersPerZone), GetVotersPerZone(view.topology)
	if moved := zones.selectVoters(ready, MaxVotersPerZone); zones.hasAllZones(moved) && len(moved) >= min(len(voters), len(placed)) {
		voters = moved
	} else if filled := zones.selectVoters(slices.Concat(voters, ready), votersPerZone); len(filled) > len(voters) {
		voters = filled
	}
	// A store with slow links is better than a vacancy, as long as the majority does not grow.
	if filled := zones.selectVoters(slices.Concat(voters, caughtUp), votersPerZone); len(filled) > len(voters) && len(filled)/2 == len(voters)/2 {
		voters = filled
	}
	if len(voters) == demotableVoterCount && zones.hasAllZones(voters) {
		return subtractIDs(voters, selectFailedVoter(voters, status.LeaderID, followers, view))
	}
	return voters
}

// selectFailedVoter returns at most one store. It prefers a silent one, because a slow one may still vote and verify a disk.
func selectFailedVoter(voters []uint64, leaderID uint64, followers map[uint64]multiraft.FollowerStatus, view *clusterView) (failedIDs []uint64) {
	for _, storeID := range subtractIDs(voters, []uint64{leaderID}) {
		follower := followers[storeID]
		// SinceResponse restarts with each leader, and unreachableFor misses a store that runs without taking part.
		if !follower.Active && max(follower.SinceResponse, view.stores[storeID].unreachableFor) >= demotionTimeout {
			return []uint64{storeID}
		}
		if follower.HasFailed() && (failedIDs == nil || view.stores[storeID].diskStalled) {
			failedIDs = []uint64{storeID}
		}
	}
	return failedIDs
}
