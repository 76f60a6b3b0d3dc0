package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/nodepb"
)

const (
	testGroup = 1
	testEpoch = 1000
)

// buildInventory returns answers from stores 1, 2 and so on. A nil replica is a store that answers without one.
func buildInventory(replicas ...*nodepb.InspectedReplica) (answers inventory) {
	for index, replica := range replicas {
		answers = append(answers, &nodepb.InspectGroupsResponse{
			Node: &nodepb.Node{StoreId: uint64(index + 1)}, Replicas: map[uint32]*nodepb.InspectedReplica{testGroup: replica},
		})
	}
	return answers
}

func TestIsLost(t *testing.T) {
	voters := []uint64{1, 2, 3}
	follower := &nodepb.InspectedReplica{Verified: true, Term: 5, AppliedIndex: 9, LastTerm: 5, LastIndex: 9, Voters: voters}
	leader := &nodepb.InspectedReplica{Leading: true, Verified: true, Term: 5, AppliedIndex: 9, LastTerm: 5, LastIndex: 9, Voters: voters}
	unverified := &nodepb.InspectedReplica{Term: 5, AppliedIndex: 9, LastTerm: 5, LastIndex: 9, Voters: voters}
	joint := &nodepb.InspectedReplica{Verified: true, Term: 5, AppliedIndex: 10, LastTerm: 5, LastIndex: 10, Voters: voters, OutgoingVoters: []uint64{1, 4, 5}}
	seeded := &nodepb.InspectedReplica{Verified: true, Term: testEpoch, AppliedIndex: testEpoch, LastTerm: testEpoch, LastIndex: testEpoch, Voters: voters}
	voted := &nodepb.InspectedReplica{Verified: true, Term: testEpoch + 1}
	original := &nodepb.GroupPlacement{StoreIds: voters}
	pending := &nodepb.GroupPlacement{BootstrapStoreIds: voters, Epoch: testEpoch, Recovery: &nodepb.PendingRecovery{AwaitsVault: true}}
	for name, test := range map[string]struct {
		answers                inventory
		placed                 *nodepb.GroupPlacement
		withoutVault, expected bool
	}{
		"led":                           {answers: buildInventory(leader), placed: original},
		"between two leaders":           {answers: buildInventory(follower, follower), placed: original},
		"one survivor":                  {answers: buildInventory(follower, nil, nil), placed: original, expected: true},
		"no survivor":                   {answers: buildInventory(nil, nil, nil), placed: original, expected: true},
		"majority with an unknown disk": {answers: buildInventory(follower, unverified), placed: original, expected: true},
		"one side of a joint change":    {answers: buildInventory(joint, follower), placed: original, expected: true},
		"quorum of an earlier epoch":    {answers: buildInventory(leader, follower), placed: &nodepb.GroupPlacement{Epoch: testEpoch}, expected: true},
		"waiting for the vault":         {answers: buildInventory(unverified, nil, nil), placed: pending},
		"no longer waiting":             {answers: buildInventory(unverified, nil, nil), placed: pending, withoutVault: true, expected: true},
		"new voter lost":                {answers: buildInventory(unverified, nil), placed: pending, expected: true},
		"electing the seed":             {answers: buildInventory(seeded, voted, nil), placed: pending, withoutVault: true},
		"seed returned with old disk":   {answers: buildInventory(unverified, voted, nil), placed: pending, expected: true},
	} {
		require.Equal(t, test.expected, test.answers.isLost(testGroup, test.placed, test.withoutVault), name)
	}
}

func TestSurvivorHasTheNewestLogNotTheLongest(t *testing.T) {
	answers := buildInventory(
		&nodepb.InspectedReplica{AppliedIndex: 5, LastTerm: 2, LastIndex: 90},
		&nodepb.InspectedReplica{AppliedIndex: 4, LastTerm: 3, LastIndex: 10},
		&nodepb.InspectedReplica{LastTerm: 4, LastIndex: 99},
	)
	require.EqualValues(t, 2, answers.findSurvivor(testGroup).GetNode().GetStoreId())
}
