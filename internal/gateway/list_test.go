package gateway

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

// TestMergedPagesListEveryAccountOnce includes shards that hold far more than their share.
func TestMergedPagesListEveryAccountOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shards := make([][]*tessalyv1.Account, 4)
		var expected []string
		for number, shard := range rapid.SliceOfN(rapid.IntRange(0, len(shards)-1), 0, 60).Draw(t, "shards") {
			expected = append(expected, fmt.Sprintf("%03d", number))
			shards[shard] = append(shards[shard], &tessalyv1.Account{Name: expected[number]})
		}
		pageSize := rapid.IntRange(1, 20).Draw(t, "page_size")
		limit := rapid.IntRange(1, pageSize).Draw(t, "limit")

		var actual []string
		for after, hasMore := "", true; hasMore; {
			var lists []shardList
			for _, accounts := range shards {
				remaining := slices.DeleteFunc(slices.Clone(accounts), func(account *tessalyv1.Account) bool { return account.GetName() <= after })
				// A shard's limit on bytes can end its list before the limit on records.
				count := rapid.IntRange(1, limit).Draw(t, "count")
				lists = append(lists, shardList{remaining[:min(len(remaining), count)], len(remaining) >= count})
			}
			var page []*tessalyv1.Account
			page, hasMore = mergeAccounts(lists, pageSize)
			require.LessOrEqual(t, len(page), pageSize)
			require.True(t, len(page) > 0 || !hasMore)
			for _, account := range page {
				after, actual = account.GetName(), append(actual, account.GetName())
			}
		}
		require.Equal(t, expected, actual)
	})
}
