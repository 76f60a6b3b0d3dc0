package multiraft

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestLeaderHasAQuorumWithoutItsSpares(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		storeIDs := rapid.SliceOfNDistinct(rapid.Uint64Min(1), 1, 7, rapid.ID).Draw(t, "store_ids")
		drawSubset := func(label string, minCount int) []uint64 {
			return rapid.Permutation(storeIDs).Draw(t, label)[:rapid.IntRange(minCount, len(storeIDs)).Draw(t, label+"_count")]
		}
		configuration, unusable := Configuration{Voters: drawSubset("voters", 1), OutgoingVoters: drawSubset("outgoing", 0)}, drawSubset("unusable", 0)
		leader, isUsable := configuration.Voters[0], func(storeID uint64) bool { return !slices.Contains(unusable, storeID) }
		canCommit := configuration.HasQuorum(func(voter uint64) bool { return voter == leader || isUsable(voter) })
		require.Equal(t, canCommit, configuration.HasQuorum(func(voter uint64) bool {
			return voter == leader || isUsable(voter) && !configuration.isSpareFollower(leader, voter, isUsable)
		}))
	})
}

func TestEachOfThreeStoresIsTheSpareOfOneLeader(t *testing.T) {
	configuration, spares := Configuration{Voters: []uint64{5, 1 << 63, 9}}, map[uint64][]uint64{}
	for _, leader := range configuration.Voters {
		for _, follower := range configuration.Voters {
			if configuration.isSpareFollower(leader, follower, func(uint64) bool { return true }) {
				spares[leader] = append(spares[leader], follower)
			}
		}
	}
	require.Equal(t, map[uint64][]uint64{5: {1 << 63}, 9: {5}, 1 << 63: {9}}, spares)
}
