package topology

// GetShardIndexLimit returns the bytes that one shard may take in the index of the smallest gateway, or zero if no
// gateway has a limit.
func (c *Cache) GetShardIndexLimit() (limit int64) {
	current := c.Get()
	for _, node := range current.GetNodes() {
		if share := int64(node.GetIndexMemoryLimit() / uint64(current.GetShardCount())); share > 0 && (limit == 0 || share < limit) {
			limit = share
		}
	}
	return limit
}
