package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/multiraft"
)

func TestSpaceShortageFollowsTheVotersLastReports(t *testing.T) {
	free, low := storeView{hasReport: true}, storeView{hasReport: true, lowOnSpace: true}
	var shortage *spaceShortage
	for _, step := range []struct {
		name               string
		stores             map[uint64]storeView
		voters             multiraft.Configuration
		isShort, isUnknown bool
	}{
		{name: "before the peers have answered", stores: map[uint64]storeView{1: free, 2: {}, 3: {unreachableFor: time.Second}}, isUnknown: true},
		{name: "two are low", stores: map[uint64]storeView{1: free, 2: low, 3: low}, isShort: true},
		{name: "their reports are outdated", stores: map[uint64]storeView{1: free, 2: {}, 3: {}}, isShort: true},
		{name: "one is low", stores: map[uint64]storeView{1: free, 2: low, 3: free}},
		{name: "every report is outdated", stores: map[uint64]storeView{1: {}, 2: {}, 3: {}}},
		{name: "another is unreachable", stores: map[uint64]storeView{1: free, 2: low, 3: {unreachableFor: time.Second}}, isShort: true},
		{name: "its failed probe is outdated", stores: map[uint64]storeView{1: free, 2: low, 3: {}}, isShort: true},
		{
			name: "a move has not replaced a low voter yet", stores: map[uint64]storeView{1: free, 2: low, 3: free, 4: low},
			voters: multiraft.Configuration{Voters: []uint64{1, 2, 4}}, isShort: true,
		},
	} {
		view := &clusterView{groups: []*nodepb.GroupPlacement{{StoreIds: []uint64{1, 2, 3}}}, stores: step.stores}
		shortage = newSpaceShortage(shortage, view, []multiraft.Status{{Configuration: step.voters}})
		isShort, _, isUnknown := shortage.classifyGroup(0)
		require.Equal(t, []bool{step.isShort, step.isUnknown}, []bool{isShort, isUnknown}, step.name)
	}
}
