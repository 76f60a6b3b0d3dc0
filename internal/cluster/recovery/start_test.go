package recovery

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/cluster/placement"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
)

func TestOnlyAShardWithoutASurvivorWaitsForAnAbsentVault(t *testing.T) {
	for _, withoutVault := range []bool{false, true} {
		replicas := map[uint32]*nodepb.InspectedReplica{2: {AppliedIndex: 5, LastIndex: 5, LastTerm: 1, Voters: []uint64{1, 2, 3}}}
		a := &assessment{
			topology: placement.NewUnplacedTopology("cluster", 2), plan: new(tessalyv1.RecoveryPlan), lostGroups: map[uint32]placement.LostGroup{},
			answers: inventory{{Node: &nodepb.Node{Name: "a1", StoreId: 1}, Replicas: replicas, ExpectsVault: withoutVault}},
		}
		require.NoError(t, a.findLostGroups(withoutVault, func(uint32) bool { return false }))
		require.Equal(t, map[uint32]placement.LostGroup{1: {AwaitsVault: true}, 2: {SurvivorID: 1, HolderIDs: []uint64{1}}}, a.lostGroups)
		require.True(t, a.plan.AwaitsVault)
	}
}

func TestPlanIncludesANodeWhoseConnectionWasInBackoff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newTestManager(t, new(nodepb.InspectGroupsResponse))
		dialPeer, reconnectTime := m.dialPeer, time.Now().Add(240*time.Millisecond)
		m.dialPeer = func(name string) (nodepb.RecoveryPeerServiceClient, error) {
			if time.Now().Before(reconnectTime) {
				return nil, errors.New("connection refused")
			}
			return dialPeer(name)
		}
		a, err := m.assessCluster(t.Context(), new(tessalyv1.StartRecoveryRequest))
		require.NoError(t, err)
		require.Empty(t, a.plan.UnreachableNodes)
	})
}

func TestRecoveryKeepsTheSurvivingReplicasAndSpreadsTheSeeds(t *testing.T) {
	var nodes []*nodepb.Node
	for index := range 9 {
		zone := string(rune('a' + index/3))
		nodes = append(nodes, &nodepb.Node{
			Name: fmt.Sprint(zone, index%3+1), Zone: zone, StoreId: uint64(index + 1), Gateway: true, FormatLevel: logentry.FormatLevel,
			NodeAddress: fmt.Sprint("127.0.0.1:", 7000+index),
		})
	}
	current, err := placement.PlanCluster("cluster", nodes, 12, 2)
	require.NoError(t, err)
	a := &assessment{topology: current, plan: new(tessalyv1.RecoveryPlan), lostGroups: map[uint32]placement.LostGroup{}}
	for _, node := range nodes {
		answer := &nodepb.InspectGroupsResponse{Node: node, Replicas: map[uint32]*nodepb.InspectedReplica{}}
		for group, placed := range placement.ListGroups(current) {
			if node.Zone == "a" && slices.Contains(placed.StoreIds, node.StoreId) {
				answer.Replicas[uint32(group)] = &nodepb.InspectedReplica{AppliedIndex: 5, LastIndex: 5, LastTerm: 1, Voters: placed.StoreIds}
			}
		}
		a.answers = append(a.answers, answer)
	}
	// A newer log takes precedence over the balance.
	newest := a.answers.listHolders(1, nil)[1]
	newest.Replicas[1].LastIndex++
	require.NoError(t, a.findLostGroups(false, func(uint32) bool { return false }))
	next, err := placement.PlanRecovery(current, placement.Recovery{Epoch: testEpoch, Reachable: nodes, Groups: a.lostGroups})
	require.NoError(t, err)
	require.Equal(t, newest.Node.StoreId, next.Shards[0].BootstrapStoreIds[0])
	seedCounts := map[uint64]int{}
	for shard, placed := range next.Shards {
		require.Subset(t, placed.BootstrapStoreIds, slices.DeleteFunc(current.Shards[shard].StoreIds, func(storeID uint64) bool { return storeID > 3 }))
		seedCounts[placed.BootstrapStoreIds[0]]++
	}
	require.Equal(t, map[uint64]int{1: 4, 2: 4, 3: 4}, seedCounts)
}
