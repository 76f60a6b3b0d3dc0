package history_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/history/historytest"
)

func TestReadRowsInKeyOrderEqualsTheSortedState(t *testing.T) {
	options := historytest.NewOptions(t)
	shard := historytest.OpenArchive(t, options, 1).ListShards()[0]
	log, random := historytest.NewLog(0), rand.New(rand.NewPCG(1, 2))
	for range 500 {
		log.Add(historytest.GenerateEntry(random, options.Clock.Now().UnixNano()))
	}
	require.NoError(t, shard.Append(t.Context(), log.Entries))
	for _, sequence := range []uint64{20, 250, 500} {
		expected := log.ComputeRows(sequence)
		slices.SortFunc(expected, func(left, right *logentry.Row) int { return bytes.Compare(left.GetKey(), right.GetKey()) })
		var actual []*logentry.Row
		for rows, err := range shard.ReadRowsInKeyOrder(t.Context(), sequence) {
			require.NoError(t, err)
			actual = append(actual, rows...)
		}
		require.True(t, slices.EqualFunc(expected, actual, func(left, right *logentry.Row) bool {
			return bytes.Equal(left.GetKey(), right.GetKey()) && bytes.Equal(left.GetValue(), right.GetValue())
		}), "sequence=%d", sequence)
	}
}
