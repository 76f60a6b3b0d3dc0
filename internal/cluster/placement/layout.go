// Package placement decides which stores hold and lead each Raft group.
//
// The metadata group commits the topology, which states where each group's replicas should be. Its
// leader runs the controller that edits this placement. The leader of each group moves its own Raft
// configuration toward the placement, and each store gives up leaderships to less loaded stores. None of
// this is on the path of a check or a write.
package placement

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/topology"
)

const (
	// MetadataGroup is the Raft group that commits the topology. Shard s is group s+1.
	MetadataGroup uint32 = 0
	// DefaultShardCount divides evenly among 3, 6 or 12 stores.
	DefaultShardCount = 12
	// ReplicaCount is the number of voters of each group. Each is in a different zone.
	ReplicaCount = 3
)

// ListGroups returns the placement of every group, indexed by group.
func ListGroups(current *nodepb.Topology) []*nodepb.GroupPlacement {
	if current == nil {
		return nil
	}
	return append([]*nodepb.GroupPlacement{current.Metadata}, current.Shards...)
}

// ValidateLayout checks that the nodes can form a cluster with shardCount shards.
func ValidateLayout(nodes []*nodepb.Node, shardCount uint32) error {
	if shardCount < 1 || shardCount > token.MaxShardCount {
		return fmt.Errorf("shard_count=%d, expected 1 to %d", shardCount, token.MaxShardCount)
	}
	owners := map[uint64]string{}
	zones := map[string]bool{}
	for _, node := range nodes {
		if node.StoreId == 0 {
			continue
		}
		if owner, found := owners[node.StoreId]; found {
			return fmt.Errorf("nodes %q and %q both have store_id=%016x: one data directory is a copy of the other", owner, node.Name, node.StoreId)
		}
		owners[node.StoreId] = node.Name
		if !node.Draining {
			zones[node.Zone] = true
		}
	}
	if len(zones) < ReplicaCount {
		return fmt.Errorf("stores that can hold replicas are in zones=%q, expected at least %d zones so that no zone has a majority",
			slices.Sorted(maps.Keys(zones)), ReplicaCount)
	}
	if !slices.ContainsFunc(nodes, (*nodepb.Node).GetGateway) {
		return fmt.Errorf("none of the %d nodes is a gateway", len(nodes))
	}
	return nil
}

// PlanCluster returns the first topology of a cluster, with replicas and first leaders spread evenly.
func PlanCluster(clusterID string, nodes []*nodepb.Node, shardCount uint32) (*nodepb.Topology, error) {
	if err := ValidateLayout(nodes, shardCount); err != nil {
		return nil, err
	}
	planned := proto.CloneOf(&nodepb.Topology{Version: 1, ClusterId: clusterID, ShardCount: shardCount, Nodes: nodes})
	slices.SortFunc(planned.Nodes, compareNames)
	replicaCounts, leaderCounts := map[uint64]int{}, map[uint64]int{}
	for range shardCount {
		planned.Shards = append(planned.Shards, placeGroup(planned, replicaCounts, leaderCounts))
	}
	planned.Metadata = placeGroup(planned, replicaCounts, leaderCounts)
	return planned, nil
}

// placeGroup picks the least loaded stores of distinct zones, and adds them to the counts.
func placeGroup(planned *nodepb.Topology, replicaCounts, leaderCounts map[uint64]int) *nodepb.GroupPlacement {
	var storeIDs []uint64
	for range ReplicaCount {
		store := selectStore(planned, storeIDs, replicaCounts, func(*nodepb.Node) bool { return true })
		storeIDs = append(storeIDs, store.StoreId)
		replicaCounts[store.StoreId]++
	}
	slices.SortStableFunc(storeIDs, func(a, b uint64) int { return cmp.Compare(leaderCounts[a], leaderCounts[b]) })
	leaderCounts[storeIDs[0]]++
	return &nodepb.GroupPlacement{StoreIds: storeIDs, BootstrapStoreIds: slices.Clone(storeIDs)}
}

// selectStore returns the eligible store with the fewest replicas that is not draining and shares no
// zone with the stores in otherIDs, or nil.
func selectStore(current *nodepb.Topology, otherIDs []uint64, replicaCounts map[uint64]int, isEligible func(*nodepb.Node) bool) *nodepb.Node {
	usedZones := map[string]bool{}
	for _, node := range current.Nodes {
		if slices.Contains(otherIDs, node.StoreId) {
			usedZones[node.Zone] = true
		}
	}
	var best *nodepb.Node
	for _, node := range current.Nodes {
		if node.StoreId == 0 || node.Draining || usedZones[node.Zone] || !isEligible(node) {
			continue
		}
		if best == nil || replicaCounts[node.StoreId] < replicaCounts[best.StoreId] {
			best = node
		}
	}
	return best
}

// ValidateVoters rejects a voter set in which one zone has a majority. A store ID that has left the
// topology cannot vote, and counts for no zone.
func ValidateVoters(cache *topology.Cache, voters []uint64) error {
	counts := map[string]int{}
	for _, storeID := range voters {
		node, found := cache.NodeByStoreID(storeID)
		if !found {
			continue
		}
		if counts[node.Zone]++; counts[node.Zone] > len(voters)/2 {
			return fmt.Errorf("zone=%q would have a majority of the %d voters", node.Zone, len(voters))
		}
	}
	return nil
}

// NameStore returns the name of a store's node, its ID in hexadecimal if it has left the topology, or ""
// for the ID zero.
func NameStore(cache *topology.Cache, storeID uint64) string {
	if node, found := cache.NodeByStoreID(storeID); found || storeID == 0 {
		return node.GetName()
	}
	return fmt.Sprintf("%016x", storeID)
}

// NameStores returns the sorted results of NameStore.
func NameStores(cache *topology.Cache, storeIDs []uint64) []string {
	var names []string
	for _, storeID := range storeIDs {
		names = append(names, NameStore(cache, storeID))
	}
	slices.Sort(names)
	return names
}

func compareNames(a, b *nodepb.Node) int { return cmp.Compare(a.Name, b.Name) }

func findNode(current *nodepb.Topology, name string) *nodepb.Node {
	for _, node := range current.GetNodes() {
		if node.Name == name {
			return node
		}
	}
	return nil
}
