package placement

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/topology"
)

const (
	// GroupZoneCount is the number of zones that hold one group, however many the cluster has. With more, two whole zones
	// would not always be a majority.
	GroupZoneCount = 3
	// MaxVotersPerZone bounds Topology.VotersPerZone.
	MaxVotersPerZone = 3
)

// GetVotersPerZone returns how many voters each group should have in each of its zones.
func GetVotersPerZone(current *nodepb.Topology) int {
	return int(cmp.Or(current.GetVotersPerZone(), 1))
}

// ValidateVotersPerZone checks the range of the setting.
func ValidateVotersPerZone(votersPerZone int) error {
	if votersPerZone < 1 || votersPerZone > MaxVotersPerZone {
		return fmt.Errorf("voters_per_zone=%d, expected 1 to %d", votersPerZone, MaxVotersPerZone)
	}
	return nil
}

// zoneMap holds the zone of each store by its ID.
type zoneMap map[uint64]string

func mapZones(nodes []*nodepb.Node) zoneMap {
	zones := zoneMap{}
	for _, node := range nodes {
		if node.StoreId != 0 {
			zones[node.StoreId] = node.Zone
		}
	}
	return zones
}

// countByZone leaves out the stores that the map lacks.
func (z zoneMap) countByZone(storeIDs []uint64) map[string]int {
	counts := map[string]int{}
	for _, storeID := range storeIDs {
		if zone, found := z[storeID]; found {
			counts[zone]++
		}
	}
	return counts
}

// selectZone returns the stores that are in zone, in the same order.
func (z zoneMap) selectZone(storeIDs []uint64, zone string) []uint64 {
	return slices.DeleteFunc(slices.Clone(storeIDs), func(storeID uint64) bool { return z[storeID] != zone })
}

func (z zoneMap) hasAllZones(storeIDs []uint64) bool {
	return len(z.countByZone(storeIDs)) == GroupZoneCount
}

// selectVoters is the zone rule, from which every placement and every voter set comes. It returns as many of the candidates
// as the rule allows, preferring earlier ones: at most votersPerZone in each of the first three zones, such that any two
// of those zones have a majority. No single zone then has one, so every commit spans two. Candidates of only two zones yield
// the same number from each, and those of one zone yield none.
func (z zoneMap) selectVoters(candidates []uint64, votersPerZone int) (voters []uint64) {
	counts := map[string]int{}
	for _, storeID := range candidates {
		zone, found := z[storeID]
		if found && !slices.Contains(voters, storeID) && counts[zone] < votersPerZone && (counts[zone] > 0 || len(counts) < GroupZoneCount) {
			voters = append(voters, storeID)
			counts[zone]++
		}
	}
	// At most one zone is too large, and reducing it makes no other one so.
	for index, storeID := range slices.Backward(slices.Clone(voters)) {
		if zone := z[storeID]; 2*counts[zone] > len(voters) || 2*counts[zone] == len(voters) && len(counts) == GroupZoneCount {
			voters = slices.Delete(voters, index, index+1)
			counts[zone]--
		}
	}
	return voters
}

// fillPlacement returns the largest placement that starts with keptIDs and continues with the least loaded of spareIDs. It
// takes a further zone from those with the most spare stores.
func (z zoneMap) fillPlacement(keptIDs, spareIDs []uint64, votersPerZone int, replicaCounts map[uint64]int) []uint64 {
	spareCounts := z.countByZone(spareIDs)
	sorted := slices.SortedStableFunc(slices.Values(spareIDs), func(a, b uint64) int {
		return cmp.Or(min(spareCounts[z[b]], votersPerZone)-min(spareCounts[z[a]], votersPerZone), replicaCounts[a]-replicaCounts[b])
	})
	return z.selectVoters(slices.Concat(keptIDs, sorted), votersPerZone)
}

// listUsableStores returns the IDs of the stores that are not draining.
func listUsableStores(nodes []*nodepb.Node) (storeIDs []uint64) {
	for _, node := range nodes {
		if node.StoreId != 0 && !node.Draining {
			storeIDs = append(storeIDs, node.StoreId)
		}
	}
	return storeIDs
}

// CountPossibleVoters returns the size of the largest placement on the nodes.
func CountPossibleVoters(nodes []*nodepb.Node, votersPerZone int) int {
	return len(mapZones(nodes).fillPlacement(nil, listUsableStores(nodes), votersPerZone, nil))
}

// requireStoresPerZone checks that the nodes can give a group all of its voters.
func requireStoresPerZone(nodes []*nodepb.Node, votersPerZone int) error {
	if CountPossibleVoters(nodes, votersPerZone) < GroupZoneCount*votersPerZone {
		return fmt.Errorf("voters_per_zone=%d needs %d zones with that many stores that are not draining, but store_counts=%v",
			votersPerZone, GroupZoneCount, mapZones(nodes).countByZone(listUsableStores(nodes)))
	}
	return nil
}

// selectDefaultVotersPerZone returns the setting of a new cluster whose operator has chosen none.
func selectDefaultVotersPerZone(planned *nodepb.Topology) uint32 {
	counts := mapZones(planned.Nodes).countByZone(listUsableStores(planned.Nodes))
	if slices.Contains(slices.Collect(maps.Values(counts)), 1) {
		return 1
	}
	return 2
}

// ValidateVoters rejects a voter set that breaks the zone rule, or has a store that has left the topology.
func ValidateVoters(cache *topology.Cache, voters []uint64) error {
	if zones := mapZones(cache.Get().GetNodes()); len(zones.selectVoters(voters, MaxVotersPerZone)) < len(voters) {
		return fmt.Errorf("the %d voters have zone_counts=%v, expected a majority in any two zones and in no single one",
			len(voters), zones.countByZone(voters))
	}
	return nil
}
