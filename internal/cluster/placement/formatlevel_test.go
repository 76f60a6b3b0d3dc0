package placement

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
)

func TestNodeBelowTheRequiredFormatLevelCannotJoin(t *testing.T) {
	const previous, current = logentry.MinPeerFormatLevel, logentry.FormatLevel
	for memberLevels, expected := range map[[3]uint32]uint32{
		{0, 0, 0}: previous, {0, current, current}: previous, {previous, current, current}: previous, {current, current, current}: current,
	} {
		members := buildTopology(t, 1, 1, 1, 1)
		for index, node := range members.Nodes {
			node.FormatLevel = memberLevels[index]
		}
		for _, level := range []uint32{expected - 1, expected} {
			added, updated := &nodepb.Node{Name: "gateway", Zone: "a", Gateway: true, FormatLevel: level}, proto.CloneOf(members.Nodes[2])
			updated.FormatLevel = level
			view := buildSettledView(members, nil)
			_, addErr := applyChange(view, &nodepb.TopologyChange{Change: &nodepb.TopologyChange_AddNode{AddNode: added}})
			_, updateErr := applyChange(view, &nodepb.TopologyChange{Change: &nodepb.TopologyChange_UpdateNode{UpdateNode: updated}})
			_, recoveryErr := PlanRecovery(members, Recovery{Epoch: 7, Reachable: []*nodepb.Node{members.Nodes[0], members.Nodes[1], updated}})
			for _, err := range []error{addErr, updateErr, recoveryErr} {
				if level == expected {
					require.NoError(t, err)
				} else {
					require.ErrorContains(t, err, fmt.Sprintf("format_level=%d, expected at least %d", level, expected))
				}
			}
		}
	}
}
