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

// Voter 4 replaces voter 3. The simulation's voters never change, so it does not cover this part of rule 14.
func TestProbeNeedsAMajorityOfOneConfiguration(t *testing.T) {
	type reply = freshness.ProbeReply[change]
	outgoing, incoming := []uint64{1, 2, 3}, []uint64{1, 2, 4}
	before := func(voter uint64) reply { return reply{Voter: voter, Voters: outgoing} }
	joint := func(voter uint64) reply { return reply{Voter: voter, Voters: incoming, OutgoingVoters: outgoing} }
	after := func(voter uint64) reply { return reply{Voter: voter, Voters: incoming} }
	for name, test := range map[string]struct {
		replies  []reply
		expected bool
	}{
		"two voters":                 {[]reply{before(1), before(3)}, true},
		"one voter twice":            {[]reply{before(1), before(1)}, false},
		"a voter and a learner":      {[]reply{before(1), before(4)}, false},
		"a refusal":                  {[]reply{before(1), {Voter: 2, IsRefused: true}}, false},
		"two configurations":         {[]reply{after(1), before(3)}, false},
		"a joint and a later one":    {[]reply{joint(1), after(4)}, false},
		"only the incoming majority": {[]reply{joint(1), joint(4)}, false},
		"only the outgoing majority": {[]reply{joint(1), joint(3)}, false},
		"both majorities":            {[]reply{joint(1), joint(3), joint(4)}, true},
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

// probeLoad submits a query every 500 µs, with a tick every 20 ms. The replies of two voters arrive after a round trip.
type probeLoad struct {
	holder                   *freshness.Holder[change]
	now                      freshness.Instant
	replies                  map[time.Duration][]freshness.ProbeReply[change]
	probeCount, requestCount int
	waiting                  map[*recordingQuery]time.Duration
	longestWait              time.Duration
}

func newProbeLoad() *probeLoad {
	return &probeLoad{
		holder:  freshness.NewHolder[change](1, new(table), freshness.Position{}, nil),
		replies: make(map[time.Duration][]freshness.ProbeReply[change]), waiting: make(map[*recordingQuery]time.Duration),
	}
}

func (l *probeLoad) run(duration, roundTrip time.Duration, isRefused bool) {
	for end := l.now.Monotonic + duration; l.now.Monotonic < end; l.now.Monotonic += 500 * time.Microsecond {
		for _, reply := range l.replies[l.now.Monotonic] {
			l.holder.ReceiveProbeReply(reply)
		}
		for submitted, arrival := range l.waiting {
			if l.longestWait = max(l.longestWait, l.now.Monotonic-arrival); submitted.isAnswered {
				delete(l.waiting, submitted)
			}
		}
		submitted := new(recordingQuery)
		l.waiting[submitted] = l.now.Monotonic
		if l.holder.Submit(l.now, 0, submitted); l.now.Monotonic%(20*time.Millisecond) == 0 {
			l.holder.Tick(l.now)
		}
		if l.holder.NeedsRequest() {
			l.holder.CreateRequest(l.now, true)
			l.requestCount++
		}
		if l.holder.NeedsProbe() {
			probe, voters := l.holder.CreateProbe(l.now), []uint64{1, 2, 3}
			l.probeCount++
			l.replies[l.now.Monotonic+roundTrip] = []freshness.ProbeReply[change]{
				{Holder: probe.Holder, Number: probe.Number, Voter: 1, Voters: voters},
				{Holder: probe.Holder, Number: probe.Number, Voter: 2, Voters: voters, IsRefused: isRefused},
			}
		}
	}
}

// Each quorum costs the holder a pass over its waiters, and each request costs a congested network a packet.
func TestUnansweredRequestsLowerTheRateOfRequests(t *testing.T) {
	load := newProbeLoad()
	load.run(400*time.Millisecond, time.Hour, false)
	require.LessOrEqual(t, load.probeCount, 60, "of 800 queries")
	require.LessOrEqual(t, load.requestCount, 60)
	probeCount := load.probeCount
	load.run(300*time.Millisecond, time.Hour, false)
	require.Equal(t, 20, load.probeCount-probeCount, "one probe per 15 ms")
}

func TestLongRoundTripIsNotPaidTwice(t *testing.T) {
	load := newProbeLoad()
	load.run(400*time.Millisecond, 32*time.Millisecond, false)
	require.LessOrEqual(t, load.longestWait, (32+32/8)*time.Millisecond)
	require.LessOrEqual(t, load.probeCount, 140, "about ten per round trip")
}

// A probe that is held back has no timer, so it would miss the gateway's next round.
func TestUsualRoundTripHoldsNoProbeBack(t *testing.T) {
	load := newProbeLoad()
	load.run(10*time.Millisecond, 3*time.Millisecond, false)
	load.now.Monotonic -= 450 * time.Microsecond
	load.holder.Submit(load.now, 0, new(recordingQuery))
	require.True(t, load.holder.NeedsProbe())
}

// With one voter down, the other's refusals leave every probe without a quorum.
func TestBriefRefusalsDelayQueriesBriefly(t *testing.T) {
	load := newProbeLoad()
	load.run(8*time.Millisecond, 2*time.Millisecond, true)
	load.run(200*time.Millisecond, 2*time.Millisecond, false)
	require.LessOrEqual(t, load.longestWait, (8+1+2)*time.Millisecond, "the refusals, an eighth of them and a round trip")
}

// rowQuery depends on row 0.
type rowQuery struct{ recordingQuery }

func (*rowQuery) Read() freshness.Dependencies {
	return freshness.Dependencies{new(table).KeyOf(change{})}
}
func (*rowQuery) IsAffectedBy(change) bool { return true }

// leadingWitness is the leader of term 1, which has released nothing after its floor.
type leadingWitness struct{ floor uint64 }

func (*leadingWitness) ReadTerm() uint64                  { return 1 }
func (*leadingWitness) ConfirmTerm() uint64               { return 1 }
func (w *leadingWitness) ReadReleasedFloor(uint64) uint64 { return w.floor }

// newHolderWithPendingChange returns a holder in term 1, for which sequence 1 is released and sequence 2 changes row 0.
func newHolderWithPendingChange(local freshness.Witness) *freshness.Holder[change] {
	holder := freshness.NewHolder[change](1, new(table), freshness.Position{}, local)
	holder.Subscribe(1)
	holder.Receive(freshness.Update[change]{
		Through: 2, Released: freshness.Position{Sequence: 1}, Changes: []freshness.SequencedChange[change]{{Sequence: 2, Change: change{version: 2}}},
	})
	return holder
}

func TestLeaderInTheProcessSparesALeasedQueryTheWaitForARelease(t *testing.T) {
	leader, now := &leadingWitness{floor: 1}, freshness.Instant{Wall: wallOrigin}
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
		probe, hasLeaderReplied := holder.CreateProbe(freshness.Instant{}), false
		for index, voter := range order {
			reply := freshness.ProbeReply[change]{Holder: probe.Holder, Number: probe.Number, Voter: voter, Voters: []uint64{1, 2, 3}, LastTerm: 1, LastSequence: 2, After: 2}
			if voter == 1 {
				reply.ReleasedFloor, hasLeaderReplied = 1, true
			}
			holder.ReceiveProbeReply(reply)
			require.Equal(t, hasLeaderReplied && index > 0, submitted.isAnswered, "order=%v index=%d", order, index)
		}
	}
}
