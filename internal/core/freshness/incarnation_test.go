package freshness_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/freshness"
)

func TestProbeCountsNoSupersededProcess(t *testing.T) {
	type reply = freshness.ProbeReply[change]
	buildReply := func(voter, incarnationOfVoter3 uint64) reply {
		return reply{Voter: voter, Voters: []uint64{1, 2, 3}, Incarnations: map[uint64]uint64{1: 10, 2: 10, 3: incarnationOfVoter3}}
	}
	for name, test := range map[string]struct {
		replies  []reply
		expected bool
	}{
		"the current process":             {[]reply{buildReply(3, 11), buildReply(1, 11)}, true},
		"a superseded process is first":   {[]reply{buildReply(3, 10), buildReply(1, 11)}, false},
		"a superseded process is last":    {[]reply{buildReply(1, 11), buildReply(3, 10)}, false},
		"a majority without that process": {[]reply{buildReply(3, 10), buildReply(1, 11), buildReply(2, 10)}, true},
		"a version without incarnations":  {[]reply{buildReply(3, 0), buildReply(1, 11)}, true},
	} {
		holder, query := freshness.NewHolder[change](1, new(table), freshness.Position{}, nil), new(recordingQuery)
		holder.Submit(freshness.Instant{}, 0, query)
		probe := holder.CreateProbe(freshness.Instant{})
		for _, received := range test.replies {
			received.Holder, received.Number = probe.Holder, probe.Number
			holder.ReceiveProbeReply(received)
		}
		require.Equal(t, test.expected, query.isAnswered, name)
	}
}
