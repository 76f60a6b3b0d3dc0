package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/multiraft"
)

// startMoves returns the view in which the first moves of current have started, and none has finished.
func startMoves(t *testing.T, current *nodepb.Topology, downFor map[uint64]time.Duration) (*clusterView, []move) {
	moves := planMoves(buildSettledView(current, downFor), testReplaceAfter)
	require.Len(t, moves, maxConcurrentMoves)
	view := buildSettledView(applyMoves(current, moves), downFor)
	for _, started := range moves {
		configuration := multiraft.Configuration{Voters: ListGroups(current)[started.group].StoreIds, Learners: []uint64{started.to.StoreId}}
		view.leaders[started.group] = describeLedGroup(multiraft.Status{Group: started.group, Configuration: configuration}, view.groups[started.group].StoreIds)
		target := view.stores[started.to.StoreId]
		target.unsettledGroups = append(target.unsettledGroups, started.group)
		view.stores[started.to.StoreId] = target
	}
	return view, moves
}

func TestEveryRunningMoveTakesCapacity(t *testing.T) {
	current := buildTopology(t, 24, 2, 2, 1)
	findNode(current, "a1").Draining = true
	view, moves := startMoves(t, current, nil)
	findNode(view.topology, "b1").Draining = true
	require.Empty(t, planMoves(view, testReplaceAfter), "a second drain")
	delete(view.leaders, moves[0].group)
	require.Empty(t, planMoves(view, testReplaceAfter), "a leader has not reported")
	view, _ = startMoves(t, current, map[uint64]time.Duration{301: time.Second})
	require.Empty(t, planMoves(view, testReplaceAfter), "a voter that stays is down")
}

func TestMovesOntoAStoreDoNotBlockItsDrain(t *testing.T) {
	current := buildTopology(t, 12, 1, 1, 1)
	current.Nodes = buildNodes(2, 1, 1)
	for _, isStalled := range []bool{false, true} {
		view, _ := startMoves(t, current, nil)
		target := view.stores[102]
		target.diskStalled = isStalled
		view.stores[102] = target
		require.Empty(t, planMoves(view, testReplaceAfter))
		target.node.Draining = true
		require.Zero(t, countReplicas(applyMoves(view.topology, planMoves(view, testReplaceAfter)))[102])
	}
}

func TestMoveOntoAStoreThatIsLowOnSpaceIsRedirectedIfAnotherWaitsForIt(t *testing.T) {
	view := buildSettledView(buildTopology(t, 1, 2, 2, 1), nil)
	view.leaders[1].Settled = false
	target := view.stores[102]
	expected := []move{{1, target.node, view.stores[101].node}}
	for _, isStalled := range []bool{false, true} {
		target.lowOnSpace, target.diskStalled = !isStalled, isStalled
		view.stores[102], view.leaders[1].VoterIds = target, []uint64{101, 201, 301}
		view.groups[1].StoreIds = []uint64{102, 202, 301}
		require.Equal(t, expected, planMoves(view, testReplaceAfter))
		view.groups[1].StoreIds = []uint64{102, 201, 301}
		require.Empty(t, planMoves(view, testReplaceAfter))
		view.leaders[1].VoterIds = []uint64{201, 301}
		require.Equal(t, expected, planMoves(view, testReplaceAfter), "the group lacks a voter")
	}
}

func TestMissingVoterIsPromotedWhileAnotherLearnerIsBehind(t *testing.T) {
	planPromotion := func(voters []uint64, caughtUpID uint64) *reconfiguration {
		status := multiraft.Status{Group: 1, Configuration: multiraft.Configuration{Voters: voters, Learners: []uint64{102, 202}}}
		for _, storeID := range status.Configuration.Learners {
			status.Followers = append(status.Followers, multiraft.FollowerStatus{StoreID: storeID, IsLearner: true, CaughtUp: storeID == caughtUpID})
		}
		return planStep(status, []uint64{102, 202, 301})
	}
	require.Equal(t, &reconfiguration{voters: []uint64{101, 202, 301}, learners: []uint64{102}}, planPromotion([]uint64{101, 301}, 202))
	require.Nil(t, planPromotion([]uint64{101, 301}, 102), "zone a has a voter")
	require.Nil(t, planPromotion([]uint64{101, 201, 301}, 202), "no voter is missing")
}

func TestLearnerOnAStoreThatIsLowOnSpaceDelaysNoOtherGroup(t *testing.T) {
	view := buildSettledView(buildTopology(t, 1, 2, 1, 1), nil)
	led := []multiraft.Status{{Followers: []multiraft.FollowerStatus{{StoreID: 102, IsLearner: true, Active: true}}}}
	require.Equal(t, 1, countLearnerGroups(led, view))
	view.stores[102] = storeView{stable: true, lowOnSpace: true}
	require.Zero(t, countLearnerGroups(led, view))
	view.stores[102] = storeView{stable: true, diskStalled: true}
	require.Zero(t, countLearnerGroups(led, view))
}

func TestLeavingLeaderChoosesNoLaggingSuccessor(t *testing.T) {
	view, placed := buildSettledView(buildTopology(t, 1, 2, 1, 1), nil), []uint64{102, 201, 301}
	status := multiraft.Status{
		Leadership: multiraft.Leadership{LeaderID: 101}, Configuration: multiraft.Configuration{Voters: []uint64{101, 201, 301}, Learners: []uint64{102}},
		Followers: []multiraft.FollowerStatus{
			{StoreID: 102, IsLearner: true, CaughtUp: true},
			{StoreID: 201, CaughtUp: true, CanLead: true}, {StoreID: 301, CaughtUp: true, CanLead: true, IsLagging: true},
		},
	}
	excludeIneligibleLeaders(view, status.Followers)
	require.Equal(t, &reconfiguration{voters: placed, transferTo: 201}, planStep(status, placed))
	view.stores[201] = storeView{stable: true}
	excludeIneligibleLeaders(view, status.Followers)
	require.Equal(t, &reconfiguration{voters: placed}, planStep(status, placed))
}

func TestReplicasMoveOnlyToAStoreWithSpaceForThem(t *testing.T) {
	current := buildTopology(t, 4, 1, 1, 1)
	current.Nodes = buildNodes(2, 1, 1)
	findNode(current, "a1").Draining = true
	view := buildSettledView(current, nil)
	view.spaces = map[uint64]*nodepb.StoreSpace{201: {ReplicaBytes: map[uint32]int64{1: 60, 2: 60, 3: 30, 4: 30}}, 102: {SpareBytes: 100}}
	listMovedGroups := func() (groups []uint32) {
		for _, planned := range planMoves(view, testReplaceAfter) {
			groups = append(groups, planned.group)
		}
		return groups
	}
	require.Equal(t, []uint32{MetadataGroup, 1, 3}, listMovedGroups())

	spaces := view.spaces
	view = buildSettledView(applyMoves(current, planMoves(view, testReplaceAfter)), nil)
	target := view.stores[102]
	target.unsettledGroups = []uint32{1, 3}
	view.stores[102], view.spaces = target, spaces
	require.Empty(t, listMovedGroups(), "the running moves need the space")
}

func TestStoreThatAnswersBetweenCrashesIsReplaced(t *testing.T) {
	current, outages := buildTopology(t, 2, 2, 1, 1), outageTracker{}
	planAt := func(now time.Duration, crashing storeView) []move {
		view := buildSettledView(current, nil)
		crashing.node = view.stores[101].node
		view.stores[101] = crashing
		outages.observe(view, now, testReplaceAfter)
		return planMoves(view, testReplaceAfter)
	}
	down, restarted, stable := storeView{unreachableFor: time.Second}, storeView{hasReport: true}, storeView{hasReport: true, stable: true}
	require.Empty(t, planAt(time.Second, down))
	require.Empty(t, planAt(2*time.Second, restarted))
	require.NotEmpty(t, planAt(testReplaceAfter, down))
	require.Empty(t, planAt(testReplaceAfter+time.Minute, stable))
	require.Empty(t, planAt(testReplaceAfter+2*time.Minute, down))
}

func TestStoreWithAStalledDiskIsReplaced(t *testing.T) {
	current, outages := buildTopology(t, 2, 2, 1, 1), outageTracker{}
	planAt := func(now time.Duration, isStalled bool) []move {
		view := buildSettledView(current, nil)
		store := view.stores[101]
		store.diskStalled = isStalled
		view.stores[101] = store
		outages.observe(view, now, testReplaceAfter)
		return planMoves(view, testReplaceAfter)
	}
	require.Empty(t, planAt(time.Second, true))
	require.Empty(t, planAt(2*time.Second, false))
	require.Empty(t, planAt(2*testReplaceAfter, true))
	require.NotEmpty(t, planAt(3*testReplaceAfter, true))
}

func TestStoreThatIsStableBetweenCrashesIsReplaced(t *testing.T) {
	const crashingID = 101
	down, stable := storeView{unreachableFor: time.Second}, storeView{hasReport: true, stable: true, hasTopology: true}
	for name, test := range map[string]struct {
		crashCount    int
		uptime        time.Duration
		expectedEmpty bool
	}{
		"crash loop":          {12, testReplaceAfter / 10, true},
		"short crash loop":    {6, testReplaceAfter / 10, false},
		"maintenance":         {minCrashLoopFailureCount - 1, testReplaceAfter / 2, false},
		"occasional restarts": {12, testReplaceAfter, false},
	} {
		t.Run(name, func(t *testing.T) {
			current, outages, now := buildTopology(t, 2, 2, 1, 1), outageTracker{}, time.Hour
			stepPlanner := func(elapsed time.Duration, crashing storeView) {
				view := buildSettledView(current, nil)
				crashing.node, now = view.stores[crashingID].node, now+elapsed
				view.stores[crashingID] = crashing
				outages.observe(view, now, testReplaceAfter)
				current = applyMoves(current, planMoves(view, testReplaceAfter))
			}
			for range test.crashCount {
				stepPlanner(time.Second, down)
				stepPlanner(test.uptime, stable)
			}
			require.Equal(t, test.expectedEmpty, countReplicas(current)[crashingID] == 0)
			stepPlanner(testReplaceAfter, stable)
			require.Equal(t, 1, countReplicas(current)[crashingID])
		})
	}
}

func TestMovesOntoAStoreThatHasRunLowOnSpaceBlockNoOtherDrain(t *testing.T) {
	current := buildTopology(t, 24, 2, 2, 1)
	findNode(current, "a1").Draining = true
	view, _ := startMoves(t, current, nil)
	target := view.stores[102]
	target.lowOnSpace = true
	view.stores[102] = target
	findNode(view.topology, "b1").Draining = true
	require.Len(t, planMoves(view, testReplaceAfter), maxConcurrentMoves)
}

// A store with slow links answers every probe, and stays a learner of all its groups.
func TestDemotedStoreBlocksNoOtherDrain(t *testing.T) {
	const slowID = 301
	current, err := PlanCluster("test", buildUpgradedNodes(3, 2, 2), 12, 2)
	require.NoError(t, err)
	findNode(current, "a1").Draining = true
	view := buildSettledView(current, nil)
	for group, placed := range view.groups {
		view.leaders[uint32(group)] = describeLedGroup(multiraft.Status{
			Configuration: multiraft.Configuration{Voters: subtractIDs(placed.StoreIds, []uint64{slowID}), Learners: []uint64{slowID}},
			Followers:     []multiraft.FollowerStatus{{StoreID: slowID, IsLearner: true, Active: true, SlowFor: demotionTimeout}},
		}, placed.StoreIds)
	}
	require.Len(t, planMoves(view, testReplaceAfter), maxConcurrentMoves)
}

func TestMovesOntoASlowStoreStopAndBlockNoOtherDrain(t *testing.T) {
	current := buildTopology(t, 24, 2, 2, 1)
	findNode(current, "a1").Draining = true
	view, started := startMoves(t, current, nil)
	view.leaders[started[0].group].SlowLearnerIds = []uint64{102}
	findNode(view.topology, "b1").Draining = true
	moves := planMoves(view, testReplaceAfter)
	require.Len(t, moves, maxConcurrentMoves)
	for _, planned := range moves {
		require.Equal(t, "b2", planned.to.Name)
	}
}
