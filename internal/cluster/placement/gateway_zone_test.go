package placement

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
)

// While the topology has the previous zone, a restricted replacement does not leave when it stops.
func TestGatewayIsReplacedInAnotherZone(t *testing.T) {
	for _, isRestricted := range []bool{true, false} {
		describeGateway := func(zone string) *nodepb.Node {
			return &nodepb.Node{Name: "edge-1", Zone: zone, Gateway: true, Restricted: isRestricted, FormatLevel: logentry.FormatLevel}
		}
		m := newModelCluster(t, 1, 1, 1, 1)
		require.NoError(t, m.applyChange(&nodepb.TopologyChange{Change: &nodepb.TopologyChange_AddNode{AddNode: describeGateway("a")}}))
		require.NoError(t, m.applyChange(&nodepb.TopologyChange{Change: &nodepb.TopologyChange_UpdateNode{UpdateNode: describeGateway("b")}}))
		require.Equal(t, "b", findNode(m.current, "edge-1").GetZone())
	}
}

func TestStoreKeepsItsZone(t *testing.T) {
	m := newModelCluster(t, 1, 2, 1, 1)
	for _, storeID := range []uint64{101, 999, 0} {
		moved := proto.CloneOf(findNode(m.current, "a1"))
		moved.Zone, moved.StoreId = "b", storeID
		err := m.applyChange(&nodepb.TopologyChange{Change: &nodepb.TopologyChange_UpdateNode{UpdateNode: moved}})
		require.ErrorContains(t, err, `has zone="b", expected "a"`, "store_id=%d", storeID)
	}
}
