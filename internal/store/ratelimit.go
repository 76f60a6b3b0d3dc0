package store

import (
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// maxRevocationBuckets bounds the principals that have used part of their limit at one store.
const maxRevocationBuckets = 100_000

// revocationLimiter keeps a token bucket per principal that holds one minute's limit. Times are
// monotonic readings. The zero value is ready to use.
type revocationLimiter struct {
	mutex   sync.Mutex
	buckets map[string]*rate.Limiter
}

// charge debits count revocations, or none if the principal's bucket holds fewer.
func (l *revocationLimiter) charge(now time.Duration, principal string, perMinute, count uint32) (isAllowed bool, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.buckets == nil {
		l.buckets = make(map[string]*rate.Limiter)
	}
	instant, limit := convertMonotonic(now), rate.Limit(float64(perMinute)/time.Minute.Seconds())
	bucket := l.buckets[principal]
	switch {
	case bucket == nil && len(l.buckets) >= maxRevocationBuckets:
		// Evicting a bucket that is not full would refill it.
		return false, status.Errorf(codes.ResourceExhausted, "store has reached max_revocation_buckets=%d", maxRevocationBuckets)
	case bucket == nil:
		bucket = rate.NewLimiter(limit, int(perMinute))
		l.buckets[principal] = bucket
	case bucket.Limit() != limit:
		bucket.SetLimitAt(instant, limit)
		bucket.SetBurstAt(instant, int(perMinute))
	}
	return bucket.AllowN(instant, int(count)), nil
}

// evictFullBuckets forgets the buckets that equal a new one.
func (l *revocationLimiter) evictFullBuckets(now time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	maps.DeleteFunc(l.buckets, func(_ string, bucket *rate.Limiter) bool {
		return bucket.TokensAt(convertMonotonic(now)) >= float64(bucket.Burst())
	})
}

func convertMonotonic(reading time.Duration) time.Time { return time.Unix(0, int64(reading)) }
