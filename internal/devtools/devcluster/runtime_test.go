package devcluster

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// A backup that follows links has a directory in place of the link, and its mark would vouch for the backup's data.
func TestRestoredRuntimeDirectoryIsDiscarded(t *testing.T) {
	cluster, manifest := &Cluster{directory: t.TempDir()}, &Manifest{ClusterID: rand.Text()}
	markPath := filepath.Join(cluster.getRuntimeDirectory("a1"), "raft.mark")
	require.NoError(t, os.MkdirAll(filepath.Dir(markPath), 0o700))
	require.NoError(t, os.WriteFile(markPath, nil, 0o600))
	t.Cleanup(func() { require.NoError(t, cluster.removeRuntimeDirectory(manifest, "a1")) })
	require.NoError(t, cluster.createRuntimeDirectory(manifest, "a1"))
	require.NoFileExists(t, markPath)
}
