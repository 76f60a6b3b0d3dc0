package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/multiraft"
)

func removeA2(view *clusterView) error {
	_, err := applyChange(view, &nodepb.TopologyChange{Change: &nodepb.TopologyChange_RemoveNode{RemoveNode: &tessalyv1.RemoveNodeRequest{Name: "a2"}}})
	return err
}

// buildDrainedView returns a view in which nothing is placed on a2.
func buildDrainedView(t *testing.T) *clusterView {
	current := buildTopology(t, 1, 1, 1, 1)
	current.Nodes = buildNodes(2, 1, 1)
	return buildSettledView(current, nil)
}

func TestEarlierVoterStaysUntilAMajorityHasRecordedTheChange(t *testing.T) {
	view := buildDrainedView(t)
	for unsettledCount, storeID := range []uint64{101, 201} {
		store := view.stores[storeID]
		store.unsettledGroups = []uint32{1}
		view.stores[storeID] = store
		require.Equal(t, unsettledCount == 0, hasMoved(view, 102, multiraft.Status{Group: 1, LastIndex: 100}))
		require.Equal(t, unsettledCount == 0, removeA2(view) == nil)
	}
}

func TestStoreThatMayHaveTheOnlyUnarchivedLogIsNotRemoved(t *testing.T) {
	type backlogs = map[uint64]map[uint32]*nodepb.ArchiveBacklog
	view := buildDrainedView(t)
	view.backlogs = backlogs{102: {1: {HasEntries: true}}}
	require.ErrorContains(t, removeA2(view), "keeps entries of shards=[0]")
	afterSnapshot := &nodepb.ArchiveBacklog{LacksNextEntry: true, FirstSequence: 50, LastSequence: 60}
	view.backlogs = backlogs{101: {1: afterSnapshot}, 201: {1: afterSnapshot}}
	require.ErrorContains(t, removeA2(view), "may have the only entries of shards=[0]")
	view.backlogs[102] = nil
	require.NoError(t, removeA2(view), "it has answered, and has no replica")
	view.backlogs = backlogs{101: {1: afterSnapshot}, 201: {1: {FirstSequence: 5, LastSequence: 48}}}
	require.ErrorContains(t, removeA2(view), "may have the only entries of shards=[0]", "a voter has only the first of them")
	view.backlogs[201][1].LastSequence++
	require.NoError(t, removeA2(view), "it is down, and other stores have the entries")
}

func TestFormerStoreIsAdmittedOnlyByARecovery(t *testing.T) {
	current := buildTopology(t, 1, 1, 1, 1)
	register := func(storeID uint64) (*nodepb.Topology, error) {
		updated := &nodepb.Node{Name: "c1", Zone: "c", Gateway: true, StoreId: storeID}
		return applyChange(buildSettledView(current, nil), &nodepb.TopologyChange{Change: &nodepb.TopologyChange_UpdateNode{UpdateNode: updated}})
	}
	current, err := register(399)
	require.NoError(t, err)
	_, err = register(301)
	require.ErrorContains(t, err, "has been replaced")
	current, err = PlanRecovery(current, Recovery{Epoch: 1000, Reachable: buildNodes(1, 1, 1)})
	require.NoError(t, err)
	_, err = register(399)
	require.ErrorContains(t, err, "has been replaced")
}

func TestTrustedDisksAdmitAFormerStoreOnlyIfItIsNeeded(t *testing.T) {
	replacement := &nodepb.TopologyChange_UpdateNode{UpdateNode: &nodepb.Node{Name: "c1", Zone: "c", Gateway: true, StoreId: 399}}
	current, err := applyChange(buildSettledView(buildTopology(t, 1, 1, 1, 1), nil), &nodepb.TopologyChange{Change: replacement})
	require.NoError(t, err)
	planStoreID := func(survivorID uint64, reachable []*nodepb.Node) uint64 {
		next, err := PlanRecovery(current, Recovery{Epoch: 1000, Reachable: reachable, KeepsPlacement: true, Groups: map[uint32]LostGroup{1: {SurvivorID: survivorID}}})
		require.NoError(t, err)
		return findNode(next, "c1").StoreId
	}
	require.EqualValues(t, 399, planStoreID(201, buildNodes(1, 1, 1)))
	require.EqualValues(t, 301, planStoreID(301, buildNodes(1, 1, 1)), "it has the newest log")
	require.EqualValues(t, 301, planStoreID(201, buildNodes(0, 1, 1)), "it is the second voter")
}

func TestStoreThatARecoveryGaveUpIsRemovableUntilItReturns(t *testing.T) {
	recovered, err := PlanRecovery(buildDrainedView(t).topology, Recovery{Epoch: 1000, Reachable: buildNodes(1, 1, 1)})
	require.NoError(t, err)
	removeWhileDown := func(current *nodepb.Topology) error {
		view := buildSettledView(current, map[uint64]time.Duration{102: time.Minute})
		require.Nil(t, pruneLostStores(view))
		view.backlogs = map[uint64]map[uint32]*nodepb.ArchiveBacklog{101: {1: {LacksNextEntry: true, FirstSequence: 50, LastSequence: 60}}}
		return removeA2(view)
	}
	require.NoError(t, removeWhileDown(recovered))
	require.ErrorContains(t, removeWhileDown(pruneLostStores(buildSettledView(recovered, nil))), "may have the only entries")
}
