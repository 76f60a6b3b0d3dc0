package placement

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/cluster/peers"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/multiraft"
	"github.com/tessaly/registry/internal/topology"
)

const (
	testNow          = time.Hour
	testReplaceAfter = time.Minute
)

// buildNodes names the nodes a1, a2, b1 and so on. Their store IDs are 101, 102, 201 and so on.
func buildNodes(storesPerZone ...int) []*nodepb.Node {
	var nodes []*nodepb.Node
	for zoneIndex, count := range storesPerZone {
		zone := string(rune('a' + zoneIndex))
		for number := 1; number <= count; number++ {
			nodes = append(nodes, &nodepb.Node{Name: fmt.Sprint(zone, number), Zone: zone, Gateway: true, StoreId: uint64(100*(zoneIndex+1) + number)})
		}
	}
	return nodes
}

func buildTopology(t require.TestingT, shardCount uint32, storesPerZone ...int) *nodepb.Topology {
	planned, err := PlanCluster("test", buildNodes(storesPerZone...), shardCount, 1)
	require.NoError(t, err)
	return planned
}

// buildSettledView returns a view in which every group has reached its placement and is led by its first
// store that is not down. downFor says how long stores have been unreachable.
func buildSettledView(current *nodepb.Topology, downFor map[uint64]time.Duration) *clusterView {
	probed := map[string]peers.Peer{}
	reports := map[uint64]*nodepb.ProbeResponse{}
	for _, node := range current.Nodes {
		if duration, isDown := downFor[node.StoreId]; isDown {
			probed[node.Name] = peers.Peer{Since: testNow - duration, ProbedAt: testNow}
			continue
		}
		reports[node.StoreId] = &nodepb.ProbeResponse{Node: node, TopologyVersion: current.Version, AcceptsLeaders: true}
		probed[node.Name] = peers.Peer{Report: reports[node.StoreId], ProbedAt: testNow}
	}
	for group, placed := range ListGroups(current) {
		if live := subtractIDs(placed.StoreIds, slices.Collect(maps.Keys(downFor))); len(live) > len(placed.StoreIds)/2 {
			status := multiraft.Status{Group: uint32(group), AppliedIndex: 100, Configuration: multiraft.Configuration{Voters: placed.StoreIds}}
			reports[live[0]].LedGroups = append(reports[live[0]].LedGroups, describeLedGroup(status, placed.StoreIds))
		}
	}
	return newClusterView(current, probed, testNow, 0)
}

func countReplicas(current *nodepb.Topology) map[uint64]int {
	counts := map[uint64]int{}
	for _, shard := range current.Shards {
		for _, storeID := range shard.StoreIds {
			counts[storeID]++
		}
	}
	return counts
}

func requireDistinctZones(t require.TestingT, current *nodepb.Topology) {
	for group, placed := range ListGroups(current) {
		zones := map[uint64]bool{}
		for _, storeID := range placed.StoreIds {
			zones[storeID/100] = true
		}
		require.Len(t, zones, GroupZoneCount, "group=%d store_ids=%v", group, placed.StoreIds)
	}
}

func TestPlanClusterSpreadsReplicasAndLeaders(t *testing.T) {
	for _, storesPerZone := range []int{1, 2, 4} {
		planned := buildTopology(t, 12, storesPerZone, storesPerZone, storesPerZone)
		requireDistinctZones(t, planned)
		view := buildSettledView(planned, nil)
		for storeID, store := range view.stores {
			require.Equal(t, 12/storesPerZone, countReplicas(planned)[storeID])
			require.Equal(t, 4/storesPerZone, store.leaderCount)
		}
		require.Empty(t, planMoves(view, testReplaceAfter))
	}
}

func TestPlanClusterRejectsUnsafeLayouts(t *testing.T) {
	copied, storesOnly := buildNodes(1, 1, 1), buildNodes(1, 1, 1)
	copied[1].StoreId = copied[0].StoreId
	for _, node := range storesOnly {
		node.Gateway = false
	}
	for expected, nodes := range map[string][]*nodepb.Node{
		`zones=["a"]`: buildNodes(3), `zones=["a" "b"]`: buildNodes(2, 2), "a copy of the other": copied, "is a gateway": storesOnly,
	} {
		_, err := PlanCluster("test", nodes, 12, 0)
		require.ErrorContains(t, err, expected)
	}
	_, err := PlanCluster("test", buildNodes(1, 1, 1), 1025, 0)
	require.ErrorContains(t, err, "shard_count=1025")
}

// TestControllerConverges grows a random cluster, fails and drains stores, and applies the controller's moves
// until there are none. No intermediate placement may have two replicas in one zone.
func TestControllerConverges(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sizes := rapid.SliceOfN(rapid.IntRange(1, 3), 3, 5).Draw(t, "stores_per_zone")
		current := buildTopology(t, uint32(rapid.IntRange(1, 40).Draw(t, "shard_count")), sizes...)
		for index := range sizes {
			sizes[index] += rapid.IntRange(1, 3).Draw(t, "added_stores")
		}
		current.Nodes = buildNodes(sizes...)
		findNode(current, "a1").Draining = true
		downFor := map[uint64]time.Duration{201: testReplaceAfter}

		for round := 0; ; round++ {
			moves := planMoves(buildSettledView(current, downFor), testReplaceAfter)
			if len(moves) == 0 {
				break
			}
			require.Less(t, round, 200)
			require.LessOrEqual(t, len(moves), maxConcurrentMoves)
			current = applyMoves(current, moves)
			requireDistinctZones(t, current)
		}
		counts := countReplicas(current)
		require.Zero(t, counts[101]+counts[201])
		require.Len(t, subtractIDs(current.Metadata.StoreIds, []uint64{101, 201}), GroupZoneCount)
		for _, a := range current.Nodes {
			for _, b := range current.Nodes {
				if a.Zone == b.Zone && b.StoreId != 101 && b.StoreId != 201 {
					require.LessOrEqual(t, counts[a.StoreId]-counts[b.StoreId], 1, "%s and %s", a.Name, b.Name)
				}
			}
		}
	})
}

func TestControllerWaits(t *testing.T) {
	current := buildTopology(t, 12, 2, 2, 2)
	require.Empty(t, planMoves(buildSettledView(current, map[uint64]time.Duration{101: testReplaceAfter - 1}), testReplaceAfter), "a short outage")
	require.Empty(t, planMoves(buildSettledView(current, map[uint64]time.Duration{101: testNow}), 0), "replacement is off")
	require.Empty(t, planMoves(buildSettledView(current, map[uint64]time.Duration{101: testNow, 102: testNow}), testReplaceAfter), "a zone is down")

	findNode(current, "a1").Draining = true
	view := buildSettledView(current, nil)
	for group := range uint32(maxConcurrentMoves) {
		view.leaders[group].Settled = false
	}
	require.Empty(t, planMoves(view, testReplaceAfter), "earlier moves are in progress")
}

func TestPlanReconfiguration(t *testing.T) {
	placed := []uint64{102, 201, 301}
	old := []uint64{101, 201, 301}
	ready := multiraft.FollowerStatus{StoreID: 301, CaughtUp: true, CanLead: true}
	buildStatus := func(leaderID uint64, configuration multiraft.Configuration, isLearnerCaughtUp bool) multiraft.Status {
		status := multiraft.Status{Leadership: multiraft.Leadership{LeaderID: leaderID}, Configuration: configuration, Followers: []multiraft.FollowerStatus{ready}}
		for _, storeID := range configuration.Learners {
			status.Followers = append(status.Followers, multiraft.FollowerStatus{StoreID: storeID, IsLearner: true, CaughtUp: isLearnerCaughtUp, CanLead: true})
		}
		return status
	}
	learning := multiraft.Configuration{Voters: old, Learners: []uint64{102}}
	for name, test := range map[string]struct {
		status   multiraft.Status
		expected *reconfiguration
	}{
		"settled":           {buildStatus(201, multiraft.Configuration{Voters: placed}, false), nil},
		"joint":             {buildStatus(201, multiraft.Configuration{Voters: placed, OutgoingVoters: old}, false), nil},
		"add a learner":     {buildStatus(201, multiraft.Configuration{Voters: old}, false), &reconfiguration{voters: old, learners: []uint64{102}}},
		"learner is behind": {buildStatus(201, learning, false), nil},
		"swap voters":       {buildStatus(201, learning, true), &reconfiguration{voters: placed}},
		"leader leaves":     {buildStatus(101, learning, true), &reconfiguration{voters: placed, transferTo: 301}},
		"abandoned learner": {
			buildStatus(201, multiraft.Configuration{Voters: placed, Learners: []uint64{103}}, true), &reconfiguration{voters: placed},
		},
	} {
		require.Equal(t, test.expected, planStep(test.status, placed), name)
	}
}

func TestReplicaIsRemovedOnlyOnProof(t *testing.T) {
	view := buildSettledView(buildTopology(t, 1, 2, 1, 1), nil)
	replica := multiraft.Status{Group: 1, LastIndex: 100}
	require.True(t, hasMoved(view, 102, replica))
	require.False(t, hasMoved(view, 101, replica), "still placed")
	view.groups[1].Epoch = 90
	require.False(t, hasMoved(view, 102, multiraft.Status{Group: 1, LastIndex: 80, AppliedIndex: 80}), "the replica is of an abandoned history")
	view.groups[1].Epoch = 0
	require.False(t, hasMoved(view, 999, replica), "not in the topology")
	require.False(t, hasMoved(view, 102, multiraft.Status{Group: 1, LastIndex: 101}), "the leader's report may be older than the replica")
	view.leaders[1].MemberIds = append(view.leaders[1].MemberIds, 102)
	require.False(t, hasMoved(view, 102, replica), "the move is in progress")
	delete(view.leaders, 1)
	require.False(t, hasMoved(view, 102, replica), "no leader")
}

func TestPlanTransfers(t *testing.T) {
	buildLed := func(count int) (led []multiraft.Status) {
		for group := range count {
			led = append(led, multiraft.Status{Group: uint32(group + 1), Followers: []multiraft.FollowerStatus{
				{StoreID: 201, CaughtUp: true, CanLead: true}, {StoreID: 301, CaughtUp: true, CanLead: true},
			}})
		}
		return led
	}
	view := buildSettledView(buildTopology(t, 12, 1, 1, 1), nil)
	shards := map[uint32]ShardState{}
	require.Empty(t, planTransfers(view, 101, buildLed(6), shards, false), "every transfer would wait for a lease")
	require.Len(t, planTransfers(view, 101, buildLed(2), shards, true), 2, "a store that must give up its leaders does so all the same")
	for group := range uint32(7) {
		shards[group] = ShardState{IsTransferCheap: true}
	}
	require.Empty(t, planTransfers(view, 101, buildLed(5), shards, false), "a difference of one")
	require.Equal(t, []transfer{{1, 201}}, planTransfers(view, 101, buildLed(6), shards, false))
	require.Equal(t, []transfer{{1, 201}, {2, 301}}, planTransfers(view, 101, buildLed(2), shards, true))

	led := buildLed(6)
	for index := range led {
		led[index].Followers[0].IsSilent = true
	}
	require.Equal(t, []transfer{{1, 301}}, planTransfers(view, 101, led, shards, false), "the other store has just failed")

	led = buildLed(6)
	led[0].Followers[1].CaughtUp = false
	view.stores[201] = storeView{stable: true}
	require.Equal(t, []transfer{{2, 301}}, planTransfers(view, 101, led, shards, false))
	view.stores[301] = storeView{acceptsLeaders: true}
	require.Empty(t, planTransfers(view, 101, led, shards, true), "one store refuses leaders, and the other has only just returned")
}

func TestFailedTransfersBackOffUntilOneSucceeds(t *testing.T) {
	var backoff transferBackoff
	var now time.Duration
	// measureBackoff starts two transfers to store 201, and returns how long it is excluded afterwards.
	measureBackoff := func(led ...multiraft.Status) time.Duration {
		backoff.started = []transfer{{1, 201}, {2, 201}}
		for startTime := now; ; now += time.Second {
			view := buildSettledView(buildTopology(t, 12, 1, 1, 1), nil)
			backoff.excludeFailedTargets(view, led, now)
			require.True(t, view.stores[301].acceptsLeaders)
			if view.stores[201].acceptsLeaders {
				return now - startTime
			}
		}
	}
	for _, expectedSeconds := range []int{2, 4, 8, 16, 32, 60, 60} {
		require.Equal(t, time.Duration(expectedSeconds)*time.Second, measureBackoff(multiraft.Status{Group: 1}, multiraft.Status{Group: 2}))
	}
	require.Zero(t, measureBackoff())
	require.Equal(t, minTransferBackoff, measureBackoff(multiraft.Status{Group: 1}))
}

func TestLagDetector(t *testing.T) {
	var detector lagDetector
	for _, step := range []struct {
		now            time.Duration
		commit, stored uint64
		isLagging      bool
	}{
		{0, 10, 8, false},
		{time.Second, 20, 10, false},
		{2 * time.Second, 30, 19, true},
		{3 * time.Second, 40, 19, true},
		{4 * time.Second, 40, 40, true},
		{3*time.Second + recoveryDuration, 40, 40, false},
	} {
		isLagging := detector.observe([]multiraft.Status{{Group: 1, CommitIndex: step.commit}}, map[uint32]ShardState{1: {AppliedIndex: step.stored}}, step.now)
		require.Equal(t, step.isLagging, isLagging, "now=%s", step.now)
	}
}

func TestApplyChange(t *testing.T) {
	current := buildTopology(t, 2, 1, 1, 1)
	apply := func(change *nodepb.TopologyChange) error {
		next, err := applyChange(buildSettledView(current, nil), change)
		if err == nil {
			repeated, err := applyChange(buildSettledView(next, nil), change)
			require.NoError(t, err)
			require.True(t, proto.Equal(next, repeated), "a repeated change changes nothing")
			current = next
		}
		return err
	}
	add := func(node *nodepb.Node) error {
		return apply(&nodepb.TopologyChange{Change: &nodepb.TopologyChange_AddNode{AddNode: node}})
	}
	update := func(node *nodepb.Node) error {
		return apply(&nodepb.TopologyChange{Change: &nodepb.TopologyChange_UpdateNode{UpdateNode: node}})
	}
	drain := &nodepb.TopologyChange{Change: &nodepb.TopologyChange_DrainNode{DrainNode: &tessalyv1.DrainNodeRequest{Name: "a1"}}}
	remove := &nodepb.TopologyChange{Change: &nodepb.TopologyChange_RemoveNode{RemoveNode: &tessalyv1.RemoveNodeRequest{Name: "a1"}}}

	require.ErrorContains(t, apply(drain), "at least 3 zones")
	require.ErrorContains(t, add(&nodepb.Node{Name: "a1", Zone: "b"}), "already a member")
	require.ErrorContains(t, add(&nodepb.Node{Name: "a2", Zone: "a", StoreId: 101, FormatLevel: logentry.FormatLevel}), "a copy of the other")
	require.ErrorContains(t, update(&nodepb.Node{Name: "z9", Zone: "a"}), "not a member")
	require.ErrorContains(t, update(&nodepb.Node{Name: "a1", Zone: "b", StoreId: 101}), `expected "a"`)
	require.ErrorContains(t, update(&nodepb.Node{Name: "a1", Zone: "a", Gateway: true}), "still has a replica")

	require.NoError(t, update(&nodepb.Node{Name: "b1", Zone: "b", Gateway: true, StoreId: 299}))
	require.Equal(t, map[uint64]int{101: 2, 299: 2, 301: 2}, countReplicas(current))
	require.NotContains(t, current.Metadata.BootstrapStoreIds, uint64(299))

	require.NoError(t, add(&nodepb.Node{Name: "a2", Zone: "a", StoreId: 102, FormatLevel: logentry.FormatLevel}))
	require.NoError(t, apply(drain))
	require.ErrorContains(t, apply(remove), "still has a replica")
	current = applyMoves(current, planMoves(buildSettledView(current, nil), 0))
	unfinished := buildSettledView(current, nil)
	unfinished.leaders[1].MemberIds = append(unfinished.leaders[1].MemberIds, 101)
	_, err := applyChange(unfinished, remove)
	require.ErrorContains(t, err, "still has a replica of group=1")
	require.NoError(t, apply(remove))
	require.Nil(t, findNode(current, "a1"))
}

func TestMetadataState(t *testing.T) {
	buildEntry := func(version uint64, nodeName string) multiraft.Entry {
		data, err := (&nodepb.MetadataEntry{Topology: &nodepb.Topology{Version: version, Nodes: []*nodepb.Node{{Name: nodeName}}}}).MarshalVT()
		require.NoError(t, err)
		return multiraft.Entry{Data: data}
	}
	open := func(cache *topology.Cache, path string) multiraft.StateMachine {
		state, err := OpenMetadataState(cache, path)
		require.NoError(t, err)
		return state
	}
	cache, path := topology.NewCache(), filepath.Join(t.TempDir(), "applied")
	applied := multiraft.AppliedState{Index: 4, Term: 2, Configuration: multiraft.Configuration{Voters: []uint64{1, 2, 3}}}
	require.NoError(t, open(cache, path).Apply([]multiraft.Entry{{}, buildEntry(2, "winner"), buildEntry(2, "loser")}, applied))
	require.Equal(t, "winner", cache.Get().Nodes[0].Name)

	state := open(cache, path)
	require.Equal(t, applied.Configuration.Voters, state.AppliedState().Configuration.Voters)
	require.EqualValues(t, 4, state.TruncatableIndex())
	_, err := OpenMetadataState(topology.NewCache(), path)
	require.ErrorContains(t, err, "topology file is missing")

	followerCache := topology.NewCache()
	source, err := state.OpenSnapshot()
	require.NoError(t, err)
	sink, err := open(followerCache, path+"2").CreateSnapshotSink(applied)
	require.NoError(t, err)
	require.NoError(t, source.Stream(sink.Write))
	require.Nil(t, followerCache.Get())
	require.NoError(t, sink.Commit())
	require.True(t, proto.Equal(cache.Get(), followerCache.Get()))

	require.NoError(t, state.Destroy())
	require.Zero(t, open(cache, path).AppliedState().Index)
}

func TestReportCountsUntilItsSuccessorIsOverdue(t *testing.T) {
	const probeInterval = 5 * time.Second
	current := buildTopology(t, 1, 1, 1, 1)
	node := current.Nodes[0]
	for age, expected := range map[time.Duration]bool{probeInterval + maxReportDelay: true, probeInterval + maxReportDelay + 1: false} {
		probed := map[string]peers.Peer{node.Name: {Report: &nodepb.ProbeResponse{Node: node}, ProbedAt: testNow - age}}
		require.Equal(t, expected, newClusterView(current, probed, testNow, probeInterval).stores[node.StoreId].stable, "age=%s", age)
	}
}
