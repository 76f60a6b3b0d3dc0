package loadgen

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

const (
	// recentWindow is how long after its write a token counts as recently written.
	recentWindow   = 100 * time.Millisecond
	recentCapacity = 4096
)

type recentWrite struct {
	key             tokenKey
	acknowledgeTime time.Duration
}

// recentWrites is a lock-free ring of the tokens whose writes were acknowledged last.
type recentWrites struct {
	count   atomic.Uint64
	entries [recentCapacity]atomic.Pointer[recentWrite]
}

func (r *recentWrites) add(key tokenKey, now time.Duration) {
	r.entries[(r.count.Add(1)-1)%recentCapacity].Store(&recentWrite{key: key, acknowledgeTime: now})
}

// sample returns a token whose write was acknowledged within recentWindow. An entry that is too old
// narrows the range of the next draw, so the result is uniform over the window.
func (r *recentWrites) sample(random *rand.Rand, now time.Duration) (key tokenKey, found bool) {
	count := r.count.Load()
	for distance := min(count, recentCapacity); distance > 0; {
		distance = random.Uint64N(distance)
		entry := r.entries[(count-1-distance)%recentCapacity].Load()
		if entry != nil && now-entry.acknowledgeTime < recentWindow {
			return entry.key, true
		}
	}
	return tokenKey{}, false
}
