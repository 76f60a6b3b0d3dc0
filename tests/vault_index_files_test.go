package tests

import (
	"os"
	"path/filepath"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/vault/setup"
)

// migrationRestorePeriod keeps the test short: a restore takes seconds, and a plan milliseconds.
const migrationRestorePeriod = 8

// restartWithIndexFiles kills the vault nodes, and starts them with manifests_per_index_file.
func (c *restoreCluster) restartWithIndexFiles(manifestCount int) {
	require.NoError(c.t, c.KillNodes(c.listVaultNodes()...))
	for _, name := range c.listVaultNodes() {
		path := setup.Directory(c.Directory()).NodeConfigFile(name)
		loaded, err := setup.LoadConfig(path)
		require.NoError(c.t, err)
		loaded.ManifestsPerIndexFile = manifestCount
		require.NoError(c.t, config.Write(path, loaded))
	}
	c.startNodes(c.listVaultNodes()...)
}

func (c *restoreCluster) listVaultObjects(name, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(c.getVaultDataDirectory(name), "objects", "shard-*", pattern))
	require.NoError(c.t, err)
	return paths
}

// migrateToIndexFiles kills the vault when it has stored its first index file. It checks every second of intervals with the files
// that exist then, and again with a file for every manifest, of which one copy's local index knows nothing and another copy has lost some.
func (c *modelCluster) migrateToIndexFiles(intervals []restorableInterval) {
	names := c.listVaultNodes()
	c.restartWithIndexFiles(1)
	require.Eventually(c.t, func() bool { return len(c.listVaultObjects(names[0], "index/*")) > 1 }, longTestTimeout, time.Millisecond)
	c.restartWithIndexFiles(0)
	require.NoError(c.t, c.WaitUntilReady(c.ctx, names...))
	c.requireEverySecond(intervals, migrationRestorePeriod)

	c.restartWithIndexFiles(1)
	for _, name := range names {
		c.waitUntil(func() error {
			fileCount, manifestCount := len(c.listVaultObjects(name, "index/*")), len(c.listVaultObjects(name, "manifests/*/*"))
			return expectTrue(fileCount >= manifestCount, "node=%s file_count=%d manifest_count=%d", name, fileCount, manifestCount)
		})
	}
	require.NoError(c.t, c.KillNodes(names...))
	require.NoError(c.t, os.RemoveAll(filepath.Join(c.getVaultDataDirectory(names[0]), "index")))
	for index, path := range c.listVaultObjects(names[1], "index/*") {
		if index%3 == 0 {
			require.NoError(c.t, os.Remove(path))
		}
	}
	c.startVaultNodes(names...)
	c.requireEverySecond(intervals, migrationRestorePeriod)
	c.runVaultCommand(exitSuccess, "verify")
}
