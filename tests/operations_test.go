package tests

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/knownbug"
	"github.com/tessaly/registry/internal/vault/setup"
)

func (c *testCluster) runClusterCommand(expectedExitCode int, args ...string) (stderr string) {
	c.t.Helper()
	_, stderr = c.newRunner().runText(expectedExitCode, append([]string{"--yes", "--timeout", testTimeout.String(), "cluster"}, args...)...)
	return stderr
}

// removeNode drains and removes a member, then stops it and deletes its data.
func (c *testCluster) removeNode(name string) {
	c.t.Helper()
	c.runClusterCommand(exitSuccess, "drain-node", name)
	c.runClusterCommand(exitSuccess, "remove-node", name)
	require.NoError(c.t, c.StopNodes(name))
	require.NoError(c.t, c.WipeData(name))
}

func (c *testCluster) addNode(name string) {
	c.t.Helper()
	c.startNodes(name)
	c.waitForProblem(name, "the node is not a member")
	c.runClusterCommand(exitSuccess, "add-node", name, "--address", c.getNode(name).NodeAddress)
	require.NoError(c.t, c.WaitUntilReady(c.ctx, name))
}

func (c *restoreCluster) requireCompleteArchive() {
	c.t.Helper()
	instant := time.Now()
	c.waitUntil(func() error {
		for _, vaultCopy := range c.waitForArchive(instant) {
			if len(vaultCopy.Gaps) > 0 {
				return fmt.Errorf("gaps=%+v, expected none", vaultCopy.Gaps)
			}
		}
		return nil
	})
}

func TestStoresAreReplacedUnderLoad(t *testing.T) {
	c := startRestoreCluster(t, devcluster.Options{NodesPerZone: 2, ShardCount: 4})
	load := c.startSteadyLoad()
	c.removeNode("a2")
	require.Contains(t, c.runClusterCommand(exitFailure, "drain-node", "a1"), "zones")

	c.addNode("a2")
	require.NoError(t, c.KillNodes("a1"))
	c.removeNode("a1")
	c.waitUntilHealthy()
	c.requireCompleteArchive()
	load.finish("a2")
}

func TestDeadStoreIsReplacedUnderLoad(t *testing.T) {
	c := startCluster(t, devcluster.Options{NodesPerZone: 2, ShardCount: 4, ConfigOverrides: map[string]any{"placement.replace_store_after": "2s"}})
	load := c.startSteadyLoad()
	require.NoError(t, c.KillNodes("b1"))
	// Each group has a voter in zone a, which needs b1 or zone c until it has applied the whole change too.
	c.waitUntil(func() error {
		voterCount := 0
		for _, name := range []string{"a1", "a2", "b2"} {
			status, err := c.GetNodeStatus(c.ctx, name)
			if err != nil {
				return err
			}
			for _, replica := range status.GetStore().GetReplicas() {
				if voters := replica.GetVoters(); slices.Contains(voters, name) && slices.Contains(voters, "b2") && len(voters) == len(devcluster.Zones) {
					voterCount++
				}
			}
		}
		if expected := 2 * (c.Manifest().ShardCount + 1); voterCount != expected {
			return fmt.Errorf("voter_count=%d in zones a and b have replaced b1, expected %d", voterCount, expected)
		}
		return nil
	})
	require.NoError(t, c.KillNodes("c1", "c2"))
	load.finish("b2")
}

func TestGatewayIsReplacedUnderLoad(t *testing.T) {
	runOnBothPaths(t, devcluster.Options{GatewaysPerZone: 1}, func(_ *testing.T, c *testCluster) {
		c.assertLeasesOfEveryGateway()
		load := c.startSteadyLoad()
		c.removeNode("gateway-a1")
		load.waitForProgress()
		c.addNode("gateway-a1")
		c.assertLeasesOfEveryGateway()
		load.finish("gateway-a1")
		c.waitForLeases()
	})
}

// assertLeasesOfEveryGateway may fail on a saturated machine, where the stores can keep a gateway on probation.
func (c *testCluster) assertLeasesOfEveryGateway() {
	if !c.hasLeases {
		return
	}
	c.waitUntil(func() error { return c.checkLeases("gateway-a1") })
	knownbug.AllowFailure(c.t, func(t assert.TestingT) {
		deadline := time.Now().Add(maxProbationWait)
		for _, gateway := range c.listGateways() {
			for c.checkLeases(gateway) != nil && time.Now().Before(deadline) {
				time.Sleep(pollInterval)
			}
			assert.NoError(t, c.checkLeases(gateway))
		}
	})
}

func TestVaultNodeIsRemovedAndAddedUnderLoad(t *testing.T) {
	c := startRestoreCluster(t, shortLogOptions)
	load := c.startSteadyLoad()
	c.requireCompleteArchive()
	restartWith := func(name string, adjust func(*setup.Config)) {
		path := setup.Directory(c.Directory()).NodeConfigFile(name)
		vaultConfig, err := setup.LoadConfig(path)
		require.NoError(t, err)
		adjust(vaultConfig)
		require.NoError(t, config.Write(path, vaultConfig))
		require.NoError(t, c.StopNodes(name))
		c.startNodes(name)
		require.NoError(t, c.WaitUntilReady(c.ctx, name))
	}
	require.NoError(t, c.KillNodes("vault-c"))
	require.NoError(t, c.WipeData("vault-c"))
	members := map[string][]setup.Member{}
	for _, name := range []string{"vault-a", "vault-b"} {
		restartWith(name, func(node *setup.Config) { members[name], node.Nodes = node.Nodes, node.Nodes[:2] })
	}
	// The new copy must get these entries from the other copies.
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	truncateLogsBeyond(c.testCluster, c.getReplica("a1", ledgerAccount).GetLastIndex())

	for name, nodes := range members {
		restartWith(name, func(node *setup.Config) { node.Nodes = nodes })
	}
	c.startNodes("vault-c")
	c.requireCompleteArchive()
	c.vaultRunner.runText(exitSuccess, "vault", "verify")
	load.finish("a1")
}

func TestRollingRestartFailsNoRequest(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 12})
	load := c.startSteadyLoad()
	restartNode := func(name string) (leaders []string) {
		require.NoError(t, c.StopNodes(name))
		if name == "a1" {
			c.waitForNoLeaders(name)
			leaders = c.GetLeaders(c.ctx)
		}
		load.waitForProgress()
		c.startNodes(name)
		c.waitUntilHealthy()
		return leaders
	}
	// A handover avoids a store that has just been late, so a1 restarts again if one store got every shard.
	const maxHandoverCount = 3
	var leaders []string
	for range maxHandoverCount {
		require.NoError(t, c.SetBalancingSuspended(c.ctx, true))
		for shard := range uint32(c.Manifest().ShardCount) {
			require.NoError(t, c.TransferLeader(c.ctx, shard, "a1"))
		}
		if leaders = restartNode("a1"); slices.Contains(leaders, "b1") && slices.Contains(leaders, "c1") {
			break
		}
	}
	require.Subset(t, leaders, []string{"b1", "c1"})
	restartNode("b1")
	restartNode("c1")
	load.finish("a1")
}

// The only timing requirement is a lower bound, which a slow machine cannot violate.
func TestSnapshotsKeepToTheConfiguredRate(t *testing.T) {
	const documentSize, documentCount, bytesPerSecond = 256 << 10, 12, 1 << 20
	c := startCluster(t, devcluster.Options{ConfigOverrides: map[string]any{"raft.snapshot_rate": config.ByteSize(bytesPerSecond).String()}})
	for index := range documentCount {
		document := make([]byte, documentSize)
		_, _ = rand.Read(document)
		c.commitWrite(client.CreateAccount{Name: fmt.Sprint("large/", index), Document: document})
	}
	load := c.startSteadyLoad()
	require.NoError(t, c.KillNodes("c1"))
	require.NoError(t, c.WipeData("c1"))
	startTime := time.Now()
	c.startNodes("c1")
	c.waitUntilHealthy()
	require.GreaterOrEqual(t, time.Since(startTime), (documentCount-1)*documentSize*time.Second/bytesPerSecond)
	c.requireCompleteReplica("c1", load)
}

func TestOneWayCutBetweenTwoZonesIsSurvivedAndReported(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	load := c.startSteadyLoad()
	for _, leader := range []string{"a1", "b1", "c1"} {
		c.leadLoadedShards(load, leader)
		require.NoError(t, c.CutOneWay("zone-a", "zone-b"))
		for _, name := range []string{"a1", "b1"} {
			c.waitUntil(func() error {
				if count := c.readMetric(name, "tessaly_unreachable_peers"); count != 1 {
					return fmt.Errorf("node=%s: unreachable_peers=%v, expected 1", name, count)
				}
				return nil
			})
		}
		load.waitForProgress()
		require.NoError(t, c.Heal())
		c.waitUntilHealthy()
	}
	load.finish("b1")
}
