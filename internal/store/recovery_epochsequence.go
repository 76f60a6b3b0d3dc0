package store

import (
	"fmt"
	"time"

	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/core/logentry"
)

// An epoch must start above every sequence of every earlier one, also of those that no reachable machine knows. So its
// first sequence depends on the time alone: it is the number of entries that a shard would have if it had committed
// sequencesPerSecond since sequenceOrigin. See journal/bug-epoch-below-earlier-sequences.md.
const (
	sequencesPerSecond = 1 << 16
	// sequenceOrigin is 2025-01-01T00:00:00Z in Unix nanoseconds.
	sequenceOrigin = 1735689600 * int64(time.Second)
	// A history that is ahead of that number, as it is if the clocks precede sequenceOrigin, is continued after
	// fallbackSequenceMargin plus fallbackSequencesPerSecond for each second since its last entry.
	fallbackSequenceMargin     = 1 << 32
	fallbackSequencesPerSecond = 1 << 18
	// maxStartSequence leaves an eighth of the 46 bits that a gateway's index has for a sequence.
	maxStartSequence = 7 << 43
)

// convertTimeToSequence takes Unix nanoseconds.
func convertTimeToSequence(unixTime int64) uint64 {
	return uint64(time.Duration(max(unixTime-sequenceOrigin, 0)).Milliseconds()) * sequencesPerSecond / 1000
}

// computeStartSequence returns the first sequence of an epoch that starts at startTime, after every known position.
func computeStartSequence(known []*logentry.Position, startTime int64) (uint64, error) {
	start := convertTimeToSequence(startTime) + 1
	for _, position := range known {
		if sequence := position.GetSequence(); sequence > convertTimeToSequence(startTime) {
			elapsed := time.Duration(startTime - position.GetCommitTime())
			start = max(start, sequence, sequence+fallbackSequenceMargin+uint64(elapsed/time.Second)*fallbackSequencesPerSecond)
		}
	}
	if start > maxStartSequence {
		return 0, fmt.Errorf("start_time=%s gives start_sequence=%d, expected at most %d", time.Unix(0, startTime).UTC().Format(time.RFC3339), start, uint64(maxStartSequence))
	}
	return start, nil
}

// computeStartTime returns the commit time of an epoch whose newest known entry has commitTime. While that is ahead of the clocks,
// each lost entry has added a nanosecond, and a vault copy that has those follows only a later epoch.
func computeStartTime(now clock.Interval, commitTime int64) int64 {
	if commitTime > now.Latest+int64(clock.MaxSkew) {
		return commitTime + int64(time.Second)
	}
	return max(now.Earliest, commitTime+1)
}
