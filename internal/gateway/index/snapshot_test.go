package index

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
)

// The changes come in any order, and repeat tokens, which a snapshot does not.
func TestSnapshotRowsGiveTheSameIndexAsApply(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		applied, loaded := New(token.MaxShardCount), New(token.MaxShardCount)
		defer applied.Free()
		defer loaded.Free()
		rows := &model{map[string]*logentry.AccountRow{}, map[int]*logentry.TokenRow{}, map[int]bool{}, map[logentry.Kind]map[string]uint64{}}
		for step := range 60 {
			change := rows.applyRandomChange(t, applied, 1+uint64(step))
			for range rapid.IntRange(1, 2).Draw(t, "repeat_count") {
				loaded.ApplySnapshotRow(change)
			}
		}
		loaded.FinishSnapshot()
		for number := range modelTokenCount {
			var expected, actual Record
			applied.Lookup(new(buildID(number)), &expected, new(Storage))
			loaded.Lookup(new(buildID(number)), &actual, new(Storage))
			require.Equal(t, expected, actual, "token=%d", number)
		}
		listCounts := func(x *Index) []int {
			var entryCount, blockCount int
			for _, partition := range x.tokens.partitions {
				entryCount, blockCount = entryCount+partition.count, blockCount+len(partition.blocks)
			}
			return []int{x.tokenCount, x.accounts.count, x.profiles.chains.count, entryCount, blockCount - x.tokens.blockCount}
		}
		require.Equal(t, listCounts(applied), listCounts(loaded))
	})
}
