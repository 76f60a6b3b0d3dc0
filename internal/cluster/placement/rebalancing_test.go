package placement

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/devtools/knownbug"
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
	counts := countReplicas(m.current)
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Positive(t, counts[301], "replica_counts=%v", counts) })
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
