package topology

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/nodepb"
)

// FuzzReadFile requires that a damaged file is an error, and never looks like an absent one.
func FuzzReadFile(f *testing.F) {
	path := filepath.Join(f.TempDir(), "topology")
	require.NoError(f, writeFile(path, &nodepb.Topology{Version: 3, Nodes: []*nodepb.Node{{Name: "a1", StoreId: 1}}}))
	seed, err := os.ReadFile(path)
	require.NoError(f, err)
	f.Add(seed)
	f.Add(seed[:fileHeaderSize-1])
	f.Fuzz(func(t *testing.T, content []byte) {
		require.NoError(t, os.WriteFile(path, content, 0o600))
		loaded, err := readFile[nodepb.Topology](path)
		require.Equal(t, err == nil, loaded != nil)
	})
}
