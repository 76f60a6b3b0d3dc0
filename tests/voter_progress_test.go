package tests

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func TestSixVotersDemoteAStalledStore(t *testing.T) {
	options := sixVoters
	options.DisableVault = true
	c := startCluster(t, options)
	setSyncDelay := func(delay time.Duration) {
		for _, name := range []string{"c1", "c2"} {
			require.NoError(t, c.SetSyncDelay(c.ctx, name, delay))
		}
	}
	c.waitForVoters(6, survivesTwoStores)
	setSyncDelay(time.Hour)
	c.waitForVoters(5, faultTolerance{StoreCount: 1})
	require.NoError(t, c.KillNodes("a1"))
	c.createAccountWithToken(ledgerAccount)
	setSyncDelay(0)
	c.bootMachines("a1")
	c.waitForVoters(6, survivesTwoStores)
}

func TestFaultToleranceExcludesABrokenLink(t *testing.T) {
	c := startCluster(t, devcluster.Options{DisableVault: true, ShardCount: 1})
	c.waitForVoters(3, survivesOneStore)
	require.NoError(t, c.CutBothWays("b1", "c1"))
	c.waitForVoters(3, faultTolerance{}, "--endpoint", c.getNode("a1").GRPCAddress)
	require.NoError(t, c.Heal())
	c.waitForVoters(3, survivesOneStore)
}

func TestStoreWithAStalledDiskIsDrainedAndRemoved(t *testing.T) {
	c := startCluster(t, devcluster.Options{NodesPerZone: 2, VotersPerZone: 1, ShardCount: 2})
	c.createAccountWithToken(ledgerAccount)
	require.NoError(t, c.SetSyncDelay(c.ctx, "a1", time.Hour))
	c.waitForProblem("a1", "the disk is stalled")
	runner, flags := c.newRunner(), []string{"--timeout", testTimeout.String(), "--endpoint", c.getNode("b1").GRPCAddress}
	runner.runText(exitSuccess, append(flags, "cluster", "drain-node", "a1")...)
	runner.runText(exitSuccess, append(flags, "cluster", "remove-node", "a1", "--yes")...)
	require.NoError(t, c.KillNodes("a1"))
}

func TestStoreIsNotReadyWhileItNeedsASnapshot(t *testing.T) {
	overrides := buildShortLogOverrides()
	overrides["raft.snapshot_rate"] = "64KiB"
	c := startCluster(t, devcluster.Options{DisableVault: true, ShardCount: 1, ConfigOverrides: overrides})
	require.NoError(t, c.KillNodes("c1"))
	// At that rate, these documents outlast the test.
	for index := range 300 {
		document := make([]byte, 64<<10)
		_, _ = rand.Read(document) // It never fails.
		c.commitWrite(client.CreateAccount{Name: fmt.Sprint("documents/", index), Document: document})
	}
	c.waitUntil(func() error {
		for _, name := range []string{"a1", "b1"} {
			status, err := c.GetNodeStatus(c.ctx, name)
			if err != nil || status.Store.Replicas[1].FirstIndex < 200 {
				return fmt.Errorf("node=%s has not truncated its log: %w", name, err)
			}
		}
		return nil
	})
	c.startNodes("c1")
	c.waitUntil(func() error {
		if statusCode, body, err := c.GetHTTP(c.ctx, "c1", "/readyz"); !strings.Contains(body, "shards [0]: the store is still catching up") {
			require.NotEqual(t, http.StatusOK, statusCode)
			return fmt.Errorf("status=%d body=%q: %w", statusCode, body, err)
		}
		return nil
	})
	c.waitForVoters(3, faultTolerance{PowerLoss: true})
}
