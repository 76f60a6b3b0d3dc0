package clock

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"
)

// Interval bounds a time in Unix nanoseconds, or an origin: a wall time minus this process's monotonic time.
type Interval struct {
	Earliest, Latest int64
}

// NewPoint returns the interval that contains only value.
func NewPoint(value int64) Interval { return Interval{value, value} }

// GetWidth returns the distance between the bounds.
func (i Interval) GetWidth() time.Duration { return time.Duration(i.Latest - i.Earliest) }

// GetMiddle returns the value halfway between the bounds.
func (i Interval) GetMiddle() int64 { return i.Earliest + int64(i.GetWidth()/2) }

// Clamp returns the value of the interval that is nearest to value.
func (i Interval) Clamp(value int64) int64 { return min(max(value, i.Earliest), i.Latest) }

// Span returns the smallest interval that contains both.
func (i Interval) Span(other Interval) Interval {
	return Interval{min(i.Earliest, other.Earliest), max(i.Latest, other.Latest)}
}

// Add returns the interval shifted by offset.
func (i Interval) Add(offset time.Duration) Interval {
	return Interval{i.Earliest + int64(offset), i.Latest + int64(offset)}
}

// Widen returns the interval extended by margin on both sides.
func (i Interval) Widen(margin time.Duration) Interval {
	return Interval{i.Earliest - int64(margin), i.Latest + int64(margin)}
}

// Overlaps reports whether the intervals have a common value.
func (i Interval) Overlaps(other Interval) bool {
	return i.Earliest <= other.Latest && other.Earliest <= i.Latest
}

// Intersect returns the common values of two intervals that overlap.
func (i Interval) Intersect(other Interval) Interval {
	return Interval{max(i.Earliest, other.Earliest), min(i.Latest, other.Latest)}
}

// SelectMajority returns the bounds that hold even if the clocks of one zone, or of a minority of the zones, are
// wrong. With three zones that is their median, and with two it spans both. It returns false for fewer zones.
func SelectMajority(readingsByZone map[string][]Interval) (Interval, bool) {
	if len(readingsByZone) < 2 {
		return Interval{}, false
	}
	medians := make([]Interval, 0, len(readingsByZone))
	for _, readings := range readingsByZone {
		medians = append(medians, SelectMedian(readings))
	}
	return SelectMedian(medians), true
}

// SelectMedian spans both middle values of an even number of intervals.
func SelectMedian(intervals []Interval) Interval {
	earliest, latest := sortBounds(intervals)
	return Interval{earliest[(len(intervals)-1)/2], latest[len(intervals)/2]}
}

// SelectLaterMedian returns the median over the zones of times that monotonic clocks have advanced, or false if there is
// none. Of two middle values it takes the later, because a pause can stop such a clock.
func SelectLaterMedian(readingsByZone map[string][]Interval) (Interval, bool) {
	if len(readingsByZone) == 0 {
		return Interval{}, false
	}
	selectLater := func(intervals []Interval) Interval {
		earliest, latest := sortBounds(intervals)
		return Interval{earliest[len(intervals)/2], latest[len(intervals)/2]}
	}
	medians := make([]Interval, 0, len(readingsByZone))
	for _, readings := range readingsByZone {
		medians = append(medians, selectLater(readings))
	}
	return selectLater(medians), true
}

func sortBounds(intervals []Interval) (earliest, latest []int64) {
	earliest, latest = make([]int64, len(intervals)), make([]int64, len(intervals))
	for index, interval := range intervals {
		earliest[index], latest[index] = interval.Earliest, interval.Latest
	}
	slices.Sort(earliest)
	slices.Sort(latest)
	return earliest, latest
}

// Majority is the time by the clocks of the majority of the zones. It advances with the monotonic clock, so a step of
// this node's wall clock moves only the upper bound for expiry. It is safe for concurrent use, and only Wait blocks.
type Majority struct {
	clock  *Clock
	origin atomic.Pointer[Interval]
	// likelyOrigin is the part of origin that most of the evidence supports.
	likelyOrigin atomic.Pointer[Interval]
	// comparedOrigin is the origin of this node's wall clock when it was last compared with the others.
	comparedOrigin atomic.Int64
	// known is closed by the first SetOrigin.
	known    chan struct{}
	isAgreed atomic.Bool
}

// NewMajority returns a time that is unknown until SetOrigin is called.
func NewMajority(clock *Clock) *Majority {
	m := &Majority{clock: clock, known: make(chan struct{})}
	m.comparedOrigin.Store(math.MaxInt64)
	return m
}

// SetOrigin replaces the bounds of the majority's wall time minus the monotonic time.
func (m *Majority) SetOrigin(origin Interval) { m.SetOrigins(origin, origin) }

// SetOrigins is SetOrigin for bounds of which the part likely has most of the evidence.
func (m *Majority) SetOrigins(origin, likely Interval) {
	m.likelyOrigin.Store(&likely)
	if m.origin.Swap(&origin) == nil {
		close(m.known)
	}
}

// SetComparedOrigin records the origin that this node's wall clock had before the probes behind the last SetOrigins.
func (m *Majority) SetComparedOrigin(origin int64) { m.comparedOrigin.Store(origin) }

// IsKnown reports whether the clocks of two zones have ever been compared. Until then the methods trust the wall clock.
func (m *Majority) IsKnown() bool { return m.origin.Load() != nil }

// SetAgreed sets the result of IsAgreed.
func (m *Majority) SetAgreed(isAgreed bool) { m.isAgreed.Store(isAgreed) }

// IsAgreed reports whether the bounds take a time into account on which the clocks of three zones agreed.
func (m *Majority) IsAgreed() bool { return m.isAgreed.Load() }

// Wait blocks until IsKnown is true or ctx ends.
func (m *Majority) Wait(ctx context.Context) error {
	select {
	case <-m.known:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Read returns the bounds of the current time. They are equal unless the clocks disagree and no majority decides.
func (m *Majority) Read() Interval {
	bounds, _ := m.Correct(m.clock.UnixNano(), m.clock.Monotonic())
	return bounds
}

// ReadForWrites is Read, but starts at the most likely time. A write needs one time, and a single slow clock must not set it.
func (m *Majority) ReadForWrites() Interval {
	wall, monotonic := m.clock.UnixNano(), m.clock.Monotonic()
	bounds, _ := m.Correct(wall, monotonic)
	likely, _ := correctReading(m.likelyOrigin.Load(), wall, monotonic)
	return Interval{likely.Earliest, max(likely.Earliest, bounds.Latest)}
}

// Correct is Read for a given reading of both clocks. isConfirmed reports that the wall time is within MaxSkew of
// every time that the other clocks allow; both bounds are then the wall time.
func (m *Majority) Correct(wall int64, monotonic time.Duration) (bounds Interval, isConfirmed bool) {
	return correctReading(m.origin.Load(), wall, monotonic)
}

// ReadForExpiry is CorrectForExpiry for the current time.
func (m *Majority) ReadForExpiry() Interval {
	return m.CorrectForExpiry(m.clock.UnixNano(), m.clock.Monotonic())
}

// CorrectForExpiry is Correct, but extends to a wall time that has stepped forward since the clocks were last compared.
// Until they are compared again, all of them may have taken that step, as after a pause of the machines.
func (m *Majority) CorrectForExpiry(wall int64, monotonic time.Duration) Interval {
	bounds, step := m.correctWithStep(wall, monotonic)
	return Interval{bounds.Earliest, bounds.Latest + int64(step)}
}

// MeasureUncomparedStep returns how far the upper bound of ReadForExpiry exceeds that of Read.
func (m *Majority) MeasureUncomparedStep() time.Duration {
	_, step := m.correctWithStep(m.clock.UnixNano(), m.clock.Monotonic())
	return step
}

func (m *Majority) correctWithStep(wall int64, monotonic time.Duration) (bounds Interval, step time.Duration) {
	// comparedOrigin is loaded first, so that the bounds are at least as new.
	hasStepped := wall-int64(monotonic+MaxSkew) > m.comparedOrigin.Load()
	if bounds, _ = m.Correct(wall, monotonic); hasStepped {
		step = time.Duration(max(wall-bounds.Latest, 0))
	}
	return bounds, step
}

func correctReading(origin *Interval, wall int64, monotonic time.Duration) (bounds Interval, isConfirmed bool) {
	if origin == nil {
		return Interval{wall, wall}, true
	}
	bounds = origin.Add(monotonic)
	switch {
	case max(wall-bounds.Earliest, bounds.Latest-wall) <= int64(MaxSkew):
		return Interval{wall, wall}, true
	case bounds.GetWidth() <= MaxSkew:
		return NewPoint(bounds.GetMiddle()), false
	default:
		return bounds.Widen(-MaxSkew / 2), false
	}
}

// MeasureOffset returns the wall time minus the most distant time that the other clocks allow.
func (m *Majority) MeasureOffset() time.Duration {
	origin := m.origin.Load()
	if origin == nil {
		return 0
	}
	own := m.clock.ReadOrigin()
	if ahead, behind := own-origin.Earliest, origin.Latest-own; ahead < behind {
		return time.Duration(-behind)
	}
	return time.Duration(own - origin.Earliest)
}
