package gateway

import (
	"slices"
	"time"
)

const (
	// maxRotationGap is the longest pause, beyond their spacing, between two rounds of which the second omits a zone. A store
	// that stalls then delays checks only until the following round.
	maxRotationGap = 500 * time.Microsecond
	// maxRoundTripExcess is how much slower than the omitted zone the remaining stores may be.
	maxRoundTripExcess = 300 * time.Microsecond
)

// omittableZone is another zone than the gateway's, without which every shard has a majority.
type omittableZone struct {
	name string
	// inside and outside divide the stores that have a shard.
	inside, outside []*probeStream
}

// listOmittableZones returns the zones that frequent rounds omit in turn. That halves their messages, and a check whose
// round is slow is still answered by the next one. See journal/single-barrier.md.
func listOmittableZones(voterSets [][]*probeStream, ownZone string) (zones []omittableZone) {
	var streams []*probeStream
	for _, voter := range slices.Concat(voterSets...) {
		if !slices.Contains(streams, voter) {
			streams = append(streams, voter)
		}
	}
	for _, stream := range streams {
		name := stream.session.zone
		isInside := func(voter *probeStream) bool { return voter.session.zone == name }
		isNeeded := slices.ContainsFunc(voterSets, func(voters []*probeStream) bool {
			return len(slices.DeleteFunc(slices.Clone(voters), isInside)) <= len(voters)/2
		})
		if name != ownZone && !isNeeded && !slices.ContainsFunc(zones, func(zone omittableZone) bool { return zone.name == name }) {
			zones = append(zones, omittableZone{
				name:    name,
				inside:  slices.DeleteFunc(slices.Clone(streams), func(voter *probeStream) bool { return !isInside(voter) }),
				outside: slices.DeleteFunc(slices.Clone(streams), isInside),
			})
		}
	}
	return zones
}

// isRedundant reports whether a round that is sent now would complete about as soon without the zone.
func (z *omittableZone) isRedundant(now time.Duration) bool {
	for _, needed := range z.outside {
		roundTrip := needed.estimateRoundTrip(now)
		if slices.ContainsFunc(z.inside, func(omitted *probeStream) bool { return omitted.estimateRoundTrip(now) < roundTrip-maxRoundTripExcess }) {
			return false
		}
	}
	return true
}
