package recovery

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/nodepb"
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

func TestTrustingEveryStoreMustBeExplicit(t *testing.T) {
	m := newTestManager(t, new(nodepb.InspectGroupsResponse))
	for _, request := range []*tessalyv1.ForceVerificationRequest{{}, {Name: "a1", AllStores: true}} {
		_, err := m.TrustDisks(t.Context(), request, "operator:root")
		require.Equal(t, reasonInvalid, apierror.ReasonOf(err), "request=%v", request)
	}
}
