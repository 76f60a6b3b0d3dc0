package gateway

import (
	"slices"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/gateway/index"
)

// minPrefetchedPerShard is the mean number of tokens per shard from which a batch is prefetched. Fewer overlap too few
// cache misses to pay for the second pass.
const minPrefetchedPerShard = 2

// batchPrefetcher parses the tokens of a large batch in advance, and loads their index entries into the processor's
// cache. It decides nothing. The zero value is ready, and can be reused.
type batchPrefetcher struct {
	// parsed is indexed like the batch, or empty.
	parsed     []parsedToken
	idsByShard [][]token.ID
}

type parsedToken struct {
	id token.ID
	// hasID is false for an imported or a malformed token.
	hasID bool
}

// begin precedes the calls of tryNow for a batch.
func (p *batchPrefetcher) begin(shards []*shard, tokens []string) {
	if p.parsed = p.parsed[:0]; len(shards) == 0 || len(tokens) < minPrefetchedPerShard*len(shards) {
		return
	}
	p.idsByShard = slices.Grow(p.idsByShard[:0], len(shards))[:len(shards)]
	for _, tokenString := range tokens {
		var parsed parsedToken
		if token.HasNativePrefix(tokenString) {
			id, err := token.Parse(tokenString)
			parsed = parsedToken{id: id, hasID: err == nil}
		}
		if p.parsed = append(p.parsed, parsed); parsed.hasID {
			ids := &p.idsByShard[parsed.id.Slot().Shard(uint32(len(shards)))]
			*ids = append(*ids, parsed.id)
		}
	}
	for number, ids := range p.idsByShard {
		for part := range slices.Chunk(ids, index.MaxPrefetchCount) {
			shards[number].prefetchEntries(part)
		}
		p.idsByShard[number] = ids[:0]
	}
}

// tryNow is check.tryNow for the token at position.
func (p *batchPrefetcher) tryNow(attempt *check, position int, tokenString string, response *tessalyv1.CheckResponse) bool {
	if position >= len(p.parsed) || !p.parsed[position].hasID {
		return attempt.tryNow(tokenString, response)
	}
	attempt.response, attempt.awaitsAlias = response, false
	return attempt.tryID(p.parsed[position].id)
}

// prefetchEntries is index.Index.Prefetch under the shard's lock.
func (s *shard) prefetchEntries(ids []token.ID) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.index != nil {
		s.index.Prefetch(ids)
	}
}
