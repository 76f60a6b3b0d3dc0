package peers

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/topology"
)

// probeResult is one probe of a store whose zone is the first letter of its name. Offsets are from the true time.
type probeResult struct {
	name      string
	offset    time.Duration
	roundTrip time.Duration
	isFailed  bool
	// estimate is the offset of the store's own estimate, or nil.
	estimate *time.Duration
}

func TestMajorityTime(t *testing.T) {
	const hour = time.Hour
	for name, test := range map[string]struct {
		own                              time.Duration
		probes                           []probeResult
		expectedEarliest, expectedLatest time.Duration
	}{
		"own clock is ahead":       {hour, []probeResult{{name: "b1"}, {name: "c1"}}, 0, 0},
		"own clock is behind":      {-hour, []probeResult{{name: "b1"}, {name: "c1"}}, 0, 0},
		"one peer is wrong":        {0, []probeResult{{name: "b1", offset: hour}, {name: "c1"}}, 0, 0},
		"two clocks disagree":      {-hour, []probeResult{{name: "b1"}}, -hour, 0},
		"a large zone is one vote": {hour, []probeResult{{name: "a2", offset: hour}, {name: "a3", offset: hour}, {name: "b1"}, {name: "c1"}}, 0, 0},
		"an unreachable zone decides": {
			0, []probeResult{{name: "b1"}, {name: "c1"}, {name: "c1", isFailed: true}, {name: "b1", offset: hour}}, 0, 0,
		},
		"a wrong clock is not remembered": {
			0, []probeResult{{name: "b1"}, {name: "c1", offset: hour}, {name: "c1", isFailed: true}, {name: "b1", offset: hour}}, 0, hour,
		},
		"a peer's estimate decides":  {-hour, []probeResult{{name: "b1", estimate: new(time.Duration)}}, 0, 0},
		"an early estimate is stale": {0, []probeResult{{name: "c1"}, {name: "b1", estimate: new(-hour)}}, 0, 0},
		"own clocks were stopped": {
			-hour, []probeResult{{name: "c1", offset: -hour}, {name: "c1", isFailed: true}, {name: "b1", estimate: new(time.Duration)}}, -hour, 0,
		},
		"slow links widen the bounds": {0, []probeResult{{name: "b1", roundTrip: hour}, {name: "c1", roundTrip: hour}}, 0, hour},
		"slow links keep an earlier sample": {
			0, []probeResult{{name: "b1"}, {name: "b1", offset: -hour / 2, roundTrip: hour}, {name: "c1", offset: -hour / 2, roundTrip: hour}}, 0, 0,
		},
	} {
		t.Run(name, func(t *testing.T) {
			cache, ownClock := topology.NewCache(), &clock.Clock{}
			require.NoError(t, cache.Update(&nodepb.Topology{Version: 1, Nodes: []*nodepb.Node{{Name: "a1", Zone: "a", StoreId: 1}}}))
			monitor := NewMonitor(Options{Name: "a1", Zone: "a", Topology: cache, Clock: ownClock, Logger: slog.New(slog.DiscardHandler)})
			ownClock.SetOffset(test.own)
			require.False(t, monitor.GetMajority().IsKnown())
			for _, probe := range test.probes {
				sent := ownClock.Monotonic() - probe.roundTrip
				if probe.isFailed {
					monitor.recordProbe(probe.name, sent, ownClock.ReadOrigin(), nil, errors.New("unreachable"))
					continue
				}
				report := &nodepb.ProbeResponse{Node: &nodepb.Node{Zone: probe.name[:1], StoreId: 2}, WallTime: time.Now().Add(probe.offset).UnixNano()}
				// The zones agreed on the true time before their clocks were stepped.
				report.AgreedTime = time.Now().UnixNano()
				if probe.estimate != nil {
					report.EarliestTime = time.Now().Add(*probe.estimate - time.Second).UnixNano()
					report.LatestTime = report.EarliestTime + int64(2*time.Second)
				}
				monitor.recordProbe(probe.name, sent, ownClock.ReadOrigin(), report, nil)
			}
			// A step of the own clock moves nothing before the next probe.
			for _, step := range []time.Duration{0, 5 * hour} {
				ownClock.SetOffset(test.own + step)
				actual := monitor.GetMajority().Read()
				require.InDelta(t, time.Now().Add(test.expectedEarliest).UnixNano(), actual.Earliest, float64(time.Minute))
				require.InDelta(t, time.Now().Add(test.expectedLatest).UnixNano(), actual.Latest, float64(time.Minute))
			}
			require.InDelta(t, test.own+5*hour-test.expectedEarliest, monitor.GetMajority().MeasureOffset(), float64(time.Minute))
		})
	}
}

func TestGatewaysGiveNoSample(t *testing.T) {
	var sample clockSample
	sample.observe(&nodepb.ProbeResponse{Node: &nodepb.Node{Zone: "a"}}, 0, 0)
	require.Zero(t, sample)
}
