package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/nodepb"
)

func TestAcceptanceWaitsForASlowStore(t *testing.T) {
	node, epochs := &nodepb.Node{Name: "a1", StoreId: 1}, map[uint32]uint64{0: testEpoch}
	require.ErrorContains(t, inventory{}.checkMerged(epochs, []*nodepb.Node{node}), "has not listed")
	require.NoError(t, inventory{{Node: node, TopologyVersion: testEpoch}}.checkMerged(epochs, []*nodepb.Node{node}))
}
