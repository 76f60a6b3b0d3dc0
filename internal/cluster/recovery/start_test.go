package recovery

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/cluster/placement"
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
		require.Equal(t, map[uint32]placement.LostGroup{1: {AwaitsVault: true}, 2: {SurvivorID: 1}}, a.lostGroups)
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
