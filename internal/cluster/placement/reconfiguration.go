package placement

import (
	"slices"
	"time"

	"github.com/tessaly/registry/internal/raft/multiraft"
)

const (
	// demotableVoterCount voters need four for a majority. Without an unreachable one they need three, and any two zones
	// still have those. Four voters would need three as well, which two zones may lack.
	demotableVoterCount = 6
	// demotionTimeout exceeds the restart of a process.
	demotionTimeout = 4 * time.Second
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
	ready := slices.DeleteFunc(moveToFront(placed, isActive), func(storeID uint64) bool {
		return !status.Configuration.HasVoter(storeID) && !followers[storeID].CaughtUp
	})
	voters := zones.selectVoters(moveToFront(status.Configuration.Voters, isActive), MaxVotersPerZone)
	if moved := zones.selectVoters(ready, MaxVotersPerZone); zones.hasAllZones(moved) && len(moved) >= min(len(voters), len(placed)) {
		voters = moved
	} else if filled := zones.selectVoters(slices.Concat(voters, ready), GetVotersPerZone(view.topology)); len(filled) > len(voters) {
		voters = filled
	}
	for _, storeID := range voters {
		// SinceResponse restarts with each leader, and unreachableFor misses a store that runs without taking part.
		silence := max(followers[storeID].SinceResponse, view.stores[storeID].unreachableFor)
		if len(voters) == demotableVoterCount && zones.hasAllZones(voters) && !isActive(storeID) && silence >= demotionTimeout {
			return subtractIDs(voters, []uint64{storeID})
		}
	}
	return voters
}
