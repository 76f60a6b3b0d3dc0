// Package placement decides which stores hold and lead each Raft group.
//
// The metadata group commits the topology, which states where each group's replicas should be. Its
// leader runs the controller that edits this placement. The leader of each group moves its own Raft
// configuration toward the placement, and each store gives up leaderships to less loaded stores. None of
// this is on the path of a check or a write.
package placement

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/grpc/status"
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
	if len(zones) < GroupZoneCount {
		return fmt.Errorf("stores that can hold replicas are in zones=%q, expected at least %d zones so that no zone has a majority",
			slices.Sorted(maps.Keys(zones)), GroupZoneCount)
	}
	// A restore needs one.
	if !slices.ContainsFunc(nodes, func(node *nodepb.Node) bool { return node.Gateway && !node.Restricted }) {
		return fmt.Errorf("none of the %d nodes is a gateway with a node certificate", len(nodes))
	}
	return nil
}

// PlanCluster returns the first topology of a cluster, with replicas and first leaders spread evenly. A votersPerZone of
// zero selects the default for the nodes.
func PlanCluster(clusterID string, nodes []*nodepb.Node, shardCount, votersPerZone uint32) (*nodepb.Topology, error) {
	if err := ValidateLayout(nodes, shardCount); err != nil {
		return nil, err
	}
	planned := proto.CloneOf(&nodepb.Topology{Version: 1, ClusterId: clusterID, ShardCount: shardCount, Nodes: nodes})
	if err := setVotersPerZone(planned, cmp.Or(votersPerZone, selectDefaultVotersPerZone(planned))); err != nil {
		return nil, errors.New(status.Convert(err).Message())
	}
	slices.SortFunc(planned.Nodes, compareNames)
	replicaCounts, leaderCounts := map[uint64]int{}, map[uint64]int{}
	placeNextGroup := func() *nodepb.GroupPlacement {
		storeIDs := placeGroup(planned.Nodes, GetVotersPerZone(planned), nil, replicaCounts, leaderCounts)
		return &nodepb.GroupPlacement{StoreIds: storeIDs, BootstrapStoreIds: slices.Clone(storeIDs)}
	}
	for range shardCount {
		planned.Shards = append(planned.Shards, placeNextGroup())
	}
	planned.Metadata = placeNextGroup()
	return planned, nil
}

// placeGroup picks keptIDs and then the least loaded stores for a new or re-formed group, and adds them to the counts. The first
// one, which starts the group, is the first of keptIDs, or without those the one that starts the fewest groups.
func placeGroup(nodes []*nodepb.Node, votersPerZone int, keptIDs []uint64, replicaCounts, firstCounts map[uint64]int) []uint64 {
	storeIDs := mapZones(nodes).fillPlacement(keptIDs, listUsableStores(nodes), votersPerZone, replicaCounts)
	if len(keptIDs) == 0 {
		slices.SortStableFunc(storeIDs, func(a, b uint64) int { return cmp.Compare(firstCounts[a], firstCounts[b]) })
	}
	for _, storeID := range storeIDs {
		replicaCounts[storeID]++
	}
	firstCounts[storeIDs[0]]++
	return storeIDs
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
