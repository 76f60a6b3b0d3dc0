package loadgen

import (
	"math/rand/v2"
	"time"
)

// maxSleep bounds how long a pacing thread takes to notice that it must stop.
const maxSleep = 20 * time.Millisecond

// runSchedule calls send at the arrival times of a Poisson process, as offsets from origin, until
// isStopped. It never skips an arrival: after a delay it sends the overdue ones at once, with their
// scheduled times. It takes over the thread of the calling goroutine, which must exit afterwards.
func runSchedule(origin time.Time, ratePerSecond float64, random *rand.Rand, isStopped func() bool, send func(scheduled, now time.Duration)) {
	dedicateThread()
	meanGap := float64(time.Second) / ratePerSecond
	next := random.ExpFloat64() * meanGap
	for !isStopped() {
		scheduled, now := time.Duration(next), time.Since(origin)
		if now < scheduled {
			sleepPrecisely(min(scheduled-now, maxSleep))
			continue
		}
		send(scheduled, now)
		next += random.ExpFloat64() * meanGap
	}
}
