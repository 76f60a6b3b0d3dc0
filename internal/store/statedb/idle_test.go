package statedb

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/store/storepb"
)

func TestLevelZeroIsCompactedOnlyWhileTheDatabaseIsIdle(t *testing.T) {
	db, expected := openDBForTwoShards(t), map[string]string{}
	for _, name := range []string{"a", "b", "c"} {
		for key, value := range writeRowOfEachKind(t, db, 0, name) {
			expected[key] = value
		}
		require.NoError(t, db.Flush())
	}
	countTables := func() int64 { return db.pebble.Metrics().Levels[0].TablesCount }
	tableCount := countTables()
	for range 2 {
		require.NoError(t, db.CompactIfIdle(t.Context()))
	}
	require.Equal(t, tableCount, countTables(), "a small level 0 stays")

	db.idle.maxLevelZeroBytes = 0
	large := &logentry.Mutation{Key: []byte("large"), Value: make([]byte, maxIdleWriteBytes)}
	require.NoError(t, db.Write(1, []*logentry.Entry{{Mutations: []*logentry.Mutation{large}}}, &storepb.AppliedState{Index: 1}))
	require.NoError(t, db.CompactIfIdle(t.Context()))
	require.Equal(t, tableCount, countTables(), "a write has preceded the call")

	// A call ends early if a compaction has flushed the large row.
	for range tableCount {
		require.NoError(t, db.CompactIfIdle(t.Context()))
	}
	require.Zero(t, countTables())
	view := openView(t, db, 0)
	defer view.Close()
	require.Equal(t, expected, scanRows(t, view, "", ""))
}
