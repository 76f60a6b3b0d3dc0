package topology

import "slices"

// GetShardIndexLimit returns the bytes that one shard may take in the index of the median gateway, or zero if no
// gateway has a limit. The smallest gateway's limit would let one undersized or dead member stop all issuance.
func (c *Cache) GetShardIndexLimit() int64 {
	current := c.Get()
	var limits []uint64
	for _, node := range current.GetNodes() {
		if limit := node.GetIndexMemoryLimit(); limit > 0 {
			limits = append(limits, limit)
		}
	}
	if len(limits) == 0 {
		return 0
	}
	slices.Sort(limits)
	return int64(limits[len(limits)/2] / uint64(current.GetShardCount()))
}
