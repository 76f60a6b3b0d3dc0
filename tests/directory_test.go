package tests

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// shortLogOptions make stores flush and truncate after little data.
var shortLogOptions = devcluster.Options{ConfigOverrides: map[string]any{
	"raft.retained_log_size": "64KiB", "raft.segment_size": "64KiB", "store.flush_interval": "100ms",
}}

// listDataFiles returns the paths in a node's data directory that match pattern, of which there must be one.
func (c *testCluster) listDataFiles(name, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(c.getNode(name).DataDirectory, pattern))
	require.NoError(c.t, err)
	require.NotEmpty(c.t, paths, "pattern=%s", pattern)
	return paths
}

func (c *testCluster) removeDataFiles(name, pattern string) {
	for _, path := range c.listDataFiles(name, pattern) {
		require.NoError(c.t, os.RemoveAll(path))
	}
}

// overwriteDataFiles replaces the first half of each matching file.
func (c *testCluster) overwriteDataFiles(name, pattern string) {
	for _, path := range c.listDataFiles(name, pattern) {
		content, err := os.ReadFile(path)
		require.NoError(c.t, err)
		copy(content, bytes.Repeat([]byte{0xa5}, (len(content)+1)/2))
		require.NoError(c.t, os.WriteFile(path, content, 0o600))
	}
}

// requireCompleteReplica makes the named store lead every shard, so that the answers come from its state.
func (c *testCluster) requireCompleteReplica(name string, load *steadyLoad) {
	c.waitUntilHealthy()
	require.NoError(c.t, c.SetBalancingSuspended(c.ctx, true))
	for shard := range c.Manifest().ShardCount {
		require.NoError(c.t, c.TransferLeader(c.ctx, uint32(shard), name))
	}
	load.finish(name)
}

func TestStoreRecoversFromPartialLoss(t *testing.T) {
	t.Parallel()
	for name, pattern := range map[string]string{"everything": "*", "log": "raft", "state": "state", "metadata index": "metadata-applied"} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, devcluster.Options{})
			load := c.startSteadyLoad()
			for _, isReboot := range []bool{false, true} {
				require.NoError(t, c.StopNodes("c1"))
				c.removeDataFiles("c1", pattern)
				if isReboot {
					require.NoError(t, c.ClearRuntimeDirectory("c1"))
				}
				load.waitForProgress()
				c.startNodes("c1")
				require.NoError(t, c.WaitUntilReady(c.ctx))
				c.waitUntilHealthy()
			}
			c.requireCompleteReplica("c1", load)
		})
	}
}

func TestOlderDirectoryCatchesUpUnderLoad(t *testing.T) {
	c := startCluster(t, shortLogOptions)
	load := c.startSteadyLoad()
	require.NoError(t, c.KillNodes("c1"))
	require.NoError(t, c.SaveData("c1"))
	for _, isReboot := range []bool{false, true} {
		c.startNodes("c1")
		c.waitUntilHealthy()
		load.waitForProgress()
		require.NoError(t, c.KillNodes("c1"))
		require.NoError(t, c.RestoreData("c1"))
		if isReboot {
			require.NoError(t, c.ClearRuntimeDirectory("c1"))
		}
	}
	c.startNodes("c1")
	c.requireCompleteReplica("c1", load)
	require.Contains(t, c.readLog("c1"), "the data directory is an older copy")
}

func TestCorruptDirectoryNamesTheRemedy(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(*testCluster){
		"log":              func(c *testCluster) { c.overwriteDataFiles("c1", "raft/*.log") },
		"state tables":     func(c *testCluster) { c.overwriteDataFiles("c1", "state/*.sst") },
		"state manifest":   func(c *testCluster) { c.overwriteDataFiles("c1", "state/MANIFEST-*") },
		"missing tables":   func(c *testCluster) { c.removeDataFiles("c1", "state/*.sst") },
		"state behind log": func(c *testCluster) { c.removeDataFiles("c1", "state") },
		"store ID":         func(c *testCluster) { c.overwriteDataFiles("c1", "store_id") },
		"topology":         func(c *testCluster) { c.overwriteDataFiles("c1", "topology") },
		"missing topology": func(c *testCluster) { c.removeDataFiles("c1", "topology") },
		"metadata index":   func(c *testCluster) { c.overwriteDataFiles("c1", "metadata-applied") },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, shortLogOptions)
			load := c.startSteadyLoad()
			c.commitWrite(client.CreateAccount{Name: ledgerAccount})
			initialIndex := c.getReplica("a1", ledgerAccount).GetLastIndex()
			truncateLogsBeyond(c, initialIndex)
			c.waitUntil(func() error {
				if firstIndex := c.getReplica("c1", ledgerAccount).GetFirstIndex(); firstIndex <= initialIndex {
					return fmt.Errorf("first_index=%d, expected more than %d", firstIndex, initialIndex)
				}
				return nil
			})
			require.NoError(t, c.StopNodes("c1"))
			damage(c)
			c.startNodes("c1")
			require.Contains(t, c.waitForExit("c1"), "move the data directory away and start again")

			require.NoError(t, c.WipeData("c1"))
			c.startNodes("c1")
			c.requireCompleteReplica("c1", load)
		})
	}
}

// TestClusterRebootsRightAfterADiskWasReplaced kills the stores before their state databases are flushed, so
// they restart with a configuration that still has the lost store as a voter.
func TestClusterRebootsRightAfterADiskWasReplaced(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	monitor, token := c.startMonitor(ledgerAccount)
	require.NoError(t, c.KillNodes("a1"))
	require.NoError(t, c.WipeData("a1"))
	c.startNodes("a1")
	require.NoError(t, c.WaitUntilReady(c.ctx))
	c.waitUntilHealthy()
	monitor.revokeToken(token, "b1")

	names := []string{"a1", "b1", "c1"}
	require.NoError(t, c.KillNodes(names...))
	for _, name := range names {
		require.NoError(t, c.ClearRuntimeDirectory(name))
	}
	c.startNodes(names...)
	c.waitUntilHealthy()
	monitor.waitForAnswers(names...)
}
