package gateway

import (
	"context"
	"time"

	"github.com/tessaly/registry/internal/base/wakeup"
)

const (
	// horizonInterval is the period in which each shard advances its index's horizon.
	horizonInterval = 4 * time.Second
	// evictionPause follows each step, over all shards. That allows 200,000 evictions per second, with a fifth of a core.
	evictionPause = time.Millisecond
)

// evictUntilReload evicts the shard's expired tokens until it needs another snapshot, or ctx ends.
func (l *snapshotLoader) evictUntilReload(ctx context.Context, target *shard) {
	ticker := time.NewTicker(horizonInterval)
	defer ticker.Stop()
	for previousTime := l.options.Clock.Monotonic(); ; {
		select {
		case <-ctx.Done():
			return
		case <-target.reloadSignal:
			return
		case <-ticker.C:
		}
		monotonicTime := l.options.Clock.Monotonic()
		if target.advanceHorizon(l.readEarliestTime(), monotonicTime-previousTime) {
			l.options.Logger.Warn("loading the shard again, because the clocks were ahead when it was loaded", "shard", target.number)
		}
		previousTime = monotonicTime
		for ctx.Err() == nil && l.takeEvictionStep(ctx, target) {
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

func (l *snapshotLoader) takeEvictionStep(ctx context.Context, target *shard) (hasEvicted bool) {
	l.evictionMutex.Lock()
	defer l.evictionMutex.Unlock()
	target.mutex.Lock()
	hasEvicted = target.index != nil && target.index.EvictExpired()
	target.mutex.Unlock()
	return hasEvicted && wakeup.Sleep(ctx, evictionPause)
}
