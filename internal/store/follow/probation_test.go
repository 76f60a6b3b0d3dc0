package follow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/probation"
)

// pingRounds drives probations through rounds of pings on a virtual clock.
type pingRounds struct {
	probations
	now time.Duration
	// busyName is the gateway that reports itself as busy.
	busyName       string
	fanOutInterval time.Duration
}

func newPingRounds(names ...string) *pingRounds {
	rounds := &pingRounds{probations: probations{gateways: make(map[string]*gatewayRecord)}, now: time.Hour}
	for _, name := range names {
		rounds.addStream(name, rounds.now)
	}
	return rounds
}

// run lets each gateway answer after its delay. One without a delay does not answer.
func (r *pingRounds) run(duration time.Duration, delays map[string]time.Duration) {
	for end := r.now + duration; r.now < end; r.now += pingInterval {
		round := r.startRound(r.now, r.fanOutInterval)
		for name, delay := range delays {
			r.recordAnswer(name, round-uint64(delay/pingInterval), name == r.busyName, r.now+delay%pingInterval)
		}
	}
}

var healthyDelays = map[string]time.Duration{"a": 100 * time.Microsecond, "b": 2 * time.Millisecond, "c": 2 * time.Millisecond}

func TestGatewayIsJudgedAgainstItsPeers(t *testing.T) {
	const fast, slow = 2 * time.Millisecond, 60 * time.Millisecond
	for name, test := range map[string]struct {
		delays   map[string]time.Duration
		expected []string
	}{
		"healthy":           {healthyDelays, nil},
		"one is slow":       {map[string]time.Duration{"a": 0, "b": fast, "c": slow}, []string{"c"}},
		"one is a bit slow": {map[string]time.Duration{"a": 0, "b": fast, "c": 15 * time.Millisecond}, []string{"c"}},
		"one is silent":     {map[string]time.Duration{"a": 0, "b": fast}, []string{"c"}},
		"the store is slow": {map[string]time.Duration{"a": 0, "b": slow, "c": slow}, nil},
		"zones are distant": {map[string]time.Duration{"a": 0, "b": 12 * time.Millisecond, "c": 30 * time.Millisecond}, nil},
		"all are silent":    {nil, nil},
	} {
		t.Run(name, func(t *testing.T) {
			rounds := newPingRounds("a", "b", "c")
			rounds.run(time.Second, healthyDelays)
			rounds.run(10*time.Second, test.delays)
			require.Equal(t, test.expected, rounds.listNames(rounds.now))
			rounds.run(probation.MinLength+time.Second, healthyDelays)
			require.Empty(t, rounds.listNames(rounds.now))
		})
	}
}

func TestBusyGatewayKeepsItsLeasesUnlessItMissesWholeRounds(t *testing.T) {
	rounds := newPingRounds("a", "b", "c")
	rounds.busyName = "c"
	rounds.run(10*time.Second, map[string]time.Duration{"a": 0, "b": 0, "c": 30 * time.Millisecond})
	require.Empty(t, rounds.listNames(rounds.now))
	rounds.run(time.Second, map[string]time.Duration{"a": 0, "b": 0, "c": 60 * time.Millisecond})
	require.Equal(t, []string{"c"}, rounds.listNames(rounds.now))
}

func TestFanOutIntervalAddsToTheToleratedDelay(t *testing.T) {
	for delay, expected := range map[time.Duration][]string{30 * time.Millisecond: nil, 45 * time.Millisecond: nil, 60 * time.Millisecond: {"c"}} {
		rounds := newPingRounds("a", "b", "c")
		rounds.fanOutInterval = 36 * time.Millisecond
		rounds.run(10*time.Second, map[string]time.Duration{"a": 0, "b": 0, "c": delay})
		require.Equal(t, expected, rounds.listNames(rounds.now), "delay=%s", delay)
	}
}

func TestShortStallAndGracefulRestartAreNoFaults(t *testing.T) {
	rounds := newPingRounds("a", "b", "c")
	rounds.run(time.Second, healthyDelays)
	rounds.run((probation.MaxLateCount-1)*pingInterval, map[string]time.Duration{"a": 0, "b": 0})
	rounds.run(time.Second, healthyDelays)
	rounds.removeStream("c", rounds.now, true)
	rounds.addStream("c", rounds.now)
	require.Empty(t, rounds.listNames(rounds.now))
}

func TestLatenessNeverExcludesHalfOfTheGateways(t *testing.T) {
	rounds := newPingRounds("a", "b", "c")
	rounds.run(time.Second, healthyDelays)
	rounds.run(time.Second, map[string]time.Duration{"a": 0, "b": 0})
	rounds.run(time.Second, map[string]time.Duration{"a": 0, "c": 0})
	require.Equal(t, []string{"c"}, rounds.listNames(rounds.now))
}

func TestProbationOutlastsRepeatedCrashes(t *testing.T) {
	for _, uptime := range []time.Duration{time.Second, 5 * time.Second, 20 * time.Second} {
		rounds, readmissionCount := newPingRounds("a", "b", "c"), 0
		for range 20 {
			rounds.removeStream("c", rounds.now, false)
			rounds.run(4*time.Second, map[string]time.Duration{"a": 0, "b": 0})
			rounds.addStream("c", rounds.now)
			if rounds.run(uptime, healthyDelays); !rounds.isOnProbation("c", rounds.now) {
				readmissionCount++
			}
		}
		require.Equal(t, map[time.Duration]int{5 * time.Second: 1, 20 * time.Second: 3}[uptime], readmissionCount, "uptime=%s", uptime)
	}
}
