package placement

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/raft/multiraft"
	"github.com/tessaly/registry/internal/topology"
)

func TestEveryFlippedBitOfTheAppliedFileIsDetected(t *testing.T) {
	cache, path := topology.NewCache(), filepath.Join(t.TempDir(), "applied")
	require.NoError(t, cache.Update(buildTopology(t, 1, 1, 1, 1)))
	expected := multiraft.AppliedState{Index: 4, Term: 2, Configuration: multiraft.Configuration{Voters: []uint64{101, 201, 301}}}
	withoutChecksum, err := expected.MarshalBinary()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, withoutChecksum, 0o600))
	for range 2 {
		state, err := OpenMetadataState(cache, path)
		require.NoError(t, err)
		require.Equal(t, expected, state.AppliedState())
	}
	intact, err := os.ReadFile(path)
	require.NoError(t, err)
	for bit := range 8 * len(intact) {
		damaged := slices.Clone(intact)
		damaged[bit/8] ^= 1 << (bit % 8)
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		_, err := OpenMetadataState(cache, path)
		require.ErrorIs(t, err, multiraft.ErrCorrupt, "bit=%d", bit)
	}
}
