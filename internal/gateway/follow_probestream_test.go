package gateway

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tessaly/registry/internal/admission/fanout"
	"github.com/tessaly/registry/internal/nodepb"
)

// openRecordedCall returns a stream with one probe, and the requests that it sends.
func openRecordedCall() (*probeStream, *probeCall, *[]*nodepb.LogProbeRequest) {
	stream, requests := newSession(buildGateway(), 1, "a").probes, new([]*nodepb.LogProbeRequest)
	call := &probeCall{
		isWritable: func() bool { return true },
		send:       func(request *nodepb.LogProbeRequest) { *requests = append(*requests, proto.CloneOf(request)) },
	}
	stream.openCall(call)
	stream.replaceProbe(&nodepb.LogProbe{HolderId: 1})
	return stream, call, requests
}

// buildZonedProber returns the prober of a gateway in zone a, with one store in each of the zones a, b and c, which have every shard.
// sendRound returns the zones that a round goes to.
func buildZonedProber() (g *Gateway, sendRound func(time.Duration) string, calls map[string]*probeCall) {
	g, calls = buildGateway(), make(map[string]*probeCall)
	g.options.Zone = "a"
	sessions, reached := make(map[uint64]*session), []string(nil)
	for index, zone := range []string{"a", "b", "c"} {
		created := newSession(g, uint64(index+1), zone)
		sessions[created.storeID] = created
		calls[zone] = &probeCall{isWritable: func() bool { return true }, send: func(*nodepb.LogProbeRequest) { reached = append(reached, zone) }}
		created.probes.openCall(calls[zone])
		created.probes.replaceProbe(new(nodepb.LogProbe))
	}
	g.sessions.Store(&sessions)
	g.prober.observeTopology(&nodepb.Topology{Shards: []*nodepb.GroupPlacement{{StoreIds: []uint64{1, 2, 3}}}})
	g.prober.outdated.update(0, false)
	return g, func(now time.Duration) string {
		reached = nil
		g.prober.SendRound(time.Hour + now)
		slices.Sort(reached)
		return strings.Join(reached, "")
	}, calls
}

func TestFrequentRoundsOmitOneOtherZoneInTurn(t *testing.T) {
	g, sendRound, _ := buildZonedProber()
	require.Equal(t, "abc", sendRound(0))
	require.ElementsMatch(t, []string{"ab", "ac"}, []string{sendRound(100 * time.Microsecond), sendRound(200 * time.Microsecond)})
	require.False(t, g.prober.lacksFollowingRound(time.Hour+300*time.Microsecond))
	require.True(t, g.prober.lacksFollowingRound(time.Hour+time.Millisecond))
	require.Equal(t, "abc", sendRound(time.Millisecond))
	require.False(t, g.prober.lacksFollowingRound(2*time.Hour))
}

func TestRoundsNeverRelyOnASlowOrUnreachableZone(t *testing.T) {
	for name, impair := range map[string]func(*Gateway, *probeCall){
		"slow":        func(_ *Gateway, call *probeCall) { call.roundTrip.Store(int64(time.Second)) },
		"unreachable": func(g *Gateway, _ *probeCall) { g.getSessions()[3].probes.call.Store(nil) },
	} {
		g, sendRound, calls := buildZonedProber()
		impair(g, calls["c"])
		for now := time.Duration(0); now < 6*spacingPerMessage; now += spacingPerMessage {
			require.Contains(t, sendRound(now), "ab", name)
		}
	}
}

func TestOneLateResponseDoesNotStopTheOmissionOfZones(t *testing.T) {
	_, sendRound, calls := buildZonedProber()
	for _, call := range calls {
		call.observeRoundTrip(time.Millisecond)
	}
	calls["b"].observeRoundTrip(time.Second)
	sendRound(0)
	require.ElementsMatch(t, []string{"ab", "ac"}, []string{sendRound(100 * time.Microsecond), sendRound(200 * time.Microsecond)})
}

func TestRoundsDoNotRelyOnAStoreThatHasStoppedAnswering(t *testing.T) {
	_, sendRound, calls := buildZonedProber()
	for now := time.Duration(0); now < 3*maxResponseDelay; now += minRoundSpacing {
		if zones := sendRound(now); now > 2*maxOmissionDelay {
			require.Contains(t, zones, "ab", "now=%s", now)
		}
		for _, zone := range []string{"a", "b"} {
			calls[zone].link.ReceiveResponse(nil, func() bool { return true })
		}
	}
}

func TestBlockedCheckGetsRoundsUntilEveryZoneHasHadOne(t *testing.T) {
	g, sendRound, _ := buildZonedProber()
	sendRound(0)
	g.prober.requestLeaderRound(time.Hour + 50*time.Microsecond)
	for _, now := range []time.Duration{100 * time.Microsecond, 200 * time.Microsecond} {
		require.True(t, g.prober.needsLeaderRound(), "now=%s", now)
		require.Len(t, sendRound(now), 2)
	}
	require.False(t, g.prober.needsLeaderRound())
}

func TestSpacingGrowsWithTheMessagesAndTheDurationOfARound(t *testing.T) {
	for _, test := range []struct {
		messageCount       int
		duration, expected time.Duration
	}{
		{0, time.Second, minRoundSpacing},
		{1, time.Second, minRoundSpacing},
		{3, time.Millisecond, 3 * spacingPerMessage},
		{3, 10 * time.Millisecond, 2 * time.Millisecond},
		{9, 4 * time.Millisecond, 2 * time.Millisecond},
		{9, time.Second, maxAdaptiveSpacing},
		{100, time.Second, 100 * spacingPerMessage},
	} {
		require.Equal(t, test.expected, computeRoundSpacing(test.messageCount, test.duration), "%+v", test)
	}
}

// The interval follows the smallest gateway of the cluster where leases are enabled.
func TestFanOutIntervalDoesNotSpaceRounds(t *testing.T) {
	g, _, _ := buildZonedProber()
	for _, slowed := range g.getSessions() {
		slowed.fanOutInterval.Store(int64(fanout.MaxInterval))
	}
	require.Equal(t, 3*spacingPerMessage, g.prober.SendRound(time.Hour))
}

func TestStoreThatReturnsRoundsGetsEachProbeOnce(t *testing.T) {
	stream, call, requests := openRecordedCall()
	for round := range uint64(3) {
		require.True(t, stream.sendRound(time.Duration(round+1)))
		require.NoError(t, stream.handleResponse(call, &nodepb.LogProbeResponse{Round: round + 1}))
		require.EqualValues(t, round+1, stream.GetAnsweredTime())
		require.Equal(t, round == 0, len((*requests)[round].GetProbes()) == 1, "round=%d", round)
	}
	require.ErrorContains(t, stream.handleResponse(call, &nodepb.LogProbeResponse{Round: 4}), "more responses")
}
