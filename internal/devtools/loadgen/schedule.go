package loadgen

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// maxSleep bounds how long a pacing thread takes to notice that it must stop.
const maxSleep = 20 * time.Millisecond

var errOverdue = fmt.Errorf("not sent: the generator's scheduling lag exceeded timeout=%s", RequestTimeout)

// stopTime is the offset at which a schedule ends. The zero value has no end yet.
type stopTime struct{ offset atomic.Pointer[time.Duration] }

// set has no effect after its first call.
func (s *stopTime) set(offset time.Duration) { s.offset.CompareAndSwap(nil, &offset) }

func (s *stopTime) isSet() bool { return s.offset.Load() != nil }

func (s *stopTime) isBefore(offset time.Duration) bool {
	stop := s.offset.Load()
	return stop != nil && *stop < offset
}

// runSchedule calls send for every arrival of a Poisson process up to stop, with offsets from origin.
// After a delay it passes the overdue arrivals at once, also if stop has been set meanwhile, so that a
// slow generator cannot omit requests. sleep may return early.
func runSchedule(origin time.Time, ratePerSecond float64, random *rand.Rand, stop *stopTime, sleep func(time.Duration), send func(scheduled, now time.Duration)) {
	meanGap := float64(time.Second) / ratePerSecond
	for next := random.ExpFloat64() * meanGap; !stop.isBefore(time.Duration(next)); {
		scheduled, now := time.Duration(next), time.Since(origin)
		if now < scheduled {
			sleep(min(scheduled-now, maxSleep))
			continue
		}
		send(scheduled, now)
		next += random.ExpFloat64() * meanGap
	}
}
