package history_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/devtools/dataset"
)

func TestLastLevelOfTheIndexCompressesNames(t *testing.T) {
	const tokenCount, accountCount = 3000, 500
	f := newFixture(t, 1)
	var records dataset.Generator
	// Overlapping flushes make the compaction rewrite the files instead of moving them.
	for range 2 {
		f.reopen()
		f.clock.Advance(time.Second)
		entry := &logentry.Entry{CommitTime: f.clock.Now().UnixNano()}
		for number := range tokenCount {
			_, id := token.Generate(0, 1)
			key := logentry.TokenKey(logentry.KindToken, records.AccountName(records.AccountOfToken(number, accountCount)), 1, id)
			entry.Mutations = append(entry.Mutations, &logentry.Mutation{Key: key})
		}
		require.NoError(t, f.shard.Append(t.Context(), [][]byte{f.log.Add(entry)}))
		require.NoError(t, f.shard.Finalize(t.Context()))
	}
	flushedBytes, compactedBytes, err := f.archive.CompactIndex(t.Context())
	require.NoError(t, err)
	require.Less(t, compactedBytes, flushedBytes/2)
}
