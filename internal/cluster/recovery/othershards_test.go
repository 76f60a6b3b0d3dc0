package recovery

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/topology"
)

func TestAcceptanceNeedsTheRevocationsOfAFormingShard(t *testing.T) {
	for name, test := range map[string]struct {
		includedCopies                  []string
		seededEpoch                     uint64
		hasAbandoned, isWithoutVault    bool
		isUnseeded, allowsMissingCopies bool
		expectedError                   string
	}{
		"its state includes every copy":   {includedCopies: []string{"a", "b"}, seededEpoch: testEpoch},
		"a copy may have more":            {includedCopies: []string{"a"}, seededEpoch: testEpoch, expectedError: "vault copies [b]"},
		"a reachable copy is not missing": {includedCopies: []string{"a"}, seededEpoch: testEpoch, allowsMissingCopies: true, expectedError: "vault copies [b]"},
		"another epoch included them":     {includedCopies: []string{"a", "b"}, seededEpoch: testEpoch - 1, expectedError: "vault copies [a b]"},
		"the vault is waived":             {isWithoutVault: true},
		"an abandoned replica is unsent":  {isWithoutVault: true, hasAbandoned: true, allowsMissingCopies: true, expectedError: "abandoned replica of shard=0"},
		"it has no first state":           {isWithoutVault: true, isUnseeded: true, expectedError: "no leader yet"},
	} {
		answers := buildInventory(&nodepb.InspectedReplica{Leading: true, Verified: true, Term: testEpoch + 1, AppliedIndex: testEpoch, Voters: []uint64{1}})
		answer := answers[0]
		answer.TopologyVersion, answer.ReachableCopies = testEpoch, []string{"a", "b"}
		answer.SeededEpochs = map[uint32]*nodepb.SeededEpoch{0: {Epoch: test.seededEpoch, IncludedCopies: test.includedCopies}}
		if test.hasAbandoned {
			answer.UnmergedShards = map[uint32]string{0: "directory=abandoned"}
		}
		if test.isUnseeded {
			answer.Replicas = nil
		}
		m, current := NewManager(Options{Topology: topology.NewCache()}), buildTopology(testEpoch)
		current.Shards[0].Recovery, current.Shards[0].BootstrapStoreIds = new(nodepb.PendingRecovery), []uint64{1}
		current.ShardCount, current.Shards = 2, append(current.Shards, &nodepb.GroupPlacement{Epoch: testEpoch})
		require.NoError(t, m.options.Topology.Update(current))

		request := &tessalyv1.AcceptLossRequest{Epochs: map[uint32]uint64{1: testEpoch}, WithoutVault: test.isWithoutVault, AllowMissingCopies: test.allowsMissingCopies}
		if err := m.checkOtherShards(t.Context(), answers, request); test.expectedError == "" {
			assert.NoError(t, err, name)
		} else {
			assert.ErrorContains(t, err, test.expectedError, name)
		}
	}
}

func TestFirstStateIncludesOnlyReachableCopiesThatEndBeforeItsLoss(t *testing.T) {
	buildHead := func(name string, sequence uint64, commitTime int64) *nodepb.WitnessedPosition {
		return &nodepb.WitnessedPosition{Witness: "vault:" + name, Position: &logentry.Position{Sequence: sequence, CommitTime: commitTime}}
	}
	answers := inventory{
		{ReachableCopies: []string{"equal", "forked", "longer", "silent"}, VaultPositions: []*nodepb.WitnessedPosition{
			buildHead("equal", 5, 50), buildHead("forked", 4, 60), buildHead("longer", 6, 50), buildHead("unreachable", 1, 10),
		}},
		{VaultPositions: []*nodepb.WitnessedPosition{buildHead("longer", 5, 50)}},
	}
	recovery := &logentry.RecoveryRow{MissingSince: 50, SourceEnd: &logentry.HistoryEnd{CommittedSequence: 5}}
	require.Equal(t, []string{"equal"}, answers.listIncludedCopies(0, recovery))
}

func TestCopyIsUnreachableForAShardThatItReportsToNoStore(t *testing.T) {
	stores := inventory{
		{ReachableCopies: []string{"a", "b", "c"}, SilentCopies: map[uint32]*nodepb.CopyList{1: {Names: []string{"b", "c"}}}},
		{ReachableCopies: []string{"a", "b", "c"}, SilentCopies: map[uint32]*nodepb.CopyList{1: {Names: []string{"b"}}}},
	}
	require.Equal(t, []string{"a", "b", "c"}, stores.listReachableCopies(0))
	require.Equal(t, []string{"a", "c"}, stores.listReachableCopies(1))
}
