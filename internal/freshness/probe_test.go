package freshness_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/freshness"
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

// Each reply costs the holder more as it lags, so an unbounded rate of requests keeps it from catching up.
func TestUnansweredRequestsLowerTheRateOfRequests(t *testing.T) {
	holder, now := freshness.NewHolder[change](1, new(table), freshness.Position{}, nil), freshness.Instant{}
	probeCount, requestCount := 0, 0
	var lastProbe freshness.Probe
	// 400 ms of queries, one per 500 µs, with a tick every 20 ms and no reply.
	for step := 1; step <= 800; step++ {
		now.Monotonic += 500 * time.Microsecond
		if holder.Submit(now, 0, new(recordingQuery)); step%40 == 0 {
			holder.Tick(now)
		}
		if holder.NeedsProbe() {
			lastProbe, probeCount = holder.CreateProbe(now), probeCount+1
		}
		if holder.NeedsRequest() {
			holder.CreateRequest(now, true)
			requestCount++
		}
	}
	require.Equal(t, 8+4, probeCount, "the window, and then one probe per 100 ms")
	require.Equal(t, 8+18, requestCount, "the window fills at the second tick, and then one request follows per tick")

	now.Monotonic += time.Millisecond
	holder.Submit(now, 0, new(recordingQuery))
	require.False(t, holder.NeedsProbe())
	for _, voter := range []uint64{1, 2} {
		holder.ReceiveProbeReply(freshness.ProbeReply[change]{Holder: lastProbe.Holder, Number: lastProbe.Number, Voter: voter, Voters: []uint64{1, 2, 3}})
	}
	require.True(t, holder.NeedsProbe(), "a quorum opens the window")
}
