package node_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/devtools/loopback/loopbacktest"
)

// replaceNode follows docs/deployment.md, except that it leaves the files of stopped nodes as they are.
func (c *testCluster) replaceNode(oldName, newName string) {
	c.provisionNodes("prepare-node", newName)
	c.startNode(newName)
	addresses := c.loadConfig(newName).Listen
	c.runSuccessfully("cluster", "add-node", newName, "--address", addresses.NodeAddress)
	c.runSuccessfully("cluster", "drain-node", oldName, "--endpoint", addresses.GRPCAddress)
	c.runSuccessfully("cluster", "remove-node", oldName, "--yes", "--endpoint", addresses.GRPCAddress)
	c.stopNode(oldName)
	require.NoError(c.t, os.RemoveAll(c.directory.NodeDirectory(oldName)))
	for name := range c.stoppers {
		c.editConfig(name, func(node *config.Node) { delete(node.Peers, oldName) })
	}
}

func TestStoreRejoinsAfterAllOfItsPeersWereReplaced(t *testing.T) {
	c := startTestCluster(t)
	expected := c.issueTokens("first")
	c.stopNode("c1")
	c.replaceNode("a1", "a2")
	c.replaceNode("b1", "b2")
	c.startNode("c1")
	c.waitForStatus("a healthy cluster", clusterStatus.isSettled)
	c.requireChecks("c1", expected)
}

func TestNodeWithoutPeersRejoinsWithAnEmptyDirectory(t *testing.T) {
	c := startTestCluster(t, "a2,roles=gateway")
	for _, name := range []string{"c1", "a2"} {
		c.stopNode(name)
		c.editConfig(name, func(node *config.Node) { node.Peers, node.DataDirectory = nil, node.DataDirectory+"-empty" })
		c.startNode(name)
	}
	c.runSuccessfully("cluster", "status", "--wait", "--endpoint", c.loadConfig("a1").Listen.GRPCAddress)
}

func TestGatewayThatCannotWriteItsTopologyFollowsChanges(t *testing.T) {
	c := startTestCluster(t, "a2,roles=gateway", "b2,roles=gateway")
	path := filepath.Join(c.loadConfig("a2").DataDirectory, "topology")
	require.NoError(t, errors.Join(os.Remove(path), os.Mkdir(path, 0o700)))
	c.runSuccessfully("cluster", "remove-node", "b2", "--yes", "--endpoint", c.loadConfig("a1").Listen.GRPCAddress)
	c.waitForStatus("a2 to omit b2", func(clusterStatus) bool {
		return !strings.Contains(c.runSuccessfully("cluster", "status", "--json", "--endpoint", c.loadConfig("a2").Listen.GRPCAddress), `"b2"`)
	})
}

// The other nodes dial c1 at the address that it advertises.
func TestEmptyMachineAtAFormerAddressDoesNotTakeTheName(t *testing.T) {
	c := startTestCluster(t)
	for _, name := range []string{"a1", "b1"} {
		c.stopNode(name)
		c.editConfig(name, func(node *config.Node) { delete(node.Peers, "c1") })
		c.startNode(name)
		c.waitForStatus("the restart", clusterStatus.isSettled)
	}
	first := c.loadConfig("c1")
	second := *first
	second.DataDirectory, second.Listen.NodeAddress = first.DataDirectory+"-second", loopbacktest.ReserveAddress(t)
	second.Advertise.NodeAddress = second.Listen.NodeAddress
	switchMachine := func(machine config.Node) {
		c.stopNode("c1")
		c.editConfig("c1", func(node *config.Node) { *node = machine })
		c.startNode("c1")
	}
	switchMachine(second)
	c.waitForStatus("the replacement", clusterStatus.isSettled)

	require.NoError(t, os.RemoveAll(first.DataDirectory))
	switchMachine(*first)
	c.waitForStatus("the refusal", func(status clusterStatus) bool {
		require.Zero(t, status.findNode("c1").ReplicaCount)
		log, err := os.ReadFile(filepath.Join(c.root, "c1.log"))
		return err == nil && bytes.Contains(log, []byte("has been replaced: stop this process, or list"))
	})
	switchMachine(second)
	c.waitForStatus("the replacement's return", clusterStatus.isSettled)
}

// Each node lists only those that existed when it was prepared.
func TestEmptyNodesFormAClusterAfterReplacements(t *testing.T) {
	for name, command := range map[string][]string{"rebuild": {"recovery", "rebuild", "--yes"}, "bootstrap": {"cluster", "bootstrap"}} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			c.provisionNodes("prepare-node", "a2")
			c.provisionNodes("prepare-node", "b2")
			for _, name := range []string{"a2", "b2", "c1"} {
				c.editConfig(name, func(node *config.Node) {
					delete(node.Peers, "a1")
					delete(node.Peers, "b1")
				})
				c.startNode(name)
			}
			buildArguments := func(node string) []string {
				return append(command[:len(command):len(command)], "--shards", fmt.Sprint(shardCount), "--endpoint", c.loadConfig(node).Listen.GRPCAddress)
			}
			c.requireFailure(1, "zones", buildArguments("a2")...)
			c.runSuccessfully(buildArguments("b2")...)
			c.waitForStatus("three members", func(s clusterStatus) bool { return len(s.Nodes) == 3 })
		})
	}
}
