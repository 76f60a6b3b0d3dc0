package provision_test

import (
	"fmt"
	"os"
	"testing"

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
