package topology

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/nodepb"
)

func TestAdoptionWaitsForTheDiskOnlyAtANewEpoch(t *testing.T) {
	path := filepath.Join(t.TempDir(), "topology")
	buildVersion := func(version, epoch uint64) *nodepb.Topology {
		return &nodepb.Topology{Version: version, ShardCount: 1, Shards: []*nodepb.GroupPlacement{{Epoch: epoch}}}
	}
	requireSaved := func(expectedVersion uint64) {
		t.Helper()
		reopened, err := OpenCache(path)
		require.NoError(t, err)
		require.Equal(t, expectedVersion, reopened.Get().GetVersion())
	}
	cache, err := OpenCache(path)
	require.NoError(t, err)
	require.NoError(t, cache.Adopt(buildVersion(1, 0)))
	requireSaved(1)

	cache.fileMutex.Lock() // As during a write to a stalled disk.
	require.NoError(t, cache.Adopt(buildVersion(3, 0)))
	cache.fileMutex.Unlock()
	require.EqualValues(t, 3, cache.Get().Version)
	requireSaved(1)
	// The metadata group records its applied index after this call.
	require.NoError(t, cache.Update(buildVersion(2, 0)))
	requireSaved(3)

	require.NoError(t, cache.Adopt(buildVersion(4, 0)))
	require.NoError(t, cache.Save())
	requireSaved(4)
	require.NoError(t, cache.Adopt(buildVersion(100, 100)))
	requireSaved(100)
}
