package gateway

import (
	"slices"
	"time"

	"github.com/tessaly/registry/internal/core/freshness"
)

const (
	// maxRotationGap is the longest pause, beyond their spacing, between two rounds of which the second omits a zone. A store
	// that stalls then delays checks only until the following round.
	maxRotationGap = 500 * time.Microsecond
	// A round omits a zone only if that is expected to prolong it by at most maxOmissionDelay, or half of the rounds' spacing.
	maxOmissionDelay = 300 * time.Microsecond
)

// probeLayout says which stores the rounds need.
type probeLayout struct {
	// voterSets has the distinct placements.
	voterSets      [][]*probeStream
	omittableZones []omittableZone
}

// omittableZone is another zone than the gateway's, without which every shard has a majority.
type omittableZone struct {
	name string
	// streams are those of its stores that have a shard.
	streams []*probeStream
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
				name: name, streams: slices.DeleteFunc(slices.Clone(streams), func(voter *probeStream) bool { return !isInside(voter) }),
			})
		}
	}
	return zones
}

// estimateRoundDuration returns how long a round to all stores but omitted would take, by their expectedRoundTrip. It skips
// each shard that would have no majority, and isComplete is then false.
func estimateRoundDuration(voterSets [][]*probeStream, omitted []*probeStream) (duration time.Duration, isComplete bool) {
	isComplete, roundTrips := true, make([]time.Duration, 0, 16)
	for _, voters := range voterSets {
		roundTrips = roundTrips[:0]
		for _, voter := range voters {
			if voter.expectedRoundTrip != freshness.Never && !slices.Contains(omitted, voter) {
				roundTrips = append(roundTrips, voter.expectedRoundTrip)
			}
		}
		if slices.Sort(roundTrips); len(roundTrips) > len(voters)/2 {
			duration = max(duration, roundTrips[len(voters)/2])
		} else {
			isComplete = false
		}
	}
	return duration, isComplete
}
