package follow

import (
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/base/clock"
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
	voter, logTail := &probeVoter{hub: newHub()}, newNameLogTail()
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
		{"five", 1, 5, 1, []string{"two", "three", "another term", "five"}},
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

func TestLeaderReportsAReleaseButNotAPromise(t *testing.T) {
	voter := newProbeVoter()
	publisher := startPublisher(t, voter.hub, Term{Claim: multiraft.Claim{Term: 5}, Inherited: &logentry.Position{Sequence: 1}})
	entries, position := []*logentry.Entry{{Sequence: 2, CommitTime: 7}}, &logentry.Position{Sequence: 2, Hash: []byte("two")}
	publisher.Stream(entries, position)
	require.True(t, publisher.Promise(2))
	reply := voter.appendAndProbe("two", 1, 5)
	require.Equal(t, []uint64{2, 0}, []uint64{reply.GetReleasedFloor(), reply.GetReleasedSequence()})

	publisher.Commit(entries, position)
	replies := voter.answer(new(nodepb.LogProbeRequest)).GetReplies()
	require.Len(t, replies, 1, "neither the log nor the floor has changed")
	require.Equal(t, []uint64{2, logentry.ShortenHash(position.GetHash())}, []uint64{replies[0].GetReleasedSequence(), replies[0].GetReleasedHash()})
	require.EqualValues(t, 7, replies[0].GetReleasedCommitTime())
}

func TestRoundListsOnlyTheRepliesThatHaveChanged(t *testing.T) {
	voter := newProbeVoter()
	answerRound := func(probes ...*nodepb.LogProbe) []*nodepb.ProbeReply {
		response := voter.answer(&nodepb.LogProbeRequest{Round: 7, Probes: probes})
		require.EqualValues(t, 7, response.GetRound())
		return response.GetReplies()
	}
	expectOneChange := func(name string) *nodepb.ProbeReply {
		replies := answerRound()
		require.Len(t, replies, 1, name)
		require.Empty(t, answerRound(), name)
		require.EqualValues(t, 9, replies[0].GetNumber(), name)
		return replies[0]
	}
	probe := &nodepb.LogProbe{HolderId: 1, Number: 9, Term: 5, BaseSequence: 1, ReceivedSequence: 1}
	require.Len(t, answerRound(probe), 1)
	require.Empty(t, answerRound())
	require.Len(t, answerRound(probe), 1, "a new probe always gets a reply")

	changeCount := &voter.hub.options.ChangeCounts[0]
	changeCount.Add(1)
	require.Empty(t, answerRound(), "a count alone is no change")

	changeCount.Add(1)
	voter.log.Entries = []multiraft.Entry{{Term: 5, Data: []byte("two")}}
	require.Equal(t, []string{"two"}, listNames(t, expectOneChange("an append")))
	publisher := startPublisher(t, voter.hub, Term{Claim: multiraft.Claim{Term: 5}, Inherited: &logentry.Position{Sequence: 1}})
	require.EqualValues(t, 1, expectOneChange("an election").GetReleasedFloor())
	commitEntry(publisher, 2, nil)
	require.EqualValues(t, 2, expectOneChange("a release").GetReleasedFloor())
	changeCount.Add(1)
	voter.log.Entries, voter.log.LastTerm = []multiraft.Entry{{Term: 6, Data: []byte("replaced")}}, 6
	require.Equal(t, []string{"replaced"}, listNames(t, expectOneChange("another entry at the same index")))
	changeCount.Add(1)
	voter.log.Configuration.Voters = []uint64{1, 2}
	require.Len(t, expectOneChange("other voters").GetVoters(), 2)

	voter.hub.options.ReadConditionVersion = func() uint64 { return 2 }
	readLog := voter.hub.options.ReadLog
	voter.hub.options.ReadLog = func(uint32) (multiraft.UnappliedLog, *LogTail) { return multiraft.UnappliedLog{}, nil }
	require.Empty(t, expectOneChange("a replica that cannot vouch").GetVoters())
	voter.hub.options.ReadLog = readLog
	require.NotEmpty(t, expectOneChange("a replica that vouches again").GetVoters())
	voter.hub.options.MajorityTime = clock.NewMajority(new(clock.Clock))
	require.Empty(t, expectOneChange("an unknown time").GetVoters())
}

func TestRoundReadsOnlyTheShardsThatMayHaveChanged(t *testing.T) {
	voter, request := newProbeVoter(), &nodepb.LogProbeRequest{Round: 1}
	for shard := range uint32(96) {
		request.Probes = append(request.Probes, &nodepb.LogProbe{Shard: shard, BaseSequence: 1})
	}
	require.Len(t, voter.answer(request).GetReplies(), 96)
	var readShards []uint32
	readLog := voter.hub.options.ReadLog
	voter.hub.options.ReadLog = func(shard uint32) (multiraft.UnappliedLog, *LogTail) {
		readShards = append(readShards, shard)
		return readLog(shard)
	}
	voter.hub.options.ChangeCounts[17].Add(1)
	for range 3 {
		voter.answer(&nodepb.LogProbeRequest{Round: 2})
	}
	require.Equal(t, []uint32{17}, readShards)
}

// A gateway may reveal a release as soon as a reply names it. Every later probe, and the local store, must then report that floor.
func TestFloorIsCountedBeforeAProbeCanReportItsRelease(t *testing.T) {
	const entryCount = 20_000
	hub := newHub()
	publisher, changeCount := startPublisher(t, hub, Term{}), &hub.options.ChangeCounts[0]
	// startCounts has the change count before each entry's commit.
	startCounts := make([]atomic.Uint64, entryCount+1)
	go func() {
		for sequence := uint64(1); sequence <= entryCount; sequence++ {
			startCounts[sequence].Store(changeCount.Load())
			commitEntry(publisher, sequence, nil)
		}
	}()
	for attemptCount, sequence := 1, uint64(0); sequence < entryCount; attemptCount++ {
		if released := publisher.releasedEntry.Load(); released != nil {
			sequence = released.sequence
			if count, floor := changeCount.Load(), hub.ReadReleasedFloor(0, 0); floor < sequence || count <= startCounts[sequence].Load() {
				require.FailNow(t, "the release precedes its floor", "sequence=%d floor=%d change_count=%d", sequence, floor, count)
			}
		}
		if attemptCount%1024 == 0 {
			runtime.Gosched()
		}
	}
}
