package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/topology"
)

func TestVaultEvidenceLastsUntilItIsWithdrawnOrSettled(t *testing.T) {
	const now = 100
	type report = nodepb.AcknowledgeArchiveRequest
	for name, test := range map[string]struct {
		evidence *nodepb.Contradiction
		witness  string
		next     *report
		expected bool
	}{
		"the witness agrees again":       {witness: "a"},
		"the witness has restarted":      {witness: "a", next: &report{UncomparedShards: []uint32{0}}, expected: true},
		"another copy agrees":            {witness: "b", expected: true},
		"a later epoch was opened":       {witness: "b", next: &report{EpochOpenTimes: map[uint32]int64{0: 60}}},
		"an earlier epoch was opened":    {witness: "b", next: &report{EpochOpenTimes: map[uint32]int64{0: 40}}, expected: true},
		"the shard lacks a revocation":   {evidence: &nodepb.Contradiction{CommitTime: 50, Provisional: true}, witness: "b", next: &report{EpochOpenTimes: map[uint32]int64{0: 60}}, expected: true},
		"a later epoch is not withdrawn": {evidence: &nodepb.Contradiction{CommitTime: 50}, witness: "a", expected: true},
		"an epoch in the future":         {evidence: &nodepb.Contradiction{CommitTime: now + 1}, witness: "b"},
		"evidence against another epoch": {evidence: &nodepb.Contradiction{Epoch: 7, CommitTime: 50}, witness: "b"},
	} {
		var evidence vaultEvidence
		cache := topology.NewCache()
		require.NoError(t, cache.Update(&nodepb.Topology{Version: 1, ShardCount: 1}))
		if test.evidence == nil {
			test.evidence = &nodepb.Contradiction{CommitTime: 50, Provisional: true, Fork: true}
		}
		require.NoError(t, evidence.recordReport(cache, "a", &report{Contradictions: []*nodepb.Contradiction{test.evidence}}, now))
		require.NoError(t, evidence.recordReport(cache, test.witness, test.next, now))
		require.Equal(t, test.expected, cache.IsContradicted(0), name)
	}
}

func TestOnlyARecoveryFromBeforeTheBootstrapCountsAsAFork(t *testing.T) {
	for originTime, expected := range map[int64]bool{0: false, 40: false, 60: true} {
		actual := demoteFormerRecoveries([]*nodepb.Contradiction{{CommitTime: 50}, {Epoch: 7, CommitTime: 50}}, originTime, true)
		require.Equal(t, expected, actual[0].GetProvisional(), "origin_time=%d", originTime)
		require.False(t, actual[1].GetProvisional())
	}
}
