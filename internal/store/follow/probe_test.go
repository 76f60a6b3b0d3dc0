package follow

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/multiraft"
)

// probeVoter is a hub with one replica, whose log has sequence 1 and then one uncommitted entry of term 5 for each name.
type probeVoter struct {
	hub    *Hub
	answer func(*nodepb.LogProbeRequest) *nodepb.LogProbeResponse
	log    multiraft.UnappliedLog
}

func newProbeVoter() *probeVoter {
	voter, logTail := &probeVoter{hub: newHub()}, NewLogTail(decodeName)
	logTail.Reset(0, &logentry.Position{Sequence: 1})
	voter.log = multiraft.UnappliedLog{LastTerm: 5, Configuration: multiraft.Configuration{Voters: []uint64{1}}}
	voter.hub.options.ReadLog = func(uint32) (multiraft.UnappliedLog, *LogTail) { return voter.log, logTail }
	voter.hub.options.GetKnownIncarnations = func() *multiraft.KnownIncarnations { return new(multiraft.KnownIncarnations) }
	voter.answer = voter.hub.NewProbeResponder()
	return voter
}

// appendAndProbe probes for a holder that has received only sequence 1.
func (v *probeVoter) appendAndProbe(name string, holderID, term uint64) *nodepb.ProbeReply {
	v.log.Entries = append(v.log.Entries, multiraft.Entry{Term: 5, Data: []byte(name)})
	return v.answer(&nodepb.LogProbeRequest{Probes: []*nodepb.LogProbe{{HolderId: holderID, Term: term, BaseSequence: 1, ReceivedSequence: 1}}}).GetReplies()[0]
}

func TestProbeRepliesDoNotGrowWithTheGatewaysLag(t *testing.T) {
	voter := newProbeVoter()
	for _, step := range []struct {
		name           string
		holderID, term uint64
		expectedAfter  uint64
		expectedNames  []string
	}{
		{"two", 1, 5, 1, []string{"two"}},
		{"three", 1, 5, 2, []string{"three"}},
		{"another term", 1, 4, 1, []string{"two", "three", "another term"}},
		{"five", 1, 5, 3, []string{"another term", "five"}},
		{"another holder", 2, 5, 1, []string{"two", "three", "another term", "five", "another holder"}},
		{string(make([]byte, maxReplyBytes)), 2, 5, 7, []string{}},
		{"eight", 2, 5, 7, []string{"eight"}},
	} {
		reply := voter.appendAndProbe(step.name, step.holderID, step.term)
		require.NotEmpty(t, reply.GetVoters(), "name=%.20q", step.name)
		require.Equal(t, step.expectedNames, listNames(t, reply), "name=%.20q", step.name)
		require.Equal(t, step.expectedAfter, reply.GetAfterSequence(), "name=%.20q", step.name)
	}
}

func TestOnlyTheLeaderOfTheLogsTermReportsAReleasedFloor(t *testing.T) {
	voter := newProbeVoter()
	require.Zero(t, voter.appendAndProbe("follower", 1, 5).GetReleasedFloor())
	startPublisher(t, voter.hub, Term{Claim: multiraft.Claim{Term: 4}, Inherited: &logentry.Position{Sequence: 1}})
	require.Zero(t, voter.appendAndProbe("deposed", 1, 5).GetReleasedFloor())
	publisher := startPublisher(t, voter.hub, Term{Claim: multiraft.Claim{Term: 5}, Inherited: &logentry.Position{Sequence: 1}})
	require.EqualValues(t, 1, voter.appendAndProbe("inherited", 1, 5).GetReleasedFloor())
	commitEntry(publisher, 2, nil)
	require.EqualValues(t, 2, voter.appendAndProbe("released", 1, 5).GetReleasedFloor())
}
