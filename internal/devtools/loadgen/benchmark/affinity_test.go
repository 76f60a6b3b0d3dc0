package benchmark

import (
	"testing"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func buildMachine(coreCount int) (cores []int, nodes []devcluster.Node) {
	for core := range coreCount {
		cores = append(cores, core)
	}
	for _, letter := range []string{"a", "b", "c"} {
		nodes = append(nodes,
			devcluster.Node{Name: letter + "1", Roles: []devcluster.Role{devcluster.RoleGateway, devcluster.RoleStore}},
			devcluster.Node{Name: "vault-" + letter, Roles: []devcluster.Role{devcluster.RoleVault}})
	}
	return cores, nodes
}

func TestDefaultCoreSetsAreDisjoint(t *testing.T) {
	cores, nodes := buildMachine(32)
	_, fleetCoresPerNode := (&Options{Callers: CallerOptions{Protocol: ProtocolFleet}}).selectDedicatedNodes(32, nodes, nil)
	require.Equal(t, 6, fleetCoresPerNode)
	_, coresPerAgent := (&Options{Callers: CallerOptions{Protocol: ProtocolAgent}}).selectDedicatedNodes(32, nodes, make([]*tessalyv1.Endpoint, 3))
	require.Equal(t, 4, coresPerAgent)
	names, coresPerNode := new(Options).selectDedicatedNodes(len(cores), nodes, nil)
	assignment, err := assignCores(cores, nodes, names, coresPerNode)
	require.NoError(t, err)
	require.Equal(t, []string{"a1", "b1", "c1"}, names)
	assignment.separateGenerator(false)
	require.Subset(t, assignment.formatCoreSets(), map[string]string{"b1": "6-11", "proxy": "18-20", "vault-a": "21-23", "generator": "24-31"})
}

func TestFleetLeavesTheProxyItsOwnCores(t *testing.T) {
	cores, nodes := buildMachine(32)
	assignment, err := assignCores(cores, nodes, []string{"a1", "b1", "c1"}, 6)
	require.NoError(t, err)
	assignment.separateProxy()
	require.Subset(t, assignment.formatCoreSets(), map[string]string{"b1": "6-11", "proxy": "18-19", "vault-a": "20-31", "generator": "20-31"})
}

func TestCoreSetsNeedEnoughCoresAndAnOwnCluster(t *testing.T) {
	for name, test := range map[string]struct {
		options   Options
		coreCount int
		expected  bool
	}{
		"enough cores":     {Options{}, 24, true},
		"too few cores":    {Options{}, 16, false},
		"too many nodes":   {Options{Cluster: devcluster.Options{NodesPerZone: 2}}, 32, false},
		"disabled":         {Options{DisableCoreSets: true}, 32, false},
		"existing cluster": {Options{Profile: &client.Options{}}, 32, false},
		"gateway cores":    {Options{CoresPerGateway: 1}, 4, true},
	} {
		require.Equal(t, test.expected, test.options.usesCoreSets(test.coreCount), name)
	}
}

func TestGatewayCoresLeaveTheRestShared(t *testing.T) {
	_, nodes := buildMachine(0)
	cores, gateways := []int{0, 2, 3, 4, 5, 8}, []*tessalyv1.Endpoint{{Name: "b1"}}
	names, coresPerNode := (&Options{CoresPerGateway: 2}).selectDedicatedNodes(len(cores), nodes, gateways)
	assignment, err := assignCores(cores, nodes, names, coresPerNode)
	require.NoError(t, err)
	require.Subset(t, assignment.formatCoreSets(), map[string]string{"b1": "0,2", "a1": "3-5,8", "proxy": "3-5,8", "generator": "3-5,8"})

	_, err = assignCores(cores, nodes, names, len(cores))
	require.ErrorIs(t, err, ErrInvalidOptions)
}
