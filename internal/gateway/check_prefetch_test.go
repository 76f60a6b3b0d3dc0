package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/gateway/index"
)

// A stale or shifted ID would answer a check for another token.
func TestPrefetcherKeepsEachIDAtItsPositionAndNoneOfAnEarlierBatch(t *testing.T) {
	shards := []*shard{{index: index.New(2)}, {}}
	defer shards[0].index.Free()
	var tokens []string
	var expected []parsedToken
	for position := range 4 * index.MaxPrefetchCount {
		secret, id := token.Generate(token.Slot(position), 1)
		parsed := parsedToken{id: id, hasID: true}
		switch position % 7 {
		case 0:
			secret, parsed = secret[:len(secret)-1], parsedToken{}
		case 1:
			secret, parsed = "imported-"+secret, parsedToken{}
		}
		tokens, expected = append(tokens, secret), append(expected, parsed)
	}
	var prefetcher batchPrefetcher
	prefetcher.begin(shards, tokens)
	require.Equal(t, expected, prefetcher.parsed)
	prefetcher.begin(shards, tokens[3:20])
	require.Equal(t, expected[3:20], prefetcher.parsed)
	prefetcher.begin(shards, tokens[:1])
	require.Empty(t, prefetcher.parsed)
	prefetcher.begin(nil, tokens)
	require.Empty(t, prefetcher.parsed)
}
