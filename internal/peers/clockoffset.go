package peers

import (
	"cmp"
	"time"

	"github.com/tessaly/registry/internal/clock"
	"github.com/tessaly/registry/internal/nodepb"
)

const (
	// maxSampleRoundTrip keeps a sample's error, which is half of the round trip, within half of the
	// tolerated skew.
	maxSampleRoundTrip = clock.MaxSkew
	// maxSampleAge ends the vote of a store that has become unreachable.
	maxSampleAge = 10 * time.Second
)

// clockSample relates a store's wall clock to this node's monotonic clock, so that a step of this node's
// wall clock shows at once, without a new probe.
type clockSample struct {
	// zone is empty if there is no sample.
	zone string
	// origin is the store's wall time minus this node's monotonic time.
	origin  int64
	takenAt time.Duration
}

func (s *clockSample) observe(report *nodepb.ProbeResponse, sent, received time.Duration) {
	if report.Node.GetStoreId() != 0 && received-sent <= maxSampleRoundTrip {
		*s = clockSample{zone: report.Node.Zone, origin: report.WallTime - int64(sent+received)/2, takenAt: received}
	}
}

// updateMajorityOrigin requires m.mutex. When two clocks remain and disagree, the one that is nearer to
// the earlier majority counts, which is the one that has not stepped. A node without an earlier majority
// keeps its own, so that the shards still have leaders.
func (m *Monitor) updateMajorityOrigin(now time.Duration) {
	own := m.readOwnOrigin()
	originsByZone := map[string][]int64{}
	if self, found := m.options.Topology.NodeByName(m.options.Name); found && self.StoreId != 0 {
		originsByZone[self.Zone] = []int64{own}
	}
	for name, peer := range m.peers {
		if sample := peer.clockSample; name != m.options.Name && sample.zone != "" && now-sample.takenAt <= maxSampleAge {
			originsByZone[sample.zone] = append(originsByZone[sample.zone], sample.origin)
		}
	}
	m.majorityOrigin.Store(clock.SelectMajority(originsByZone, cmp.Or(m.majorityOrigin.Load(), own)))
}

// readOwnOrigin returns the wall time minus the monotonic time. It repeats a reading during which the
// goroutine was descheduled, which would look like a clock step.
func (m *Monitor) readOwnOrigin() int64 {
	for {
		before := m.options.Clock.Monotonic()
		wall := m.options.Clock.UnixNano()
		if m.options.Clock.Monotonic()-before < time.Millisecond {
			return wall - int64(before)
		}
	}
}

// ClockOffset returns this node's wall time minus the majority's, or zero before the first probe. It
// does not block.
func (m *Monitor) ClockOffset() time.Duration {
	majority := m.majorityOrigin.Load()
	if majority == 0 {
		return 0
	}
	return time.Duration(m.readOwnOrigin() - majority)
}

// IsClockSynchronized reports whether ClockOffset is within the tolerated skew.
func (m *Monitor) IsClockSynchronized() bool { return m.ClockOffset().Abs() <= clock.MaxSkew }

// ReadMajorityTime returns the wall time in Unix nanoseconds: this node's if it is within the tolerated skew,
// and otherwise the majority's. It tests the reading that it returns, so no step can come between the two.
func (m *Monitor) ReadMajorityTime() int64 {
	wall, origin := m.options.Clock.UnixNano(), m.majorityOrigin.Load()
	if majority := origin + int64(m.options.Clock.Monotonic()); origin != 0 && time.Duration(wall-majority).Abs() > clock.MaxSkew {
		return majority
	}
	return wall
}
