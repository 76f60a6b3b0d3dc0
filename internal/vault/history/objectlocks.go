package history

import (
	"context"
	"sync"
	"time"

	"github.com/tessaly/registry/internal/vault/objectstore"
	"github.com/tessaly/registry/internal/vault/retention"
)

// lockExtender keeps the object store's locks on a shard's needed objects.
type lockExtender struct {
	shardContext
	chain *manifestChain

	mutex     sync.Mutex
	nextCheck time.Duration
	// lockedRetention is the retention of the last complete pass, or zero before the first.
	lockedRetention int64
}

// extendLocks visits manifests from the oldest, until one's initial lock suffices. Those after it are newer, and
// were locked for at least as long, unless a clock that has since been corrected dated it in the future.
func (l *lockExtender) extendLocks(ctx context.Context) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	state, last := l.chain.getCommitted()
	if l.options.Clock.Monotonic() < l.nextCheck && state.GetRetention() == l.lockedRetention {
		return nil
	}
	var unreadableErr error
	for number, isComplete := state.GetFirstManifest(), false; number <= last && !isComplete; number++ {
		manifest, err := l.options.readManifest(ctx, l.number, number)
		if err == nil {
			isComplete, err = l.extendManifestLocks(ctx, manifest, time.Duration(state.GetRetention()))
		}
		if mayBeReadableLater(state, number, manifest, err) {
			unreadableErr = err
		} else if err != nil && !isDamage(err) {
			return err
		}
	}
	if unreadableErr == nil {
		l.nextCheck, l.lockedRetention = l.options.Clock.Monotonic()+retention.LockCheckInterval, state.GetRetention()
	}
	return unreadableErr
}

// extendManifestLocks locks a manifest and its segment, or reports that their initial lock suffices. Objects that were
// copied from another store may lack that lock, so the first pass continues up to a segment with its signed version ID.
func (l *lockExtender) extendManifestLocks(ctx context.Context, manifest *signedManifest, duration time.Duration) (suffices bool, err error) {
	now, _ := l.chain.guard.Observe()
	lockTime := retention.ComputeLockTime(time.Unix(0, manifest.GetCreateTime()), now, duration)
	if lockTime.UnixNano() <= manifest.GetRetainUntil() && manifest.GetCreateTime() <= now.UnixNano() {
		if l.lockedRetention != 0 {
			return true, nil
		} else if descriptor := manifest.GetSegment(); descriptor != nil {
			stored, _, err := l.options.Store.Stat(ctx, locateSegmentObject(descriptor))
			if err == nil && stored.Version == descriptor.GetObjectVersion() {
				return true, nil
			}
		}
	}
	return false, l.chain.visitObjects(manifest, func(object objectstore.Object) error { return l.options.Store.ExtendLock(ctx, object, lockTime) })
}
