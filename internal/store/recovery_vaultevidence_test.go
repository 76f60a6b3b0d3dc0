package store

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/devtools/knownbug"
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

// One store is down while the copy withdraws its report, and the copy stops before that store returns. Nothing passes a withdrawal
// from one store to another. See journal/testing-cold-starts-and-voters.md.
func TestStoreThatMissedAWithdrawalLearnsItFromAPeer(t *testing.T) {
	const observer, now = "vault:a", 100
	openCache := func(path string) *topology.Cache {
		cache, err := topology.OpenCache(path)
		require.NoError(t, err)
		require.NoError(t, cache.Update(&nodepb.Topology{Version: 1, ShardCount: 1}))
		return cache
	}
	fork := &nodepb.AcknowledgeArchiveRequest{Contradictions: []*nodepb.Contradiction{{CommitTime: 50, Provisional: true}}}
	stoppedPath := filepath.Join(t.TempDir(), "topology")
	require.NoError(t, new(vaultEvidence).recordReport(openCache(stoppedPath), observer, fork, now))
	peerEvidence, peer := new(vaultEvidence), openCache("")
	require.NoError(t, peerEvidence.recordReport(peer, observer, fork, now))
	require.NoError(t, peerEvidence.recordReport(peer, observer, new(nodepb.AcknowledgeArchiveRequest), now+1))
	require.False(t, peer.IsContradicted(0))

	restarted := openCache(stoppedPath)
	require.True(t, restarted.IsContradicted(0))
	// This is what a probe of the peer records.
	require.NoError(t, restarted.RecordContradictions("b1", peer.ListReportableContradictions()))
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.False(t, restarted.IsContradicted(0)) })

	require.NoError(t, new(vaultEvidence).recordReport(restarted, observer, new(nodepb.AcknowledgeArchiveRequest), now+2))
	require.False(t, restarted.IsContradicted(0), "the copy's next report must end the stop")
}
