package peers

import (
	"math"
	"time"

	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/nodepb"
)

// driftDivisor bounds the rate at which two monotonic clocks diverge: 200 parts per million.
const driftDivisor = 5000

// clockSample relates a store's clocks to this node's monotonic clock. A probe's round trip is the width of its
// intervals, so slow links make a sample less precise, but never wrong.
type clockSample struct {
	// zone is empty if there is no sample.
	zone string
	// wallOrigin bounds the origin of the store's wall clock at takenAt.
	wallOrigin clock.Interval
	takenAt    time.Duration
	// estimatedOrigin is the store's own result of clock.SelectMajority, or zero.
	estimatedOrigin clock.Interval
	// agreedOrigin is the store's agreement, or zero.
	agreedOrigin clock.Interval
}

// observe keeps the precision of the earlier sample, unless the new one contradicts it.
func (s *clockSample) observe(report *nodepb.ProbeResponse, sent, received time.Duration) {
	if report.Node.GetStoreId() == 0 {
		return
	}
	next := clockSample{zone: report.Node.Zone, takenAt: received}
	next.wallOrigin = clock.Interval{Earliest: report.WallTime - int64(received), Latest: report.WallTime - int64(sent)}
	if previous := s.getWallOrigin(received); s.zone != "" && previous.Overlaps(next.wallOrigin) {
		next.wallOrigin = next.wallOrigin.Intersect(previous)
	}
	if report.EarliestTime != 0 {
		next.estimatedOrigin = clock.Interval{Earliest: report.EarliestTime - int64(received), Latest: report.LatestTime - int64(sent)}
	}
	if report.AgreedTime > 0 {
		// The store read both times together, so the sample of its wall clock lends its precision.
		next.agreedOrigin = next.wallOrigin.Add(time.Duration(report.AgreedTime - report.WallTime))
	}
	*s = next
}

func (s *clockSample) getWallOrigin(now time.Duration) clock.Interval {
	return s.wallOrigin.Widen((now - s.takenAt) / driftDivisor)
}

// updateMajority requires m.mutex.
func (m *Monitor) updateMajority(now time.Duration) {
	wallOrigins, reachableZoneCount := m.collectWallOrigins(now)
	origin, isKnown := clock.SelectMajority(wallOrigins)
	if isKnown {
		m.estimatedOrigin.Store(new(origin))
	}
	// Another store may have seen a zone that this node has not. Its estimate narrows this node's.
	latest := origin.Latest
	for _, peer := range m.peers {
		switch estimate := peer.clockSample.estimatedOrigin; {
		case peer.Report == nil || estimate == clock.Interval{}:
		case !isKnown:
			origin, isKnown = estimate, true
		case estimate.Overlaps(origin):
			origin = origin.Intersect(estimate)
		case estimate.Earliest > latest+int64(clock.MaxSkew):
			// A pause that stopped this node's clocks has made all of its older samples early.
			latest = estimate.Latest
			origin.Latest = latest
		}
	}
	if isKnown {
		bounds, likely := m.applyAgreement(origin, wallOrigins, reachableZoneCount, now)
		m.isDisputed = bounds != likely
		m.majority.SetOrigins(bounds, likely)
		m.majority.SetAgreed(m.agreement.Load() != nil)
	}
}

// updateComparedOrigin counts a step of this node's clock as compared once every store with a sample has been checked
// since, and one of another zone has answered. It requires m.mutex, and must follow updateMajority.
func (m *Monitor) updateComparedOrigin() {
	origin, reachesOtherZone := int64(math.MaxInt64), false
	for name, peer := range m.peers {
		if zone := peer.clockSample.zone; zone != "" && name != m.options.Name {
			origin = min(origin, peer.checkedOrigin)
			reachesOtherZone = reachesOtherZone || peer.Report != nil && zone != m.options.Zone
		}
	}
	if reachesOtherZone {
		m.majority.SetComparedOrigin(origin)
	}
}

// collectWallOrigins returns the samples by zone, this node's clock included. A zone without a reachable store keeps
// its last samples, which decide between two other zones that begin to disagree.
func (m *Monitor) collectWallOrigins(now time.Duration) (origins map[string][]clock.Interval, reachableZoneCount int) {
	current, remembered := map[string][]clock.Interval{}, map[string][]clock.Interval{}
	for name, peer := range m.peers {
		switch sample := peer.clockSample; {
		case sample.zone == "" || name == m.options.Name:
		case peer.Report != nil:
			current[sample.zone] = append(current[sample.zone], sample.getWallOrigin(now))
		default:
			remembered[sample.zone] = append(remembered[sample.zone], sample.getWallOrigin(now))
		}
	}
	if m.hasOwnVote(current) {
		current[m.options.Zone] = append(current[m.options.Zone], clock.NewPoint(m.options.Clock.ReadOrigin()))
	}
	reachableZoneCount = len(current)
	for zone, origins := range remembered {
		if len(current[zone]) == 0 {
			current[zone] = origins
		}
	}
	return current, reachableZoneCount
}

// hasOwnVote reports whether this node's clock counts beside the peers'. A gateway's votes only in place of its zone's stores.
func (m *Monitor) hasOwnVote(peerOrigins map[string][]clock.Interval) bool {
	self, _ := m.options.Topology.NodeByName(m.options.Name)
	return self.GetStoreId() != 0 || len(peerOrigins[m.options.Zone]) == 0
}

// isOutvoted reports whether the sample contradicts this node's estimate, and is therefore not worth remembering.
func (m *Monitor) isOutvoted(sample *clockSample, now time.Duration) bool {
	origin := m.estimatedOrigin.Load()
	return origin != nil && !m.isDisputed && !origin.Widen(clock.MaxSkew).Overlaps(sample.getWallOrigin(now))
}

// GetMajority returns the time that the probes establish.
func (m *Monitor) GetMajority() *clock.Majority { return m.majority }

// DescribeClocks sets the times of this node's response to a probe. Its estimate rests on wall clocks alone, so a
// wrong one cannot circulate between nodes.
func (m *Monitor) DescribeClocks(response *nodepb.ProbeResponse) {
	now := m.options.Clock.Monotonic()
	response.WallTime, response.AgreedTime = m.options.Clock.ReadOrigin()+int64(now), -1
	if agreed := m.agreement.Load(); agreed != nil {
		response.AgreedTime = agreed.origin + int64(now)
	}
	if origin := m.estimatedOrigin.Load(); origin != nil {
		bounds := origin.Add(now)
		response.EarliestTime, response.LatestTime = bounds.Earliest, bounds.Latest
	}
}
