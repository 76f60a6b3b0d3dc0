package store

import (
	"cmp"
	"slices"

	"github.com/tessaly/registry/internal/nodepb"
)

// backlogZoneCount zones keep each entry that the vault lacks.
const backlogZoneCount = 2

// voterRanking orders each shard's voters by their duty to keep its backlog. Every store derives the same order from a topology.
type voterRanking struct {
	topology *nodepb.Topology
	// storeIDs is indexed by shard.
	storeIDs [][]uint64
}

// rankVoters returns an order in which the zones take turns, and in which all stores are about equally often among the first
// backlogZoneCount voters, and among each further such group. Stores that computed different orders from one topology could
// delete the last copies of an entry, so a change of it needs a new format level.
func rankVoters(topology *nodepb.Topology) voterRanking {
	zones := map[uint64]string{}
	for _, node := range topology.GetNodes() {
		zones[node.GetStoreId()] = node.GetZone()
	}
	ranking := voterRanking{topology: topology}
	var shardCounts []map[uint64]int
	var zoneShardCounts []map[string]int
	for _, placed := range topology.GetShards() {
		voters, zoneCounts := slices.Clone(placed.GetStoreIds()), map[string]int{}
		for rank := range voters {
			if rank/backlogZoneCount == len(shardCounts) {
				shardCounts, zoneShardCounts = append(shardCounts, map[uint64]int{}), append(zoneShardCounts, map[string]int{})
			}
			counts, zoneTotals := shardCounts[rank/backlogZoneCount], zoneShardCounts[rank/backlogZoneCount]
			slices.SortFunc(voters[rank:], func(left, right uint64) int {
				return cmp.Or(zoneCounts[zones[left]]-zoneCounts[zones[right]], counts[left]-counts[right],
					zoneTotals[zones[left]]-zoneTotals[zones[right]], cmp.Compare(left, right))
			})
			zoneCounts[zones[voters[rank]]]++
			zoneTotals[zones[voters[rank]]]++
			counts[voters[rank]]++
		}
		ranking.storeIDs = append(ranking.storeIDs, voters)
	}
	return ranking
}

// listPredecessors returns the voters that precede a store, which are all of them if it is not among them.
func (r voterRanking) listPredecessors(shard uint32, storeID uint64) []uint64 {
	if int(shard) >= len(r.storeIDs) {
		return nil
	}
	voters := r.storeIDs[shard]
	if rank := slices.Index(voters, storeID); rank >= 0 {
		return voters[:rank]
	}
	return voters
}
