package placement

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/multiraft"
)

func TestReplicasReturnToAFourthZone(t *testing.T) {
	m := newModelCluster(t, 2, 2, 2, 2, 2)
	require.Positive(t, countReplicas(m.current)[301])
	m.downFor[301] = testNow
	m.converge()
	require.Zero(t, countReplicas(m.current)[301])
	clear(m.downFor)
	m.converge()
	require.Positive(t, countReplicas(m.current)[301], "replica_counts=%v", countReplicas(m.current))
}

// applyAllMoves returns the topology once no move is planned. editView changes each view before that.
func applyAllMoves(t require.TestingT, current *nodepb.Topology, downFor map[uint64]time.Duration, editView func(*clusterView)) *nodepb.Topology {
	for round := 0; ; round++ {
		require.Less(t, round, 1000, "the moves do not converge")
		view := buildSettledView(current, downFor)
		editView(view)
		moves := planMoves(view, testReplaceAfter)
		if len(moves) == 0 {
			return current
		}
		current = applyMoves(current, moves)
		for _, placed := range ListGroups(current) {
			requireZoneRule(t, placed.StoreIds)
		}
	}
}

func TestReplicaCountsAfterOutagesAreAsEvenAsAfterTheBootstrap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes := buildUpgradedNodes(rapid.SliceOfN(rapid.IntRange(1, 4), 3, 6).Draw(t, "stores_per_zone")...)
		votersPerZone := rapid.IntRange(1, MaxVotersPerZone).Draw(t, "voters_per_zone")
		for requireStoresPerZone(nodes, votersPerZone) != nil {
			votersPerZone--
		}
		current, err := PlanCluster("test", nodes, 24, uint32(votersPerZone))
		require.NoError(t, err)
		initialCounts := countReplicas(current)
		for range 3 {
			downFor := map[uint64]time.Duration{}
			for _, node := range rapid.SliceOfN(rapid.SampledFrom(nodes), 1, 4).Draw(t, "down") {
				downFor[node.StoreId] = testNow
			}
			current = applyAllMoves(t, current, downFor, func(*clusterView) {})
		}
		counts := countReplicas(applyAllMoves(t, current, nil, func(*clusterView) {}))
		for storeID, initialCount := range initialCounts {
			require.InDelta(t, initialCount, counts[storeID], 3, "replica_counts=%v, initially %v", counts, initialCounts)
		}
	})
}

func TestReplicasLeaveTheZoneOfACrashLoopingStoreForAFourthOne(t *testing.T) {
	current, err := PlanCluster("test", buildUpgradedNodes(2, 2, 2, 2), 12, 2)
	require.NoError(t, err)
	current = applyAllMoves(t, current, nil, func(view *clusterView) {
		store := view.stores[301]
		store.isCrashLooping = true
		view.stores[301] = store
	})
	require.Zero(t, countReplicas(current)[301])
}

// The four learners on the zone's other stores take all of the capacity, and cannot become voters without the third.
func TestMoveToAnotherZoneReturnsFromAFullDisk(t *testing.T) {
	current, err := PlanCluster("test", buildUpgradedNodes(3, 3, 3), 2, 3)
	require.NoError(t, err)
	voters := slices.Clone(current.Metadata.StoreIds)
	current.Nodes = buildUpgradedNodes(3, 3, 3, 3)
	for _, shard := range current.Shards {
		shard.StoreIds = []uint64{101, 102, 103, 201, 202, 203, 401, 402, 403}
	}
	view := buildSettledView(current, nil)
	for group := range uint32(len(current.Shards)) {
		view.leaders[group+1].VoterIds, view.leaders[group+1].Settled = voters, false
	}
	store := view.stores[401]
	store.lowOnSpace = true
	view.stores[401] = store
	for _, shard := range applyMoves(current, planMoves(view, testReplaceAfter)).Shards {
		require.ElementsMatch(t, voters, shard.StoreIds)
	}
}

// modelLeaders maps each shard's group to the ID of the store that leads it.
type modelLeaders map[uint32]uint64

// applyTransfers lets every store in storeIDs plan from the same view, as stores do between two probes.
func (leaders modelLeaders) applyTransfers(current *nodepb.Topology, storeIDs []uint64, shedAll bool) (transferCount int) {
	view, led, shards := buildSettledView(current, nil), map[uint64][]multiraft.Status{}, map[uint32]ShardState{}
	for _, group := range slices.Sorted(maps.Keys(leaders)) {
		status := multiraft.Status{Group: group}
		for _, storeID := range subtractIDs(view.groups[group].StoreIds, []uint64{leaders[group]}) {
			status.Followers = append(status.Followers, multiraft.FollowerStatus{StoreID: storeID, CaughtUp: true, CanLead: true})
		}
		led[leaders[group]], shards[group] = append(led[leaders[group]], status), ShardState{IsTransferCheap: true}
	}
	for storeID, store := range view.stores {
		store.leaderCount, store.ledShardGroups = len(led[storeID]), nil
		for _, status := range led[storeID] {
			store.ledShardGroups = append(store.ledShardGroups, status.Group)
		}
		view.stores[storeID] = store
	}
	for _, storeID := range storeIDs {
		for _, planned := range planTransfers(view, storeID, led[storeID], shards, shedAll) {
			leaders[planned.group] = planned.targetID
			transferCount++
		}
	}
	return transferCount
}

// balance returns the number of transfers until no store plans one.
func (leaders modelLeaders) balance(t *testing.T, current *nodepb.Topology) (transferCount int) {
	for round := 0; ; round++ {
		require.Less(t, round, 100, "the transfers do not converge")
		roundCount := leaders.applyTransfers(current, slices.Sorted(maps.Keys(countReplicas(current))), false)
		if roundCount == 0 {
			return transferCount
		}
		transferCount += roundCount
	}
}

// A store hands over its leaders when its links are delayed for a second.
func TestLeadersReturnWithOneTransferEachAfterAHandover(t *testing.T) {
	current, err := PlanCluster("test", buildUpgradedNodes(3, 3, 3), 24, 2)
	require.NoError(t, err)
	leaders := modelLeaders{}
	for index, shard := range current.Shards {
		leaders[uint32(index+1)] = shard.StoreIds[0]
	}
	leaders.balance(t, current)
	handoverCount := leaders.applyTransfers(current, []uint64{101}, true)
	require.Positive(t, handoverCount)
	require.LessOrEqual(t, leaders.balance(t, current), handoverCount, "transfers after the handovers")
}

func TestRandomLeadersBalanceUntilNoTransferMakesThemMoreEven(t *testing.T) {
	current, err := PlanCluster("test", buildUpgradedNodes(3, 3, 3), 24, 2)
	require.NoError(t, err)
	for seed := range uint64(200) {
		random, leaders, counts := rand.New(rand.NewPCG(seed, 0)), modelLeaders{}, map[uint64]int{}
		for index, shard := range current.Shards {
			leaders[uint32(index+1)] = shard.StoreIds[random.IntN(len(shard.StoreIds))]
		}
		leaders.balance(t, current)
		for _, leaderID := range leaders {
			counts[leaderID]++
		}
		for group, leaderID := range leaders {
			for _, storeID := range current.Shards[group-1].StoreIds {
				require.Less(t, counts[leaderID]-counts[storeID], 2, "seed=%d group=%d leader_counts=%v", seed, group, counts)
			}
		}
	}
}
