package store

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/topology"
)

func TestVaultEvidenceLastsUntilItIsWithdrawn(t *testing.T) {
	const now = 100
	type report = nodepb.AcknowledgeArchiveRequest
	for name, test := range map[string]struct {
		evidence *nodepb.Contradiction
		observer string
		next     *report
		expected bool
	}{
		"the observer agrees again":      {observer: "a"},
		"the observer has restarted":     {observer: "a", next: &report{UncomparedShards: []uint32{0}}, expected: true},
		"another copy agrees":            {observer: "b", expected: true},
		"a later epoch is not withdrawn": {evidence: &nodepb.Contradiction{CommitTime: 50}, observer: "a", expected: true},
		"an epoch in the future":         {evidence: &nodepb.Contradiction{CommitTime: now + 1}, observer: "b"},
		"evidence against another epoch": {evidence: &nodepb.Contradiction{Epoch: 7, CommitTime: 50}, observer: "b"},
	} {
		if test.evidence == nil {
			test.evidence = &nodepb.Contradiction{CommitTime: 50, Provisional: true}
		}
		for _, hasRestarts := range []bool{false, true} {
			evidence, path := new(vaultEvidence), filepath.Join(t.TempDir(), "topology")
			cache, err := topology.OpenCache(path)
			require.NoError(t, err)
			require.NoError(t, cache.Update(&nodepb.Topology{Version: 1, ShardCount: 1}))
			recordReport := func(observer string, request *report) {
				require.NoError(t, evidence.recordReport(cache, observer, request, now))
				if hasRestarts {
					evidence = new(vaultEvidence)
					cache, err = topology.OpenCache(path)
					require.NoError(t, err)
				}
			}
			recordReport("a", &report{Contradictions: []*nodepb.Contradiction{test.evidence}})
			recordReport(test.observer, test.next)
			require.Equal(t, test.expected, cache.IsContradicted(0), "%s: has_restarts=%t", name, hasRestarts)
		}
	}
}
