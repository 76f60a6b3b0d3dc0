package gateway

import (
	"sync/atomic"
	"time"

	"github.com/tessaly/registry/internal/core/freshness"
)

// minOutageDuration keeps callers waiting through every outage that a check with the default timeout can outlast.
const minOutageDuration = freshness.QueryTimeout

// outageDetector decides whether a shard's refusals set CheckResponse.down_shard, which ends the client's retries. It never
// decides whether a check is answered. See journal/shard-outage.md.
type outageDetector struct {
	isDown atomic.Bool
	// startTime is the monotonic time of the last update without a failure.
	startTime time.Duration
}

// update must not be called concurrently. isFailing means that the shard has no reachable leader while the gateway serves
// another shard. Unless reachesMedian, the likely cause is the gateway's own links.
func (d *outageDetector) update(now time.Duration, isFailing, reachesMedian bool) {
	if !isFailing {
		d.startTime = now
	}
	d.isDown.Store(reachesMedian && now-d.startTime >= minOutageDuration)
}
