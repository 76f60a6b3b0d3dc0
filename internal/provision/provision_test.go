package provision_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/provision"
)

func describeNode(name string, port int) provision.Cluster {
	node := config.DefaultNode()
	node.Name, node.Zone, node.DataDirectory = name, "a", "data"
	node.Listen = config.Addresses{
		GRPCAddress: fmt.Sprint("127.0.0.1:", port), HTTPAddress: fmt.Sprint("127.0.0.1:", port+1), NodeAddress: fmt.Sprint("127.0.0.1:", port+2),
	}
	return provision.Cluster{Nodes: []config.Node{node}}
}

func TestPreparedNodeRejectsTheDeniedCertificates(t *testing.T) {
	const expected = "serial:1f\n"
	directory := provision.Directory(t.TempDir())
	_, err := provision.InitializeCluster(directory, describeNode("a1", 7400))
	require.NoError(t, err)
	require.FileExists(t, directory.DenyListFile())
	require.NoError(t, os.WriteFile(directory.DenyListFile(), []byte(expected), 0o600))

	_, err = provision.PrepareNodes(directory, describeNode("a2", 7410))
	require.NoError(t, err)
	node, err := config.LoadNode(directory.NodeConfigFile("a2"))
	require.NoError(t, err)
	content, err := os.ReadFile(node.TLS.DenyListFile)
	require.NoError(t, err)
	require.Equal(t, expected, string(content))
}

func TestPreparedNodeInheritsClusterWideSettings(t *testing.T) {
	directory, cluster := provision.Directory(t.TempDir()), describeNode("a1", 7400)
	first := &cluster.Nodes[0]
	first.Lease.Margin.Duration, first.Store.MaxTokenLifetime.Duration = time.Second, time.Hour
	first.Vault.BacklogBudget, first.Lease.Enabled = 100*config.GiB, true
	first.Gateway = config.Gateway{DisableLeases: true, TrustOwnClock: true}
	_, err := provision.InitializeCluster(directory, cluster)
	require.NoError(t, err)

	// The store keys of a gateway-only node keep their defaults, and cause no conflict.
	gateway := describeNode("a0", 7410)
	gateway.Nodes[0].Roles = []string{config.RoleGateway}
	_, err = provision.PrepareNodes(directory, gateway)
	require.NoError(t, err)
	_, err = provision.PrepareNodes(directory, describeNode("a2", 7420))
	require.NoError(t, err)
	second, err := config.LoadNode(directory.NodeConfigFile("a2"))
	require.NoError(t, err)
	require.Equal(t, first.Lease, second.Lease)
	require.Equal(t, first.Store, second.Store)
	require.Equal(t, first.Vault, second.Vault)
	require.Equal(t, config.Gateway{DisableLeases: true}, second.Gateway)

	second.Store.MaxTokenLifetime.Duration = 2 * time.Hour
	require.NoError(t, config.Write(directory.NodeConfigFile("a2"), second))
	_, err = provision.PrepareNodes(directory, describeNode("a3", 7430))
	require.ErrorContains(t, err, `inherit store.max_token_lifetime: the file of node "a1" has 1h`)
	require.NoDirExists(t, directory.NodeDirectory("a3"))
}

func TestPreparedNodeWidensNoListener(t *testing.T) {
	for host, expected := range map[string]string{"127.0.0.9": "127.0.0.9:7411", "192.0.2.1": ""} {
		directory, cluster := provision.Directory(t.TempDir()), describeNode("a1", 7400)
		cluster.Nodes[0].Listen.HTTPAddress = host + ":7401"
		_, err := provision.InitializeCluster(directory, cluster)
		require.NoError(t, err)
		added := describeNode("a2", 7410)
		if expected == "" {
			_, err = provision.PrepareNodes(directory, added)
			require.ErrorContains(t, err, "listen.http_address")
			added.ExplicitListeners, expected = []string{"a2"}, "127.0.0.1:7411"
		}
		_, err = provision.PrepareNodes(directory, added)
		require.NoError(t, err)
		node, err := config.LoadNode(directory.NodeConfigFile("a2"))
		require.NoError(t, err)
		require.Equal(t, expected, node.Listen.HTTPAddress)
	}
}
