package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/nodepb"
)

func TestNodeOfAnEarlierReleaseIsRefusedOnceAllAreUpgraded(t *testing.T) {
	for _, change := range []*nodepb.TopologyChange{
		{Change: &nodepb.TopologyChange_AddNode{AddNode: &nodepb.Node{Name: "gateway", Zone: "a", Gateway: true}}},
		{Change: &nodepb.TopologyChange_UpdateNode{UpdateNode: &nodepb.Node{Name: "c1", Zone: "c", Gateway: true, StoreId: 399}}},
	} {
		current := buildTopology(t, 1, 1, 1, 1)
		for _, node := range current.Nodes {
			_, err := applyChange(buildSettledView(current, nil), change)
			require.NoError(t, err)
			node.FormatLevel = 1
		}
		_, err := applyChange(buildSettledView(current, nil), change)
		require.ErrorContains(t, err, "format_level=0, expected at least 1")
	}
}

func TestStoreThatIgnoresWildcardsIsRefusedOnceAllStoresEnforceThem(t *testing.T) {
	current := buildTopology(t, 1, 1, 1, 1)
	added := &nodepb.Node{Name: "a9", Zone: "a", StoreId: 999, FormatLevel: 2}
	change := &nodepb.TopologyChange{Change: &nodepb.TopologyChange_AddNode{AddNode: added}}
	for _, node := range current.Nodes {
		_, err := applyChange(buildSettledView(current, nil), change)
		require.NoError(t, err)
		node.FormatLevel = 3
	}
	_, err := applyChange(buildSettledView(current, nil), change)
	require.ErrorContains(t, err, "format_level=2, expected at least 3")

	added.FormatLevel = 3
	for _, node := range current.Nodes {
		_, err := applyChange(buildSettledView(current, nil), change)
		require.NoError(t, err)
		node.FormatLevel = 4
	}
	_, err = applyChange(buildSettledView(current, nil), change)
	require.ErrorContains(t, err, "format_level=3, expected at least 4")
}
