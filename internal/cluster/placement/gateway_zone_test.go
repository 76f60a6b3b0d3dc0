package placement

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/devtools/knownbug"
	"github.com/tessaly/registry/internal/nodepb"
)

// While the topology has the previous zone, the replacement does not leave when it stops, and its next start fails.
func TestRestrictedGatewayIsReplacedInAnotherZone(t *testing.T) {
	describeGateway := func(zone string) *nodepb.Node {
		return &nodepb.Node{Name: "edge-1", Zone: zone, Gateway: true, Restricted: true, FormatLevel: logentry.FormatLevel}
	}
	m := newModelCluster(t, 1, 1, 1, 1)
	require.NoError(t, m.applyChange(&nodepb.TopologyChange{Change: &nodepb.TopologyChange_AddNode{AddNode: describeGateway("a")}}))
	err := m.applyChange(&nodepb.TopologyChange{Change: &nodepb.TopologyChange_UpdateNode{UpdateNode: describeGateway("b")}})
	knownbug.ExpectFailure(t, func(t assert.TestingT) {
		assert.NoError(t, err)
		assert.Equal(t, "b", findNode(m.current, "edge-1").GetZone())
	})
}
