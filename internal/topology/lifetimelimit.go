package topology

import "time"

// GetMaxTokenLifetime returns the lowest store.max_token_lifetime, or zero if no store has published its own.
func (c *Cache) GetMaxTokenLifetime() (limit time.Duration) {
	for _, node := range c.Get().GetNodes() {
		if lifetime := time.Duration(node.GetMaxTokenLifetime()); lifetime > 0 && (limit == 0 || lifetime < limit) {
			limit = lifetime
		}
	}
	return limit
}
