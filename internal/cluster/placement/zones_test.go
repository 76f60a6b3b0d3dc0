package placement

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/multiraft"
	"github.com/tessaly/registry/internal/topology"
)

func buildUpgradedNodes(storesPerZone ...int) []*nodepb.Node {
	nodes := buildNodes(storesPerZone...)
	for _, node := range nodes {
		node.FormatLevel = logentry.FormatLevel
	}
	return nodes
}

// planStep returns the step toward placed at one voter per zone, with sorted IDs.
func planStep(status multiraft.Status, placed []uint64) *reconfiguration {
	group := &nodepb.GroupPlacement{StoreIds: placed}
	current := &nodepb.Topology{Nodes: buildNodes(3, 3, 3), Metadata: group, Shards: []*nodepb.GroupPlacement{group}}
	step := planReconfiguration(status, buildSettledView(current, nil))
	if step != nil {
		step.voters, step.learners = slices.Sorted(slices.Values(step.voters)), slices.Sorted(slices.Values(step.learners))
	}
	return step
}

// describeShape returns the sorted numbers of stores per zone.
func describeShape(storeIDs []uint64) []int {
	counts := map[uint64]int{}
	for _, storeID := range storeIDs {
		counts[storeID/100]++
	}
	return slices.Sorted(maps.Values(counts))
}

func requireZoneRule(t require.TestingT, storeIDs []uint64) {
	shape := describeShape(storeIDs)
	require.Len(t, shape, 3, "store_ids=%v", storeIDs)
	require.Greater(t, shape[0]+shape[1], shape[2], "store_ids=%v", storeIDs)
}

// modelCluster applies the plans of the controller and of the first shard's leader, and checks the zone rule after each.
type modelCluster struct {
	t             require.TestingT
	current       *nodepb.Topology
	configuration multiraft.Configuration
	downFor       map[uint64]time.Duration
	// isCopying holds the stores that do not catch up as learners.
	isCopying map[uint64]bool
	// slowFor and logLag hold the fields of multiraft.FollowerStatus.
	slowFor, logLag map[uint64]time.Duration
}

func newModelCluster(t require.TestingT, votersPerZone uint32, storesPerZone ...int) *modelCluster {
	current, err := PlanCluster("test", buildUpgradedNodes(storesPerZone...), 3, votersPerZone)
	require.NoError(t, err)
	return &modelCluster{
		t: t, current: current, configuration: multiraft.Configuration{Voters: current.Shards[0].BootstrapStoreIds},
		downFor: map[uint64]time.Duration{}, isCopying: map[uint64]bool{}, slowFor: map[uint64]time.Duration{}, logLag: map[uint64]time.Duration{},
	}
}

func (m *modelCluster) applyChange(change *nodepb.TopologyChange) error {
	next, err := applyChange(buildSettledView(m.current, m.downFor), change)
	if err == nil {
		m.current = next
	}
	return err
}

func (m *modelCluster) setVotersPerZone(count uint32) error {
	request := &tessalyv1.SetVotersPerZoneRequest{VotersPerZone: count}
	return m.applyChange(&nodepb.TopologyChange{Change: &nodepb.TopologyChange_SetVotersPerZone{SetVotersPerZone: request}})
}

func (m *modelCluster) setDraining(name string, isDraining bool) error {
	request := &tessalyv1.DrainNodeRequest{Name: name, Cancel: !isDraining}
	return m.applyChange(&nodepb.TopologyChange{Change: &nodepb.TopologyChange_DrainNode{DrainNode: request}})
}

// converge returns the shape of the voters once nothing is left to do.
func (m *modelCluster) converge() []int {
	for round := 0; ; round++ {
		require.Less(m.t, round, 100, "the plans do not converge")
		view := buildSettledView(m.current, m.downFor)
		status := multiraft.Status{Group: 1, Configuration: m.configuration}
		for _, storeID := range slices.Concat(m.configuration.Voters, m.configuration.Learners) {
			isActive := m.downFor[storeID] == 0
			status.Followers = append(status.Followers, multiraft.FollowerStatus{
				StoreID: storeID, Active: isActive, CaughtUp: isActive && !m.isCopying[storeID] && m.logLag[storeID] == 0,
				SlowFor: m.slowFor[storeID], LogLag: m.logLag[storeID],
			})
		}
		step, moves := planReconfiguration(status, view), planMoves(view, testReplaceAfter)
		if step == nil && len(moves) == 0 {
			return describeShape(m.configuration.Voters)
		} else if step != nil {
			m.configuration = multiraft.Configuration{Voters: step.voters, Learners: step.learners}
			requireZoneRule(m.t, step.voters)
			require.LessOrEqual(m.t, len(step.voters)+len(step.learners), multiraft.MaxMemberCount)
		}
		m.current = applyMoves(m.current, moves)
		for _, placed := range ListGroups(m.current) {
			requireZoneRule(m.t, placed.StoreIds)
		}
	}
}

func TestEveryStepKeepsTheZoneRule(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := newModelCluster(t, 0, rapid.SliceOfN(rapid.IntRange(1, 4), 3, 5).Draw(t, "stores_per_zone")...)
		for range 20 {
			node, isSet := rapid.SampledFrom(m.current.Nodes).Draw(t, "node"), rapid.Bool().Draw(t, "is_set")
			switch rapid.IntRange(0, 5).Draw(t, "action") {
			case 0:
				_ = m.setVotersPerZone(rapid.Uint32Range(1, MaxVotersPerZone).Draw(t, "voters_per_zone")) // It may be refused.
			case 1:
				_ = m.setDraining(node.Name, isSet) // It may be refused.
			case 2:
				m.downFor[node.StoreId] = rapid.SampledFrom([]time.Duration{demotionTimeout, testReplaceAfter}).Draw(t, "down_for")
			case 3:
				m.slowFor[node.StoreId] = rapid.SampledFrom([]time.Duration{0, demotionTimeout / 2, demotionTimeout}).Draw(t, "slow_for")
			case 4:
				m.logLag[node.StoreId] = rapid.SampledFrom([]time.Duration{0, demotionTimeout / 2, demotionTimeout}).Draw(t, "log_lag")
			default:
				m.isCopying[node.StoreId] = isSet
			}
			m.converge()
		}
		clear(m.downFor)
		clear(m.isCopying)
		clear(m.slowFor)
		clear(m.logLag)
		m.converge()
		require.Subset(t, listUsableStores(m.current.Nodes), m.configuration.Voters, "every accepted drain finishes")
		require.Len(t, m.configuration.Voters, CountPossibleVoters(m.current.Nodes, GetVotersPerZone(m.current)))
	})
}

func TestDefaultVotersPerZone(t *testing.T) {
	require.Equal(t, []int{2, 2, 2}, newModelCluster(t, 0, 2, 4, 3, 2).converge())
	require.Equal(t, []int{1, 1, 1}, newModelCluster(t, 0, 2, 2, 1).converge())
	require.Equal(t, []int{2, 2, 2}, newModelCluster(t, 2, 1, 2, 2, 2).converge())
}

func TestVotersPerZoneNeedsStores(t *testing.T) {
	m := newModelCluster(t, 1, 3, 3, 2)
	require.ErrorContains(t, m.setVotersPerZone(0), "voters_per_zone=0, expected 1 to 3")
	require.ErrorContains(t, m.setVotersPerZone(3), "store_counts=map[a:3 b:3 c:2]")
}

func TestSixVotersBecomeFiveAndNeverFour(t *testing.T) {
	for votersPerZone, expected := range map[int][]int{1: {1, 1, 1}, 2: {1, 2, 2}, 3: {3, 3, 3}} {
		m, full := newModelCluster(t, uint32(votersPerZone), 3, 3, 3), slices.Repeat([]int{votersPerZone}, 3)
		m.downFor = map[uint64]time.Duration{301: demotionTimeout - 1}
		require.Equal(t, full, m.converge())
		m.downFor = map[uint64]time.Duration{301: testNow, 302: testNow, 303: testNow}
		require.Equal(t, expected, m.converge())
		clear(m.downFor)
		require.Equal(t, full, m.converge())
	}
}

func TestVoterWithoutProgressIsDemotedUntilItHasRecovered(t *testing.T) {
	m := newModelCluster(t, 2, 2, 2, 2)
	for _, durations := range []map[uint64]time.Duration{m.slowFor, m.logLag} {
		durations[301] = demotionTimeout - 1
		require.Equal(t, []int{2, 2, 2}, m.converge())
		for _, durations[301] = range []time.Duration{demotionTimeout, demotionTimeout / 2} {
			m.converge()
			require.Equal(t, []uint64{301}, m.configuration.Learners)
		}
		clear(durations)
		require.Equal(t, []int{2, 2, 2}, m.converge())
	}
}

func TestSilentVoterIsDemotedBeforeASlowOne(t *testing.T) {
	for _, storeIDs := range [][]uint64{{101, 301}, {301, 101}} {
		m := newModelCluster(t, 2, 2, 2, 2)
		m.downFor[storeIDs[0]], m.slowFor[storeIDs[1]] = demotionTimeout, demotionTimeout
		m.converge()
		require.Equal(t, storeIDs[:1], m.configuration.Learners)
	}
}

func TestSlowLearnerOnlyFillsAVacancy(t *testing.T) {
	m := newModelCluster(t, 1, 2, 1, 1)
	m.slowFor[102], m.slowFor[301] = demotionTimeout, demotionTimeout
	m.configuration = multiraft.Configuration{Voters: []uint64{101, 201}, Learners: []uint64{301}}
	require.NoError(t, m.setDraining("a1", true))
	m.converge()
	require.ElementsMatch(t, []uint64{101, 201, 301}, m.configuration.Voters)
}

func TestDrainWithoutASpareLeavesOneVoterShort(t *testing.T) {
	m := newModelCluster(t, 2, 2, 2, 2)
	require.NoError(t, m.setDraining("a1", true))
	require.Equal(t, []int{1, 2, 2}, m.converge())
	require.ErrorContains(t, m.setDraining("b1", true), "two zones are no majority")
	require.NoError(t, m.setDraining("a1", false))
	require.Equal(t, []int{2, 2, 2}, m.converge())
}

func TestDrainToASpareFinishesDuringAZoneOutage(t *testing.T) {
	m := newModelCluster(t, 2, 3, 2, 2)
	m.downFor = map[uint64]time.Duration{301: testNow, 302: testNow}
	m.converge()
	require.Contains(t, m.configuration.Voters, uint64(101))
	require.NoError(t, m.setDraining("a1", true))
	require.Equal(t, []int{1, 2, 2}, m.converge())
	require.NotContains(t, m.configuration.Voters, uint64(101))
}

func TestVotersOfALostZoneMoveToAFourthOne(t *testing.T) {
	m := newModelCluster(t, 2, 2, 2, 2, 2)
	require.Contains(t, m.configuration.Voters, uint64(301))
	m.downFor = map[uint64]time.Duration{301: testNow, 302: testNow}
	m.converge()
	require.ElementsMatch(t, []uint64{101, 102, 201, 202, 401, 402}, m.configuration.Voters)
}

func TestValidateVoters(t *testing.T) {
	cache := topology.NewCache()
	require.NoError(t, cache.Update(buildTopology(t, 1, 2, 2, 2, 2)))
	for _, voters := range [][]uint64{{101, 201}, {101, 201, 301}, {101, 102, 201, 202, 401}} {
		require.NoError(t, ValidateVoters(cache, voters))
	}
	for _, voters := range [][]uint64{{101}, {101, 102, 301}, {101, 102, 201, 301}, {101, 102, 201, 202, 301, 401}, {999, 201, 301}} {
		require.ErrorContains(t, ValidateVoters(cache, voters), "expected a majority in any two zones", "voters=%v", voters)
	}
}

func TestRecoveryKeepsTheZoneRule(t *testing.T) {
	current := newModelCluster(t, 2, 2, 2, 2).current
	planShard := func(keepsPlacement bool, storeIDs ...uint64) *nodepb.GroupPlacement {
		reachable := slices.DeleteFunc(buildUpgradedNodes(2, 2, 2), func(node *nodepb.Node) bool { return !slices.Contains(storeIDs, node.StoreId) })
		groups := map[uint32]LostGroup{1: {SurvivorID: storeIDs[0]}}
		next, err := PlanRecovery(current, Recovery{Epoch: 1000, Reachable: reachable, Groups: groups, KeepsPlacement: keepsPlacement})
		require.NoError(t, err)
		require.Equal(t, storeIDs[0], next.Shards[0].BootstrapStoreIds[0])
		return next.Shards[0]
	}
	require.Equal(t, []int{1, 2, 2}, describeShape(planShard(false, 202, 101, 102, 201, 301).StoreIds))
	require.ElementsMatch(t, []uint64{102, 201, 301}, planShard(false, 102, 101, 201, 301).StoreIds)
	trusted := planShard(true, 202, 101, 102, 201)
	require.Equal(t, []int{2, 2}, describeShape(trusted.BootstrapStoreIds))
	require.Equal(t, []int{2, 2, 2}, describeShape(trusted.StoreIds))
}

func TestRebuildTakesVotersPerZone(t *testing.T) {
	planRebuild := func(votersPerZone uint32) (*nodepb.Topology, error) {
		recovery := Recovery{Epoch: 1000, Reachable: buildUpgradedNodes(3, 3, 3), Groups: map[uint32]LostGroup{1: {}}, VotersPerZone: votersPerZone}
		return PlanRecovery(NewUnplacedTopology("cluster", 1), recovery)
	}
	for votersPerZone, expectedCount := range map[uint32]int{0: 6, 1: 3, 2: 6, 3: 9} {
		rebuilt, err := planRebuild(votersPerZone)
		require.NoError(t, err)
		require.Equal(t, expectedCount/GroupZoneCount, GetVotersPerZone(rebuilt))
		require.Len(t, rebuilt.Shards[0].StoreIds, expectedCount)
	}
	_, err := planRebuild(4)
	require.ErrorContains(t, err, "voters_per_zone=4, expected 1 to 3")

	rebuilt, err := planRebuild(3)
	require.NoError(t, err)
	_, err = PlanRecovery(rebuilt, Recovery{Epoch: 2000, Reachable: rebuilt.Nodes, VotersPerZone: 1})
	require.ErrorContains(t, err, "the cluster has voters_per_zone=3, not 1")
}
