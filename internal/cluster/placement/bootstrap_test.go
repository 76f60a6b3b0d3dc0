package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/nodepb"
)

func TestNodesThatGotATopologyDuringTheProbesHaveNoDecider(t *testing.T) {
	reports := []*nodepb.ProbeResponse{{Node: &nodepb.Node{Name: "a1"}, TopologyVersion: 1}, {Node: &nodepb.Node{Name: "b1"}, TopologyVersion: 1}}
	_, err := selectDecider(reports, reports[0])
	require.ErrorContains(t, err, "has received a topology")
}
