package workload

import (
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tessaly/registry/internal/core/token"
)

// The limit of one credential at one gateway. The burst lets the replicas of a service start together.
const (
	issuancesPerSecond = 50
	issuanceBurst      = 500
	refillDuration     = issuanceBurst / issuancesPerSecond * time.Second
)

// limiterKey gives the exchanges of all of a credential's descendants one limit, apart from its own. So an exchange gains no new
// allowance, and a leaked token cannot use up that of its workload.
type limiterKey struct {
	rootID       token.ID
	isDescendant bool
}

// rateLimiter forgets a key that was unused for refillDuration or longer. The zero value is ready to use.
type rateLimiter struct {
	mutex             sync.Mutex
	current, previous map[limiterKey]*rate.Limiter
	rotationTime      time.Time
}

func (l *rateLimiter) tryAcquire(key limiterKey, now time.Time) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now.Sub(l.rotationTime) >= refillDuration {
		l.previous, l.current, l.rotationTime = l.current, make(map[limiterKey]*rate.Limiter), now
	}
	bucket := l.current[key]
	if bucket == nil {
		if bucket = l.previous[key]; bucket == nil {
			bucket = rate.NewLimiter(issuancesPerSecond, issuanceBurst)
		}
		l.current[key] = bucket
	}
	return bucket.AllowN(now, 1)
}
