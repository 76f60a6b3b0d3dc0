package freshness_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/freshness"
)

// recordingQuery depends on no row.
type recordingQuery struct{ isAnswered bool }

func (*recordingQuery) Read() freshness.Dependencies { return freshness.Dependencies{} }
func (*recordingQuery) IsAffectedBy(change) bool     { return false }
func (q *recordingQuery) Answer(uint64)              { q.isAnswered = true }
func (*recordingQuery) Refuse()                      {}

// voterReply is a reply with what its response says about the store.
type voterReply struct {
	freshness.ProbeReply[change]
	voter        uint64
	incarnations map[uint64]uint64
}

// scriptedVoters sends a holder's rounds, and answers them as a test says.
type scriptedVoters struct {
	holder  *freshness.Holder[change]
	linkSet freshness.LinkSet
	links   map[uint64]*freshness.Link
	probe   freshness.Probe
	now     time.Duration
}

func newScriptedVoters(holder *freshness.Holder[change]) *scriptedVoters {
	return &scriptedVoters{holder: holder, links: make(map[uint64]*freshness.Link), probe: holder.CreateProbe(), now: 1}
}

// answerRound sends one voter a round at s.now. Its response lists the reply, unless that has neither voters nor a refusal.
func (s *scriptedVoters) answerRound(reply voterReply) {
	if s.links[reply.voter] == nil {
		s.links[reply.voter] = s.linkSet.Open(reply.voter)
	}
	link := s.links[reply.voter]
	link.StartRound(s.now)
	link.ReceiveResponse(reply.incarnations, func() bool {
		if reply.Holder, reply.Number = s.probe.Holder, s.probe.Number; reply.IsRefused || len(reply.Voters) > 0 {
			s.holder.ReceiveProbeReply(link, reply.ProbeReply)
		}
		return true
	})
	s.holder.ObserveRound()
}

// isAnsweredBy reports whether the replies answer a query that arrived before their round.
func isAnsweredBy(replies []voterReply) bool {
	holder, query := freshness.NewHolder[change](1, new(table), freshness.Position{}, nil), new(recordingQuery)
	holder.Submit(freshness.Instant{}, 0, query)
	voters := newScriptedVoters(holder)
	for _, reply := range replies {
		voters.answerRound(reply)
	}
	return query.isAnswered
}

func buildReply(voter uint64, voters, outgoingVoters []uint64) voterReply {
	return voterReply{voter: voter, ProbeReply: freshness.ProbeReply[change]{Voters: voters, OutgoingVoters: outgoingVoters}}
}

func buildRefusal(voter uint64) voterReply {
	return voterReply{voter: voter, ProbeReply: freshness.ProbeReply[change]{IsRefused: true}}
}

// Voter 4 replaces voter 3. The simulation's voters never change, so it does not cover this part of rule 14.
func TestProbeNeedsAMajorityOfOneConfiguration(t *testing.T) {
	outgoing, incoming := []uint64{1, 2, 3}, []uint64{1, 2, 4}
	before := func(voter uint64) voterReply { return buildReply(voter, outgoing, nil) }
	joint := func(voter uint64) voterReply { return buildReply(voter, incoming, outgoing) }
	after := func(voter uint64) voterReply { return buildReply(voter, incoming, nil) }
	for name, test := range map[string]struct {
		replies  []voterReply
		expected bool
	}{
		"two voters":                 {[]voterReply{before(1), before(3)}, true},
		"one voter twice":            {[]voterReply{before(1), before(1)}, false},
		"a voter and a learner":      {[]voterReply{before(1), before(4)}, false},
		"a refusal":                  {[]voterReply{before(1), buildRefusal(2)}, false},
		"a reply and then a refusal": {[]voterReply{before(1), buildRefusal(1), before(2)}, false},
		"two configurations":         {[]voterReply{after(1), before(3)}, false},
		"a voter that has moved on":  {[]voterReply{before(1), after(1), before(3)}, false},
		"a joint and a later one":    {[]voterReply{joint(1), after(4)}, false},
		"only the incoming majority": {[]voterReply{joint(1), joint(4)}, false},
		"only the outgoing majority": {[]voterReply{joint(1), joint(3)}, false},
		"both majorities":            {[]voterReply{joint(1), joint(3), joint(4)}, true},
	} {
		require.Equal(t, test.expected, isAnsweredBy(test.replies), name)
	}
}

func TestEmptyResponsesRepeatTheLastReplies(t *testing.T) {
	holder, configuration := freshness.NewHolder[change](1, new(table), freshness.Position{}, nil), []uint64{1, 2, 3}
	voters := newScriptedVoters(holder)
	voters.answerRound(buildReply(1, configuration, nil))
	voters.answerRound(buildReply(2, configuration, nil))
	isProven := func(arrival time.Duration) bool {
		return holder.TryAnswer(freshness.Instant{Monotonic: arrival}, 0, new(recordingQuery))
	}
	require.True(t, isProven(voters.now-1))
	require.False(t, isProven(voters.now), "a stopped clock gives the same reading before and after a round")

	voters.now = 10
	voters.answerRound(voterReply{voter: 1})
	voters.answerRound(voterReply{voter: 3})
	require.False(t, isProven(9), "voter 3 has no reply to repeat")
	voters.answerRound(voterReply{voter: 2})
	require.True(t, isProven(9))

	voters.now = 20
	delete(voters.links, 2)
	voters.answerRound(voterReply{voter: 1})
	voters.answerRound(voterReply{voter: 2})
	require.False(t, isProven(19), "a new link repeats nothing of the previous one")
}

func TestProbeIsReplacedAfterManyChangesOrARefusal(t *testing.T) {
	holder := freshness.NewHolder[change](1, new(table), freshness.Position{}, nil)
	voters := newScriptedVoters(holder)
	releaseThrough := func(sequence uint64) {
		holder.Receive(freshness.Update[change]{After: holder.Received(), Through: sequence, Released: freshness.Position{Sequence: sequence}})
	}
	releaseThrough(1)
	require.False(t, holder.NeedsProbe())
	releaseThrough(1000)
	holder.Tick(freshness.Instant{})
	holder.Tick(freshness.Instant{})
	require.True(t, holder.NeedsProbe())

	voters.probe = holder.CreateProbe()
	voters.answerRound(buildRefusal(1))
	require.False(t, holder.NeedsProbe(), "the same base would be refused again")
	releaseThrough(1001)
	require.True(t, holder.NeedsProbe(), "the voter does not repeat its refusal")
}

func TestProbeKeepsABaseThatATrailingVoterHas(t *testing.T) {
	holder, configuration := freshness.NewHolder[change](1, new(table), freshness.Position{}, nil), []uint64{1, 2, 3}
	voters := newScriptedVoters(holder)
	releaseThrough := func(sequence uint64) {
		holder.Receive(freshness.Update[change]{After: holder.Received(), Through: sequence, Released: freshness.Position{Sequence: sequence}})
	}
	for _, sequence := range []uint64{1000, 2000} {
		require.False(t, holder.NeedsProbe(), "sequence=%d", sequence)
		releaseThrough(sequence)
		holder.Tick(freshness.Instant{})
	}
	require.True(t, holder.NeedsProbe())
	voters.probe = holder.CreateProbe()
	require.EqualValues(t, 1000, voters.probe.Base.Sequence)
	require.EqualValues(t, 2000, voters.probe.Received)

	voters.answerRound(buildReply(1, configuration, nil))
	voters.answerRound(buildReply(2, configuration, nil))
	voters.answerRound(buildRefusal(3))
	require.False(t, holder.NeedsProbe(), "the voter may not have received the base yet")
	holder.Tick(freshness.Instant{})
	require.True(t, holder.NeedsProbe(), "the voter may have discarded the base")
	voters.answerRound(buildReply(3, configuration, nil))
	require.False(t, holder.NeedsProbe(), "the voter has caught up")

	releaseThrough(2001)
	voters.answerRound(buildRefusal(1))
	require.EqualValues(t, 2001, holder.CreateProbe().Base.Sequence, "a change of the configuration may follow any earlier base")
	releaseThrough(2002)
	holder.Subscribe(1)
	require.EqualValues(t, 2002, holder.CreateProbe().Base.Sequence, "the voters must confirm the base of a subscription")
	releaseThrough(2003)
	holder.RequestProbe()
	require.EqualValues(t, 2003, holder.CreateProbe().Base.Sequence, "so must a store on a new link")
}

func TestIncompleteResponseDoesNotCount(t *testing.T) {
	link := new(freshness.LinkSet).Open(1)
	require.False(t, link.ReceiveResponse(nil, func() bool { return true }), "no round is in progress")
	for sendTime := range time.Duration(2) {
		require.True(t, link.StartRound(sendTime))
	}
	require.True(t, link.ReceiveResponse(nil, func() bool { return true }))
	require.True(t, link.ReceiveResponse(nil, func() bool { return false }))
	require.Zero(t, link.GetAnsweredTime())
}

// roundLoad tries to start a round every 500 µs. The response arrives after a round trip.
type roundLoad struct {
	link          *freshness.Link
	now           time.Duration
	responseTimes []time.Duration
	roundCount    int
	// longestWait is from an arrival to the response to a later round.
	longestWait time.Duration
}

func newRoundLoad() *roundLoad { return &roundLoad{link: new(freshness.LinkSet).Open(1)} }

func (l *roundLoad) run(duration, roundTrip time.Duration) {
	for end := l.now + duration; l.now < end; l.now += 500 * time.Microsecond {
		for ; len(l.responseTimes) > 0 && l.responseTimes[0] <= l.now; l.responseTimes = l.responseTimes[1:] {
			l.link.ReceiveResponse(nil, func() bool { return true })
		}
		l.longestWait = max(l.longestWait, l.now-max(l.link.GetAnsweredTime(), 0))
		if l.link.StartRound(l.now) {
			l.roundCount, l.responseTimes = l.roundCount+1, append(l.responseTimes, l.now+roundTrip)
		}
	}
}

// Each round costs a congested network a packet.
func TestUnansweredRoundsLowerTheRateOfRounds(t *testing.T) {
	load := newRoundLoad()
	load.run(400*time.Millisecond, time.Hour)
	require.LessOrEqual(t, load.roundCount, 60, "of 800 attempts")
	roundCount := load.roundCount
	load.run(300*time.Millisecond, time.Hour)
	require.Equal(t, 20, load.roundCount-roundCount, "one round per 15 ms")
}

func TestUnansweredGrantRequestsLowerTheRateOfRequests(t *testing.T) {
	holder, requestCount := freshness.NewHolder[change](1, new(table), freshness.Position{}, nil), 0
	for now := (freshness.Instant{}); now.Monotonic < 400*time.Millisecond; now.Monotonic += 500 * time.Microsecond {
		if holder.Submit(now, 0, new(recordingQuery)); holder.NeedsRequest() {
			holder.CreateRequest(now, true)
			requestCount++
		}
	}
	require.Greater(t, requestCount, 20, "queries without a voter's reply ask the leader")
	require.LessOrEqual(t, requestCount, 60, "of 800 queries")
}

func TestLongRoundTripIsNotPaidTwice(t *testing.T) {
	load := newRoundLoad()
	load.run(400*time.Millisecond, 32*time.Millisecond)
	require.LessOrEqual(t, load.longestWait, (32+32/8)*time.Millisecond)
	require.LessOrEqual(t, load.roundCount, 140, "about ten per round trip")
}

func TestUsualRoundTripHoldsNoRoundBack(t *testing.T) {
	load := newRoundLoad()
	load.run(10*time.Millisecond, 3*time.Millisecond)
	require.Equal(t, 20, load.roundCount)
	require.True(t, load.link.StartRound(load.now-450*time.Microsecond))
}

// With one voter down, the other's refusals leave every round without a quorum.
func TestFirstReplyAfterRefusalsAnswersTheWaitingQueries(t *testing.T) {
	configuration := []uint64{1, 2, 3}
	replies := []voterReply{buildReply(1, configuration, nil), buildRefusal(2), {voter: 2}, {voter: 2}}
	require.False(t, isAnsweredBy(replies))
	require.True(t, isAnsweredBy(append(replies, buildReply(2, configuration, nil))))
}

// rowQuery depends on row 0.
type rowQuery struct{ recordingQuery }

func (*rowQuery) Read() freshness.Dependencies {
	return freshness.Dependencies{new(table).KeyOf(change{})}
}
func (*rowQuery) IsAffectedBy(change) bool { return true }

// leadingLocalStore is the leader of term 1, which has released nothing after its floor.
type leadingLocalStore struct{ floor uint64 }

func (*leadingLocalStore) ReadTerm() uint64                  { return 1 }
func (*leadingLocalStore) ConfirmTerm() uint64               { return 1 }
func (w *leadingLocalStore) ReadReleasedFloor(uint64) uint64 { return w.floor }

// newHolderWithPendingChange returns a holder in term 1, for which sequence 1 is released and sequence 2 changes row 0.
func newHolderWithPendingChange(local freshness.LocalStore) *freshness.Holder[change] {
	holder := freshness.NewHolder[change](1, new(table), freshness.Position{}, local)
	holder.Subscribe(1)
	holder.Receive(freshness.Update[change]{
		Through: 2, Released: freshness.Position{Sequence: 1}, Changes: []freshness.SequencedChange[change]{{Sequence: 2, Change: change{version: 2}}},
	})
	return holder
}

func TestLeaderInTheProcessSparesALeasedQueryTheWaitForARelease(t *testing.T) {
	leader, now := &leadingLocalStore{floor: 1}, freshness.Instant{Wall: wallOrigin}
	holder := newHolderWithPendingChange(leader)
	require.False(t, holder.TryAnswer(now, now.Wall, new(rowQuery)), "without a lease, the leader may be deposed")
	request := holder.CreateRequest(now, true)
	holder.ReceiveGrant(freshness.Grant{Holder: request.Holder, Number: request.Number, Sequence: 1, LeaseDuration: time.Second}, now.Wall)
	require.True(t, holder.TryAnswer(now, now.Wall, new(rowQuery)))
	leader.floor = 2
	require.False(t, holder.TryAnswer(now, now.Wall, new(rowQuery)), "the writer may have its answer")
}

func TestLeadersReplySparesAQueryTheWaitForARelease(t *testing.T) {
	for _, order := range [][]uint64{{1, 2, 3}, {2, 3, 1}} {
		holder, submitted := newHolderWithPendingChange(nil), new(rowQuery)
		holder.Submit(freshness.Instant{}, 0, submitted)
		voters, hasLeaderReplied := newScriptedVoters(holder), false
		for index, voter := range order {
			reply := freshness.ProbeReply[change]{Voters: []uint64{1, 2, 3}, LastTerm: 1, LastSequence: 2, After: 2}
			if voter == 1 {
				reply.ReleasedFloor, hasLeaderReplied = 1, true
			}
			voters.answerRound(voterReply{voter: voter, ProbeReply: reply})
			require.Equal(t, hasLeaderReplied && index > 0, submitted.isAnswered, "order=%v index=%d", order, index)
		}
	}
}

func TestLeadersReplyReleasesTheChangesThatTheHolderHas(t *testing.T) {
	for name, test := range map[string]struct {
		term, released uint64
		expectedBase   uint64
	}{
		"a pending change":  {1, 2, 2},
		"another term":      {2, 2, 1},
		"an unknown change": {1, 3, 1},
	} {
		holder, check, read := newHolderWithPendingChange(nil), new(rowQuery), new(recordingQuery)
		holder.Submit(freshness.Instant{}, 0, check)
		holder.AwaitRelease(freshness.Instant{}, 2, read)
		voters := newScriptedVoters(holder)
		reply := freshness.ProbeReply[change]{Voters: []uint64{1, 2, 3}, LastTerm: 1, LastSequence: 2, After: 2}
		voters.answerRound(voterReply{voter: 2, ProbeReply: reply})
		reply.LastTerm, reply.LastSequence, reply.After = test.term, test.released, test.released
		reply.ReleasedFloor, reply.Released = test.released, freshness.Position{Sequence: test.released}
		voters.answerRound(voterReply{voter: 1, ProbeReply: reply})
		require.Equal(t, test.expectedBase, holder.Base().Sequence, name)
		require.Equal(t, test.expectedBase == 2, check.isAnswered, name)
		require.Equal(t, test.expectedBase == 2, read.isAnswered, name)
	}
}

func TestBlockedQueryAsksForAGrantOnlyIfTheLeaderAnswersNoProbes(t *testing.T) {
	for _, leaderFloor := range []uint64{0, 1} {
		holder := newHolderWithPendingChange(nil)
		holder.CreateRequest(freshness.Instant{}, false)
		voters := newScriptedVoters(holder)
		reply := freshness.ProbeReply[change]{Voters: []uint64{1, 2, 3}, LastTerm: 1, LastSequence: 2, After: 2}
		leaderReply := reply
		leaderReply.ReleasedFloor = leaderFloor
		voters.answerRound(voterReply{voter: 1, ProbeReply: leaderReply})
		voters.now = 10
		voters.answerRound(voterReply{voter: 2, ProbeReply: reply})
		voters.answerRound(voterReply{voter: 3, ProbeReply: reply})

		holder.Submit(freshness.Instant{Monotonic: 5}, 0, new(rowQuery))
		holder.ObserveRound()
		require.Equal(t, leaderFloor == 0, holder.NeedsRequest(), "leader_floor=%d", leaderFloor)
		holder.Tick(freshness.Instant{Monotonic: 20})
		require.True(t, holder.NeedsRequest(), "leader_floor=%d: no response has come until a tick", leaderFloor)
	}
}

func TestOnlyARequestThatNothingAwaitsIsDeferrable(t *testing.T) {
	holder, now := freshness.NewHolder[change](1, new(table), freshness.Position{}, nil), freshness.Instant{}
	first := holder.CreateRequest(now, false)
	require.False(t, first.IsDeferrable, "readiness awaits the first grant")
	holder.ReceiveGrant(freshness.Grant{Holder: first.Holder, Number: first.Number}, 0)
	require.True(t, holder.CreateRequest(now, false).IsDeferrable)
	require.False(t, holder.CreateRequest(now, true).IsDeferrable)
	holder.SubmitBarrier(now, new(recordingQuery))
	require.False(t, holder.CreateRequest(now, false).IsDeferrable)
}

// The simulation has no incarnations, and its logs rarely change their term between two rounds of one query.
func TestQueryUsesTheFirstReportAfterItsArrival(t *testing.T) {
	build := func(voter, lastTerm, lastSequence uint64) voterReply {
		return voterReply{voter: voter, ProbeReply: freshness.ProbeReply[change]{Voters: []uint64{1, 2, 3}, LastTerm: lastTerm, LastSequence: lastSequence, After: 2}}
	}
	restarted, moved := build(1, 1, 2), build(1, 1, 1)
	restarted.incarnations, moved.Voters = map[uint64]uint64{1: 3}, []uint64{1, 2, 4}
	for name, test := range map[string]struct {
		between  voterReply
		expected bool
	}{
		"no change":             {voterReply{voter: 1}, true},
		"the same log":          {build(1, 1, 2), true},
		"a refusal":             {buildRefusal(1), false},
		"another term":          {build(1, 2, 2), false},
		"another configuration": {moved, false},
		"another incarnation":   {restarted, false},
	} {
		holder := newHolderWithPendingChange(nil)
		voters := newScriptedVoters(holder)
		for _, reply := range []voterReply{build(1, 1, 1), test.between, build(1, 1, 2), build(2, 1, 1)} {
			voters.now += 10
			voters.answerRound(reply)
		}
		require.Equal(t, test.expected, holder.TryAnswer(freshness.Instant{Monotonic: 10}, 0, new(rowQuery)), name)
		require.False(t, holder.TryAnswer(freshness.Instant{Monotonic: 21}, 0, new(rowQuery)), name)
	}
}
