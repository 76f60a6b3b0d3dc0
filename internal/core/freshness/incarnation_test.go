package freshness_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProbeCountsNoSupersededProcess(t *testing.T) {
	type reply = voterReply
	buildReply := func(voter, incarnationOfVoter3 uint64) reply {
		built := buildReply(voter, []uint64{1, 2, 3}, nil)
		built.incarnations = map[uint64]uint64{1: 10, 2: 10, 3: incarnationOfVoter3}
		return built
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
		require.Equal(t, test.expected, isAnsweredBy(test.replies), name)
	}
}
