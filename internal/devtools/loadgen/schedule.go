package loadgen

import (
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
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

// schedule is a Poisson process of arrivals, as offsets from the start of the load. Any goroutine may take one.
type schedule struct {
	meanGap float64
	stop    *stopTime
	// next is the first arrival that has not been taken. It changes under mutex.
	next atomic.Int64

	mutex  sync.Mutex
	random *rand.Rand
}

func newSchedule(ratePerSecond float64, random *rand.Rand, stop *stopTime) *schedule {
	s := &schedule{meanGap: float64(time.Second) / ratePerSecond, stop: stop, random: random}
	s.advance()
	return s
}

func (s *schedule) advance() { s.next.Add(int64(math.Round(s.random.ExpFloat64() * s.meanGap))) }

func (s *schedule) getNext() time.Duration { return time.Duration(s.next.Load()) }

// takeArrival returns the next arrival, unless that is after limit or after the stop time.
func (s *schedule) takeArrival(limit time.Duration) (scheduled time.Duration, isTaken bool) {
	if s.getNext() > limit {
		return 0, false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if scheduled = s.getNext(); scheduled > limit || s.stop.isBefore(scheduled) {
		return 0, false
	}
	s.advance()
	return scheduled, true
}

// run calls send for every arrival up to the stop time that no other goroutine takes. After a delay it passes the overdue
// arrivals at once, also if the stop time has been set meanwhile, so that a slow generator cannot omit requests.
// sleep may return early.
func (s *schedule) run(origin time.Time, sleep func(time.Duration), send func(scheduled, now time.Duration)) {
	for !s.stop.isBefore(s.getNext()) {
		now := time.Since(origin)
		if scheduled, isTaken := s.takeArrival(now); isTaken {
			send(scheduled, now)
		} else {
			sleep(min(max(s.getNext()-now, 0), maxSleep))
		}
	}
}
