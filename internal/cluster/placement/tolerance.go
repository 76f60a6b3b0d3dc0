package placement

import (
	"maps"
	"slices"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/raft/multiraft"
)

// AssessFaultTolerance returns the further failures that every group of a bootstrapped cluster would survive.
func AssessFaultTolerance(status *tessalyv1.ClusterStatus) *tessalyv1.FaultTolerance {
	tolerance := &tessalyv1.FaultTolerance{StoreCount: uint32(len(status.Nodes)), Zone: true, ZoneAndStore: true, PowerLoss: true}
	nodes, newest := map[string]*tessalyv1.NodeStatus{}, FindNewestReplicas(status.Nodes)
	for _, node := range status.Nodes {
		nodes[node.Name] = node
		tolerance.PowerLoss = tolerance.PowerLoss && !node.GetStore().GetLacksVaultMajority()
	}
	for group, summary := range append([]*tessalyv1.GroupStatus{status.Metadata}, status.Shards...) {
		voters := describeVoters(summary.Voters, nodes, uint32(group), newest[uint32(group)])
		connectedSets, spareCount := voters.listConnectedSets(voters.working), 0
		for _, connected := range connectedSets {
			spareCount = max(spareCount, len(connected)-voters.getMajority())
		}
		zoneSpareCount := voters.countSpareAfterZone(connectedSets)
		tolerance.StoreCount = min(tolerance.StoreCount, uint32(spareCount))
		tolerance.Zone = tolerance.Zone && zoneSpareCount >= 0
		tolerance.ZoneAndStore = tolerance.ZoneAndStore && zoneSpareCount > 0
		tolerance.PowerLoss = tolerance.PowerLoss && slices.ContainsFunc(connectedSets, voters.survivesPowerLoss)
	}
	return tolerance
}

// FindNewestReplicas returns each group's replica in the highest term, preferably the leader.
func FindNewestReplicas(nodes []*tessalyv1.NodeStatus) map[uint32]*tessalyv1.ReplicaStatus {
	newest := map[uint32]*tessalyv1.ReplicaStatus{}
	for _, reported := range nodes {
		for _, replica := range reported.GetStore().GetReplicas() {
			if best := newest[replica.Group]; best == nil || replica.Term > best.Term || replica.Term == best.Term && replica.Leading {
				newest[replica.Group] = replica
			}
		}
	}
	return newest
}

// IsCatchingUp reports whether the named store's replica could not take a failed voter's part at once. A follower cannot tell that
// itself, because a leader tells it of no commit beyond its own log. newest is from FindNewestReplicas.
func IsCatchingUp(name string, replica, newest *tessalyv1.ReplicaStatus) bool {
	return replica.LastIndex+1 < newest.FirstIndex || replica.LastIndex+multiraft.MaxCaughtUpLag < newest.CommitIndex ||
		slices.Contains(newest.LaggingStores, name)
}

// groupVoters is the state of one group's voters. A voter's index stands in for its store ID, which the status lacks once the store
// has left the topology.
type groupVoters struct {
	// nodes has nil for a voter that is no member.
	nodes []*tessalyv1.NodeStatus
	zones zoneMap
	// The replying voters would answer a verification, and the working ones are those of them that count toward commits and checks.
	replying, working []uint64
}

func describeVoters(names []string, nodes map[string]*tessalyv1.NodeStatus, group uint32, newest *tessalyv1.ReplicaStatus) *groupVoters {
	voters := &groupVoters{zones: zoneMap{}}
	for index, name := range names {
		store := nodes[name].GetStore()
		voters.nodes, voters.zones[uint64(index)] = append(voters.nodes, nodes[name]), nodes[name].GetZone()
		position := slices.IndexFunc(store.GetReplicas(), func(replica *tessalyv1.ReplicaStatus) bool { return replica.Group == group })
		if position < 0 || store.DiskStalled || !store.Replicas[position].Verified {
			continue
		}
		voters.replying = append(voters.replying, uint64(index))
		if replica := store.Replicas[position]; !replica.InColdStartWait && !IsCatchingUp(name, replica, newest) {
			voters.working = append(voters.working, uint64(index))
		}
	}
	return voters
}

func (g *groupVoters) getMajority() int { return len(g.nodes)/2 + 1 }

// areConnected requires two replying voters.
func (g *groupVoters) areConnected(firstID, secondID uint64) bool {
	first, second := g.nodes[firstID], g.nodes[secondID]
	return !slices.Contains(first.Store.UnresponsiveStores, second.Name) && !slices.Contains(second.Store.UnresponsiveStores, first.Name)
}

// listConnectedSets returns the largest subsets of storeIDs that are a majority, and in which all voters reach each other. Only such
// a set is sure to elect a leader, because any of its voters may have the newest log.
func (g *groupVoters) listConnectedSets(storeIDs []uint64) [][]uint64 {
	if len(storeIDs) < g.getMajority() {
		return nil
	}
	for index, firstID := range storeIDs {
		for _, secondID := range storeIDs[index+1:] {
			if !g.areConnected(firstID, secondID) {
				return slices.Concat(g.listConnectedSets(subtractIDs(storeIDs, []uint64{firstID})), g.listConnectedSets(subtractIDs(storeIDs, []uint64{secondID})))
			}
		}
	}
	return [][]uint64{storeIDs}
}

// countSpareAfterZone returns the number of voters beyond a majority that remain after the worst failure of a zone. It is negative
// if no majority remains.
func (g *groupVoters) countSpareAfterZone(connectedSets [][]uint64) int {
	if len(connectedSets) == 0 {
		return -1
	}
	lowestCount := len(g.nodes)
	for zone := range maps.Values(g.zones) {
		remainingCount := 0
		for _, connected := range connectedSets {
			remainingCount = max(remainingCount, len(connected)-g.zones.countByZone(connected)[zone])
		}
		lowestCount = min(lowestCount, remainingCount)
	}
	return lowestCount - g.getMajority()
}

// survivesPowerLoss reports whether a majority among the connected voters can verify its disks if only the replying ones boot.
func (g *groupVoters) survivesPowerLoss(connected []uint64) bool {
	voterIDs := slices.Sorted(maps.Keys(g.zones))
	return multiraft.Configuration{Voters: voterIDs}.HasQuorum(func(storeID uint64) bool {
		return slices.Contains(connected, storeID) && multiraft.Replies{
			StoreID: storeID,
			HasReplied: func(otherID uint64) bool {
				return slices.Contains(g.replying, otherID) && g.areConnected(storeID, otherID)
			},
			IsVerified: func(uint64) bool { return false },
			ShareZone:  func(firstID, secondID uint64) bool { return g.zones[firstID] == g.zones[secondID] },
		}.CanVerify([][]uint64{voterIDs})
	})
}
