package placement

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/nodepb"
)

func TestNodesThatGotATopologyDuringTheProbesHaveNoDecider(t *testing.T) {
	reports := []*nodepb.ProbeResponse{{Node: &nodepb.Node{Name: "a1"}, TopologyVersion: 1}, {Node: &nodepb.Node{Name: "b1"}, TopologyVersion: 1}}
	_, err := selectDecider(reports, reports[0])
	require.ErrorContains(t, err, "has received a topology")
}

// selectDeciderOf runs selectDecider on the node caller. Bit j of lists[i] means that node i lists node j.
func selectDeciderOf(lists []int, caller int) (*nodepb.Node, error) {
	var reports []*nodepb.ProbeResponse
	var own *nodepb.ProbeResponse
	for index, list := range lists {
		report := &nodepb.ProbeResponse{Node: &nodepb.Node{Name: strconv.Itoa(index), StoreId: uint64(index)}}
		for listed := range lists {
			if list&(1<<listed) != 0 {
				report.ConfiguredMembers = append(report.ConfiguredMembers, strconv.Itoa(listed))
			}
		}
		if lists[caller]&(1<<index) != 0 {
			reports = append(reports, report)
		}
		if index == caller {
			own = report
		}
	}
	return selectDecider(reports, own)
}

// Node 3 was added last, and only the gateway, node 0, lists it.
func TestNodesWithUnevenPeersHaveADecider(t *testing.T) {
	decider, err := selectDeciderOf([]int{0b1111, 0b0111, 0b0111, 0b1111}, 3)
	require.NoError(t, err)
	require.Equal(t, "1", decider.Name)
}

func TestCallsWithACommonMemberSelectOneDecider(t *testing.T) {
	const nodeCount = 4
	const ownBits = 0x8421
	for matrix := range 1 << (nodeCount * nodeCount) {
		if matrix&ownBits != ownBits {
			continue
		}
		lists := []int{matrix & 15, matrix >> 4 & 15, matrix >> 8 & 15, matrix >> 12}
		for pair := range nodeCount * nodeCount {
			first, _ := selectDeciderOf(lists, pair/nodeCount)
			second, _ := selectDeciderOf(lists, pair%nodeCount)
			if first != nil && second != nil && lists[pair/nodeCount]&lists[pair%nodeCount] != 0 {
				require.Equal(t, first.Name, second.Name, "lists=%04b", lists)
			}
		}
	}
}
