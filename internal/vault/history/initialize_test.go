package history_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/history/historytest"
)

// A plan, a hold and a restore each take the listed shards for all that the node owns.
func TestArchiveListsAllOwnedShardsOrNone(t *testing.T) {
	const shardCount = 4
	var archive *history.Archive
	options := historytest.NewOptions(t)
	store := options.Store
	options.OwnsShard = func(shard uint32) bool { return shard%2 == 0 }
	options.Store = observedStore{Store: store, afterCreate: func(string) { require.Empty(t, archive.ListShards()) }}
	archive, err := history.Open(t.Context(), options)
	require.NoError(t, err)
	require.NoError(t, archive.Initialize(t.Context(), historytest.ClusterID, shardCount))
	require.NoError(t, archive.Close())

	options.OwnsShard, options.Store = nil, store
	archive, err = history.Open(t.Context(), options)
	require.NoError(t, err)
	require.Len(t, archive.ListShards(), shardCount)
	require.NoError(t, archive.Close())
}
