package gateway

import (
	"context"
	"time"

	"github.com/tessaly/registry/internal/base/wakeup"
)

const (
	// horizonInterval separates the passes, each of which advances the horizons.
	horizonInterval = 4 * time.Second
	// evictionPause follows each step. That allows 200,000 evictions per second, with a fifth of a core.
	evictionPause = time.Millisecond
)

// runEviction evicts the expired tokens of one shard after another, until ctx ends.
func (r *router) runEviction(ctx context.Context) {
	for previousTime := r.options.Clock.Monotonic(); wakeup.Sleep(ctx, horizonInterval); {
		now, monotonicTime := r.readEarliestTime(), r.options.Clock.Monotonic()
		for _, target := range r.getShards() {
			if target.advanceHorizon(now, monotonicTime-previousTime) {
				r.options.Logger.Warn("loading the shard again, because the clocks were ahead when it was loaded", "shard", target.number)
			}
		}
		previousTime = monotonicTime
		for _, target := range r.getShards() {
			for target.evictExpired() && wakeup.Sleep(ctx, evictionPause) {
			}
		}
	}
}

// readEarliestTime returns the Unix nanoseconds before which a token has certainly expired.
func (r *router) readEarliestTime() int64 { return r.options.MajorityTime.ReadForExpiry().Earliest }

// advanceHorizon reloads the shard instead if its horizon began at a wrong time.
func (s *shard) advanceHorizon(now int64, elapsed time.Duration) (isReloading bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.holder == nil {
		return false
	}
	if s.index.HasStartedAhead(now) {
		s.reloadLocked(false)
		return true
	}
	s.index.AdvanceHorizon(now, elapsed, s.holder.Base().Sequence)
	return false
}

// evictExpired is index.Index.EvictExpired under the shard's lock.
func (s *shard) evictExpired() (hasEvicted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.index != nil && s.index.EvictExpired()
}
