package peers

import (
	"time"

	"github.com/tessaly/registry/internal/base/clock"
)

const (
	// minAgreeingZones must be reachable, and no zone may dissent, before their time is the agreed one.
	minAgreeingZones = 3
	// maxAgreementError exceeds the distance by which one wrong clock can move the median of correct ones.
	maxAgreementError = 2 * clock.MaxSkew
)

// agreement is the last origin on which the zones agreed. A step of a wall clock does not move it, so it shows on which
// side of a later disagreement the clocks have stepped. See journal/bug-two-wrong-clocks.md.
type agreement struct {
	origin    int64
	updatedAt time.Duration
}

// applyAgreement returns majority if the dissenting clocks are known to be the wrong ones, and otherwise bounds that span
// every clock. Writes follow likely. It updates the agreement, and requires m.mutex.
func (m *Monitor) applyAgreement(majority clock.Interval, wallOrigins map[string][]clock.Interval, reachableZoneCount int, now time.Duration,
) (bounds, likely clock.Interval) {
	agreed, isKnown := clock.SelectLaterMedian(m.collectAgreedOrigins())
	span, common := majority, majority
	for _, origins := range wallOrigins {
		origin := clock.SelectMedian(origins)
		// A clock that is behind an agreement from before the reboot is the wrong one.
		if isKnown || origin.Latest >= m.minOrigin || majority.Earliest < m.minOrigin {
			span, common = span.Span(origin), common.Intersect(origin)
		}
	}
	isUnanimous := time.Duration(common.Earliest-common.Latest) <= clock.MaxSkew
	if isUnanimous && reachableZoneCount >= minAgreeingZones {
		if majority.GetWidth() <= clock.MaxSkew {
			m.agreement.Store(&agreement{majority.GetMiddle(), now})
		}
		return majority, majority
	}
	switch tolerated := agreed.Widen(maxAgreementError); {
	case !isKnown && majority.Latest < m.minOrigin:
		return span.Span(clock.NewPoint(m.minOrigin)), majority
	case !isKnown && isUnanimous:
		return majority, majority
	case !isKnown:
		return span, majority
	case !tolerated.Overlaps(majority):
		m.followAgreement(agreed, agreed, now)
		// Commit times never go back, and with two zones one monotonic clock can set agreed.
		if reachableZoneCount < minAgreeingZones && agreed.Earliest > majority.Latest {
			return span.Span(agreed), majority
		}
		return span.Span(agreed), agreed
	default:
		m.followAgreement(agreed, majority, now)
		// With the samples of only two zones, majority starts at a clock that has stepped back.
		if majority.Earliest < tolerated.Earliest {
			return majority, clock.Interval{Earliest: majority.Clamp(agreed.Earliest), Latest: majority.Clamp(agreed.Latest)}
		}
		return majority, majority
	}
}

// followAgreement adopts agreed if this node has just started, or if its monotonic clock was stopped. Otherwise it
// moves the own origin toward target, no faster than a monotonic clock drifts.
func (m *Monitor) followAgreement(agreed, target clock.Interval, now time.Duration) {
	own := m.agreement.Load()
	if own != nil && agreed.Widen(maxAgreementError).Overlaps(clock.NewPoint(own.origin)) {
		reachable := clock.NewPoint(own.origin).Widen(max(now-own.updatedAt, 0) / driftDivisor)
		m.agreement.Store(&agreement{reachable.Clamp(target.Clamp(own.origin)), now})
	} else if agreed.GetWidth() <= clock.MaxSkew {
		m.agreement.Store(&agreement{agreed.GetMiddle(), now})
	}
}

// collectAgreedOrigins returns the agreements of the reachable stores by zone. That of a gateway counts only in place of its zone's stores.
func (m *Monitor) collectAgreedOrigins() map[string][]clock.Interval {
	origins := map[string][]clock.Interval{}
	for name, peer := range m.peers {
		if sample := peer.clockSample; peer.Report != nil && name != m.options.Name && sample.agreedOrigin != (clock.Interval{}) {
			origins[sample.zone] = append(origins[sample.zone], sample.agreedOrigin)
		}
	}
	if own := m.agreement.Load(); own != nil && m.hasOwnVote(origins) {
		origins[m.options.Zone] = append(origins[m.options.Zone], clock.NewPoint(own.origin))
	}
	return origins
}
