package peers

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/clock"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/topology"
)

func TestClockOffset(t *testing.T) {
	const hour = time.Hour
	// The first letter of a name is its zone. The monitor runs on a1.
	for name, test := range map[string]struct {
		own      time.Duration
		peers    map[string]time.Duration
		expected time.Duration
	}{
		"no peers":                 {hour, nil, 0},
		"own clock is ahead":       {hour, map[string]time.Duration{"b1": 0, "c1": 0}, hour},
		"own clock is behind":      {-hour, map[string]time.Duration{"b1": 0, "c1": 0}, -hour},
		"one peer is wrong":        {0, map[string]time.Duration{"b1": hour, "c1": 0}, 0},
		"two clocks, no majority":  {hour, map[string]time.Duration{"b1": 0}, 0},
		"a large zone is one vote": {hour, map[string]time.Duration{"a2": hour, "a3": hour, "a4": hour, "b1": 0, "c1": 0}, hour},
	} {
		t.Run(name, func(t *testing.T) {
			cache, ownClock := topology.NewCache(), &clock.Clock{}
			require.NoError(t, cache.Update(&nodepb.Topology{Version: 1, Nodes: []*nodepb.Node{{Name: "a1", Zone: "a", StoreId: 1}}}))
			monitor := NewMonitor(Options{Name: "a1", Topology: cache, Clock: ownClock, Logger: slog.New(slog.DiscardHandler)})
			ownClock.SetOffset(test.own)
			for peerName, offset := range test.peers {
				now := ownClock.Monotonic()
				report := &nodepb.ProbeResponse{Node: &nodepb.Node{Zone: peerName[:1], StoreId: 2}, WallTime: time.Now().Add(offset).UnixNano()}
				peer := Peer{}
				peer.clockSample.observe(report, now, now)
				monitor.peers[peerName] = peer
			}
			monitor.updateMajorityOrigin(ownClock.Monotonic())
			require.InDelta(t, test.expected, monitor.ClockOffset(), float64(time.Minute))

			ownClock.SetOffset(test.own + 5*hour)
			require.False(t, monitor.IsClockSynchronized(), "a step shows without a new probe")
			require.InDelta(t, time.Now().Add(test.own-test.expected).UnixNano(), monitor.ReadMajorityTime(), float64(time.Minute))
			monitor.updateMajorityOrigin(ownClock.Monotonic() + maxSampleAge + time.Second)
			require.True(t, monitor.IsClockSynchronized(), "old samples have no vote")
		})
	}
}

func TestSlowProbesAndGatewaysGiveNoSample(t *testing.T) {
	var sample clockSample
	sample.observe(&nodepb.ProbeResponse{Node: &nodepb.Node{Zone: "a", StoreId: 1}}, 0, maxSampleRoundTrip+1)
	sample.observe(&nodepb.ProbeResponse{Node: &nodepb.Node{Zone: "a"}}, 0, 0)
	require.Zero(t, sample)
}
