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

// maxChecksPerLock keeps a shard's read lock for less time than a writer spins.
const maxChecksPerLock = index.MaxPrefetchCount

// batchPrefetcher checks the tokens of a large batch shard by shard. Their cache misses then overlap, and they share one hold of
// the shard's lock. The zero value is ready, and can be reused.
type batchPrefetcher struct {
	// parsed is indexed like the batch, or empty.
	parsed           []parsedToken
	positionsByShard [][]int
}

type parsedToken struct {
	id token.ID
	// hasID is false for an imported or a malformed token.
	hasID bool
	// isAnswered is set by answerByShard.
	isAnswered bool
}

// begin precedes the other calls for a batch.
func (p *batchPrefetcher) begin(shards []*shard, tokens []string) {
	p.parsed, p.positionsByShard = p.parsed[:0], p.positionsByShard[:0]
	if len(shards) == 0 || len(tokens) < minPrefetchedPerShard*len(shards) {
		return
	}
	p.positionsByShard = slices.Grow(p.positionsByShard, len(shards))[:len(shards)]
	for number, positions := range p.positionsByShard {
		p.positionsByShard[number] = positions[:0]
	}
	for position, tokenString := range tokens {
		var parsed parsedToken
		if token.HasNativePrefix(tokenString) {
			id, err := token.Parse(tokenString)
			parsed = parsedToken{id: id, hasID: err == nil}
		}
		if p.parsed = append(p.parsed, parsed); parsed.hasID {
			positions := &p.positionsByShard[parsed.id.Slot().Shard(uint32(len(shards)))]
			*positions = append(*positions, position)
		}
	}
}

// answerByShard fills the responses, which are indexed like the batch, of the parsed tokens that need no wait.
func (p *batchPrefetcher) answerByShard(shards []*shard, attempt *check, responses []tessalyv1.CheckResponse) {
	for number, positions := range p.positionsByShard {
		attempt.shard = shards[number]
		for part := range slices.Chunk(positions, maxChecksPerLock) {
			p.answerPart(attempt, part, responses)
		}
	}
}

func (p *batchPrefetcher) answerPart(attempt *check, positions []int, responses []tessalyv1.CheckResponse) {
	ids := make([]token.ID, 0, maxChecksPerLock)
	for _, position := range positions {
		ids = append(ids, p.parsed[position].id)
	}
	target := attempt.shard
	target.mutex.RLock()
	defer target.mutex.RUnlock()
	if target.index != nil {
		target.index.Prefetch(ids)
	}
	for offset, position := range positions {
		attempt.id, attempt.response = ids[offset], &responses[position]
		p.parsed[position].isAnswered = target.tryAnswerLocked(attempt.arrival, attempt.sendTime, attempt)
	}
}

// tryNow is check.tryNow for the token at position, whose response answerByShard may have filled.
func (p *batchPrefetcher) tryNow(attempt *check, position int, tokenString string, response *tessalyv1.CheckResponse) bool {
	if position >= len(p.parsed) || !p.parsed[position].hasID {
		return attempt.tryNow(tokenString, response)
	}
	attempt.response, attempt.awaitsAlias = response, false
	return p.parsed[position].isAnswered || attempt.tryID(p.parsed[position].id)
}
