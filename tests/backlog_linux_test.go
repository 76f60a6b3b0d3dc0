//go:build integration

package tests

import (
	"testing"

	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func TestOutageThatExceedsEachDiskLosesAndRefusesNothing(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	c := startIdleRestoreCluster(t, devcluster.Options{VotersPerZone: 2, ShardCount: 3, ConfigOverrides: map[string]any{
		"store.minimum_free_space": "16MiB", "store.memtable_size": "4MiB", "store.flush_interval": "1s",
		"raft.retained_log_size": "4MiB", "raft.segment_size": "2MiB",
	}})
	c.extendTimeout(longTestTimeout)
	for _, name := range c.listGateways() {
		c.mountSmallDisk(name, "224m")
		c.waitUntilHealthy()
	}
	c.requireOutageWithoutLoss(240<<20, 16<<20)
}
