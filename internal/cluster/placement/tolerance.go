package placement

import (
	"slices"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/raft/multiraft"
)

// AssessFaultTolerance returns the further failures that every group of a bootstrapped cluster would survive.
func AssessFaultTolerance(status *tessalyv1.ClusterStatus) *tessalyv1.FaultTolerance {
	tolerance := &tessalyv1.FaultTolerance{StoreCount: uint32(len(status.Nodes)), Zone: true, ZoneAndStore: true, PowerLoss: true}
	nodes := map[string]*tessalyv1.NodeStatus{}
	for _, node := range status.Nodes {
		nodes[node.Name] = node
	}
	for group, summary := range append([]*tessalyv1.GroupStatus{status.Metadata}, status.Shards...) {
		// A voter's index stands in for its store ID, which the status lacks once the store has left the topology.
		var voters, working []uint64
		zones := zoneMap{}
		for index, name := range summary.Voters {
			voters, zones[uint64(index)] = append(voters, uint64(index)), nodes[name].GetZone()
			if canVote(nodes[name].GetStore(), uint32(group)) {
				working = append(working, uint64(index))
			}
		}
		spareCount, largestZoneCount := len(working)-len(voters)/2-1, 0
		for _, count := range zones.countByZone(working) {
			largestZoneCount = max(largestZoneCount, count)
		}
		tolerance.StoreCount = min(tolerance.StoreCount, uint32(max(spareCount, 0)))
		tolerance.Zone = tolerance.Zone && spareCount >= largestZoneCount
		tolerance.ZoneAndStore = tolerance.ZoneAndStore && spareCount > largestZoneCount
		tolerance.PowerLoss = tolerance.PowerLoss && zones.survivesPowerLoss(voters, working)
	}
	return tolerance
}

func canVote(store *tessalyv1.StoreStatus, group uint32) bool {
	return !store.GetDiskStalled() &&
		slices.ContainsFunc(store.GetReplicas(), func(replica *tessalyv1.ReplicaStatus) bool { return replica.Group == group && replica.Verified })
}

// survivesPowerLoss reports whether a majority of the voters can verify their disks if only the working ones boot.
func (z zoneMap) survivesPowerLoss(voters, working []uint64) bool {
	replies := multiraft.Replies{
		HasReplied: func(storeID uint64) bool { return slices.Contains(working, storeID) },
		IsVerified: func(uint64) bool { return false },
		ShareZone:  func(firstID, secondID uint64) bool { return z[firstID] == z[secondID] },
	}
	return multiraft.Configuration{Voters: voters}.HasQuorum(func(storeID uint64) bool {
		replies.StoreID = storeID
		return replies.HasReplied(storeID) && replies.CanVerify([][]uint64{voters})
	})
}
