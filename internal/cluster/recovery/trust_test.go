package recovery

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/cluster/peers"
	"github.com/tessaly/registry/internal/cluster/placement"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/topology"
)

func TestOnlyGroupsThatWaitForVerificationAreTrusted(t *testing.T) {
	const group = 1
	threeVoters := []uint64{1, 2, 3}
	buildAnswer := func(storeID uint64, voters []uint64, isVerified bool, requiredIndex uint64) *nodepb.InspectGroupsResponse {
		return &nodepb.InspectGroupsResponse{
			Node: &nodepb.Node{Name: string(rune('a'+storeID-1)) + "1", StoreId: storeID},
			Replicas: map[uint32]*nodepb.InspectedReplica{group: {
				Verified: isVerified, AppliedIndex: 5, LastTerm: 2, LastIndex: 9, Voters: voters, FloorTerm: 2, FloorIndex: requiredIndex,
			}},
		}
	}
	running := func(storeID uint64) *nodepb.InspectGroupsResponse { return buildAnswer(storeID, threeVoters, true, 0) }
	rebooted := func(storeID uint64) *nodepb.InspectGroupsResponse { return buildAnswer(storeID, threeVoters, false, 0) }
	// Store 4 replaces store 3.
	joint := func(storeID uint64) *nodepb.InspectGroupsResponse {
		answer := buildAnswer(storeID, []uint64{1, 2, 4}, false, 0)
		answer.Replicas[group].OutgoingVoters = threeVoters
		return answer
	}
	// The store has not applied the change that leads to voters.
	logged := func(storeID uint64, voters ...uint64) *nodepb.InspectGroupsResponse {
		answer := rebooted(storeID)
		answer.Replicas[group].LoggedVoters = []*nodepb.VoterSet{{Index: 7, StoreIds: voters}}
		return answer
	}
	unreadable := rebooted(1)
	unreadable.Replicas[group].LogUnreadable = true
	leader := running(1)
	leader.Replicas[group].Leading = true
	for name, test := range map[string]struct {
		answers  inventory
		names    []string
		expected bool
	}{
		"two running voters":              {answers: inventory{running(1), running(2)}},
		"every voter will report":         {answers: inventory{running(1), rebooted(2), rebooted(3)}},
		"two voters are down":             {answers: inventory{rebooted(1)}},
		"one voter is down":               {answers: inventory{running(1), rebooted(2)}, expected: true},
		"the leader has not stepped down": {answers: inventory{leader, rebooted(2)}, expected: true},
		"the rebooted store is named":     {answers: inventory{running(1), rebooted(2)}, names: []string{"b1"}, expected: true},
		"another store is named":          {answers: inventory{running(1), rebooted(2)}, names: []string{"a1"}},
		"one of two rebooted is named":    {answers: inventory{rebooted(1), rebooted(2)}, names: []string{"b1"}},
		"one of only two voters is down":  {answers: inventory{buildAnswer(1, threeVoters[:2], true, 0)}, expected: true},
		"one joint voter is down":         {answers: inventory{joint(2), joint(3), joint(4)}, expected: true},
		"two incoming voters are down":    {answers: inventory{joint(2), joint(3)}},
		"two outgoing voters are down":    {answers: inventory{joint(2), joint(4)}},
		"one logged voter is down":        {answers: inventory{logged(2, 1, 2, 4), rebooted(3), rebooted(4)}, expected: true},
		"two logged voters are down":      {answers: inventory{logged(2, 1, 2, 4), rebooted(3)}},
		"only a logged voter is down":     {answers: inventory{rebooted(1), logged(2, 1, 2, 4), rebooted(3)}, expected: true},
		"the newest log is unreadable":    {answers: inventory{unreadable, rebooted(2)}},
		"no log meets the required position": {
			answers: inventory{running(1), buildAnswer(2, threeVoters, true, 10), buildAnswer(3, threeVoters, true, 10)}, expected: true,
		},
	} {
		assert.Equal(t, test.expected, test.answers.awaitsTrust(group, new(nodepb.GroupPlacement), test.names), name)
	}
}

// Between the plan and the seed, the absent store 2 can return and commit with store 3, which is no voter of the epoch.
func TestSeedTrustsItsLogOnlyWithAStoppedStoreOfEveryQuorum(t *testing.T) {
	buildReplica := func(lastIndex uint64) *nodepb.InspectedReplica {
		return &nodepb.InspectedReplica{AppliedIndex: 5, LastTerm: 2, LastIndex: lastIndex, Voters: []uint64{1, 2, 3}}
	}
	own := buildReplica(9)
	placed := &nodepb.GroupPlacement{Epoch: 100, BootstrapStoreIds: []uint64{1}, Recovery: &nodepb.PendingRecovery{RequiresNewestLog: true}}
	isSeedReady := func(lastTopologyVersion uint64, replicas ...*nodepb.InspectedReplica) bool {
		a := &assessment{topology: &nodepb.Topology{Version: placed.Epoch}, answers: buildInventory(replicas...)}
		for _, answer := range a.answers {
			answer.TopologyVersion = placed.Epoch
		}
		a.answers[len(a.answers)-1].TopologyVersion = lastTopologyVersion
		return a.isSeedReady(testGroup, placed)
	}
	assert.True(t, isSeedReady(placed.Epoch, own, nil, buildReplica(9)))
	assert.False(t, isSeedReady(placed.Epoch, own, nil, buildReplica(10)))
	assert.False(t, isSeedReady(1, own, nil, buildReplica(9)), "store 3 has not retired its replica")
	assert.False(t, isSeedReady(placed.Epoch, own, nil, nil, buildReplica(9)))

	// A forced recovery can supersede that wait, and has none of its own.
	assert.True(t, buildInventory(own, nil, nil, buildReplica(9)).isLost(testGroup, placed, false))
	placed.Recovery.RequiresNewestLog = false
	assert.True(t, isSeedReady(placed.Epoch, own, nil, nil, buildReplica(9)))
}

type mockComparingPeer struct{ mockPeer }

func (mockComparingPeer) CompareHistory(context.Context, *nodepb.CompareHistoryRequest, ...grpc.CallOption) (*nodepb.CompareHistoryResponse, error) {
	return new(nodepb.CompareHistoryResponse), nil
}

// Two rebooted stores wait for the third. One copy, which may lag, has reported to them in either case.
func TestTrustingDisksBesideAnAbsentStoreNeedsAMajorityOfTheCopies(t *testing.T) {
	for _, majorityShards := range [][]uint32{nil, {0}} {
		synctest.Test(t, func(t *testing.T) {
			var nodes []*nodepb.Node
			for index, zone := range []string{"a", "b", "c"} {
				nodes = append(nodes, &nodepb.Node{
					Name: zone + "1", Zone: zone, StoreId: uint64(index + 1), Gateway: true, FormatLevel: logentry.FormatLevel, NodeAddress: zone + "1:7402",
				})
			}
			current, err := placement.PlanCluster("cluster", nodes, 1, 1)
			require.NoError(t, err)
			m := NewManager(Options{Topology: topology.NewCache(), Monitor: peers.NewMonitor(peers.Options{Clock: new(clock.Clock)})})
			require.NoError(t, m.options.Topology.Update(current))
			replica := &nodepb.InspectedReplica{AppliedIndex: 5, LastTerm: 2, LastIndex: 9, Voters: []uint64{1, 2, 3}}
			m.dialPeer = func(name string) (nodepb.RecoveryPeerServiceClient, error) {
				if name == "c1" {
					return nil, errors.New("connection refused")
				}
				node, _ := m.options.Topology.NodeByName(name)
				return mockComparingPeer{mockPeer{response: &nodepb.InspectGroupsResponse{
					Node: node, ExpectsVault: true, Replicas: map[uint32]*nodepb.InspectedReplica{0: replica, 1: replica},
					VaultPositions: []*nodepb.WitnessedPosition{{Witness: "vault:c"}}, VaultMajorityShards: majorityShards,
				}}}, nil
			}
			plan, err := m.TrustDisks(t.Context(), &tessalyv1.ForceVerificationRequest{AllStores: true, ValidateOnly: true}, "operator:root")
			require.NoError(t, err)
			require.Len(t, plan.GetShards(), 1)
			require.Equal(t, len(majorityShards) == 0, plan.GetVaultUnknown())
		})
	}
}

func TestTrustingEveryStoreMustBeExplicit(t *testing.T) {
	m := newTestManager(t, new(nodepb.InspectGroupsResponse))
	for _, request := range []*tessalyv1.ForceVerificationRequest{{}, {Name: "a1", AllStores: true}} {
		_, err := m.TrustDisks(t.Context(), request, "operator:root")
		require.Equal(t, reasonInvalid, apierror.ReasonOf(err), "request=%v", request)
	}
}
