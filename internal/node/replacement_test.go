package node_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/config"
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
