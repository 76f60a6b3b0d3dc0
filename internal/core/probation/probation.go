// Package probation judges the members of a set by how promptly each answers compared with the others. Stores apply it to
// the gateways, which then get no lease, and to each other, which then get no leaders. It performs no I/O and reads no clock.
package probation

import (
	"math/bits"
	"slices"
	"time"
)

const (
	// A delay is late if it exceeds lateFactor times the median of its round.
	lateFactor = 4
	// MaxLateCount late rounds among the last lateWindow start a probation.
	MaxLateCount = 5
	lateWindow   = 25
	// A probation ends after MinLength without a fault. Its length doubles if the member fails again within maxLength.
	MinLength = 3 * time.Second
	maxLength = time.Minute
)

// Record is what one judge knows about one member. The zero value has no fault. All times are readings of one monotonic clock.
type Record struct {
	// Delay is the member's delay in the current round. The caller sets it.
	Delay time.Duration
	// lateRounds has one bit for each past round, the newest lowest.
	lateRounds  uint32
	length, end time.Duration
}

// IsActive reports whether the member is on probation.
func (r *Record) IsActive(now time.Duration) bool { return now < r.end }

// IsLate reports whether the member is on probation, and its recent rounds still justify that.
func (r *Record) IsLate(now time.Duration) bool { return r.IsActive(now) && r.hasLateRounds() }

func (r *Record) hasLateRounds() bool { return bits.OnesCount32(r.lateRounds) >= MaxLateCount }

// IsExpired reports whether the record no longer affects the length of the next probation.
func (r *Record) IsExpired(now time.Duration) bool { return now >= r.end+maxLength }

// RecordFault starts or extends a probation.
func (r *Record) RecordFault(now time.Duration) {
	switch {
	case r.length == 0 || r.IsExpired(now):
		r.length = MinLength
	case !r.IsActive(now):
		r.length = min(2*r.length, maxLength)
	}
	r.end = now + r.length
}

// Restart repeats the last probation, unless the record has expired.
func (r *Record) Restart(now time.Duration) {
	if !r.IsExpired(now) {
		r.end = now + r.length
	}
}

// ClearRounds forgets the past rounds.
func (r *Record) ClearRounds() { r.lateRounds = 0 }

// EvaluateRound ends a round, in which a Delay up to minLateDelay is never late. The members are compared with each other, so a
// judge that is itself slow or paused blames none of them.
func EvaluateRound(now, minLateDelay time.Duration, records []*Record) {
	delays, activeCount := make([]time.Duration, len(records)), 0
	for index, record := range records {
		if delays[index] = record.Delay; record.IsActive(now) {
			activeCount++
		}
	}
	slices.Sort(delays)
	for _, record := range records {
		record.lateRounds = record.lateRounds << 1 & (1<<lateWindow - 1)
		if record.Delay > minLateDelay && record.Delay/lateFactor > delays[len(delays)/2] {
			record.lateRounds |= 1
		}
		// Lateness alone never puts half of the members on probation.
		if isActive := record.IsActive(now); record.hasLateRounds() && (isActive || 2*(activeCount+1) < len(records)) {
			if record.RecordFault(now); !isActive {
				activeCount++
			}
		}
	}
}
