package devcluster

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodesShareTheCores(t *testing.T) {
	manifest := &Manifest{Nodes: (&Cluster{}).planNodes(&Options{})}
	liveNode, vaultNode := &manifest.Nodes[0], &manifest.Nodes[1]
	require.Equal(t, 16, manifest.computeCoreShare(liveNode, 64))
	require.Equal(t, 4, manifest.computeCoreShare(vaultNode, 64))
	require.Equal(t, 2, manifest.computeCoreShare(liveNode, 1))
}

func TestUserOverridesTheCoreShare(t *testing.T) {
	manifest := &Manifest{Nodes: (&Cluster{}).planNodes(&Options{})}
	getEffectiveEnvironment := func() []string { return (&exec.Cmd{Env: manifest.buildEnvironment(&manifest.Nodes[0])}).Environ() }
	t.Setenv("GOMAXPROCS", "1000")
	require.Contains(t, getEffectiveEnvironment(), "GOMAXPROCS=1000")
	manifest.Environment = []string{"GOMAXPROCS=2000"}
	require.Contains(t, getEffectiveEnvironment(), "GOMAXPROCS=2000")
}
