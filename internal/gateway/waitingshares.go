package gateway

import (
	"iter"

	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/core/registry"
)

// countedQuery holds one of its principal's waiting slots of a shard until it has a result.
type countedQuery struct {
	query
	shard     *shard
	principal string
}

// ListSubkeys implements freshness.SubkeyQuery.
func (q *countedQuery) ListSubkeys(key freshness.Key) iter.Seq[freshness.Key] {
	if divided, ok := q.query.(freshness.SubkeyQuery); ok {
		return divided.ListSubkeys(key)
	}
	return nil
}

// Answer implements freshness.Query.
func (q *countedQuery) Answer(floor uint64) {
	q.shard.waitingSlots.Release(q.principal)
	q.query.Answer(floor)
}

// Refuse implements freshness.Query.
func (q *countedQuery) Refuse() {
	q.shard.waitingSlots.Release(q.principal)
	q.query.Refuse()
}

// findWaitingPrincipal returns whose share a check that must wait counts toward, and overwrites the response. That of an admin
// token counts toward the token's own, if the index, however stale, has it as one. All other callers together have one share.
func (c *check) findWaitingPrincipal() string {
	if c.access != nil {
		return c.access.GetPrincipalName()
	}
	if c.shard.readUnproven(c); registry.HasReservedScope(c.response.GetScopes()) {
		return buildTokenPrincipal(c).GetName()
	}
	return ""
}
