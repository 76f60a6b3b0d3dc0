package history

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/tessaly/registry/internal/vault/objectstore"
	"github.com/tessaly/registry/internal/vault/retention"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// lockExtender keeps the object store's locks on a shard's needed objects.
type lockExtender struct {
	shardContext
	chain    *manifestChain
	segments *segmentStore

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
	cursor, err := l.loadPassCursor(ctx, counterLockCursor, uint64(state.GetRetention()))
	duration := time.Duration(state.GetRetention())
	if err = cmp.Or(err, l.segments.extendFileLocks(ctx, duration, l.lockedRetention == 0)); err != nil {
		return err
	}
	var unreadableErr error
	// Most passes end at their first manifest, so the batches start small.
	for number, batchSize := state.GetFirstManifest(), uint64(1); number <= last; batchSize = min(2*batchSize, maxPassBatchSize) {
		l.progress.updateJob(jobLocks, last+1-number)
		results := make([]lockResult, min(batchSize, last+1-number))
		if err := visitInParallel(results, func(index int, _ lockResult) (err error) {
			results[index], err = l.lockManifest(ctx, state, number+uint64(index), cursor.last)
			return err
		}); err != nil {
			return err
		}
		number += uint64(len(results))
		for _, result := range results {
			if unreadableErr = cmp.Or(unreadableErr, result.unreadableErr); result.endsPass {
				number = last + 1
			}
		}
		if results[len(results)-1].isAlreadyLocked {
			number = max(number, cursor.last+1)
		}
		if unreadableErr == nil {
			if err := cursor.advanceTo(ctx, number-1); err != nil {
				return err
			}
		}
	}
	l.progress.updateJob(jobLocks, 0)
	if unreadableErr == nil {
		l.nextCheck, l.lockedRetention = l.options.Clock.Monotonic()+retention.LockCheckInterval, state.GetRetention()
	}
	return unreadableErr
}

type lockResult struct {
	// endsPass means that the initial lock suffices, and isAlreadyLocked that an earlier pass has set the one that is needed.
	endsPass, isAlreadyLocked bool
	unreadableErr             error
}

// lockManifest takes the manifests through lockedThrough to be locked for the retention of state.
func (l *lockExtender) lockManifest(ctx context.Context, state *vaultpb.ShardState, number, lockedThrough uint64) (result lockResult, err error) {
	manifest, err := l.options.readManifest(ctx, l.number, number)
	if duration := time.Duration(state.GetRetention()); err == nil {
		now, _ := l.chain.guard.Observe()
		if age := now.Sub(time.Unix(0, manifest.GetCreateTime())); number <= lockedThrough && age >= 0 && age <= duration {
			return lockResult{isAlreadyLocked: true}, nil
		}
		result.endsPass, err = l.extendManifestLocks(ctx, manifest, duration)
	}
	if mayBeReadableLater(state, number, manifest, err) {
		result.unreadableErr = err
	}
	return result, ignoreDamage(err)
}

// extendManifestLocks locks a manifest and its segment, or reports that their initial lock suffices. Any object may have been
// copied from another store without that lock, so the first pass of a process relies only on its cursor.
func (l *lockExtender) extendManifestLocks(ctx context.Context, manifest *signedManifest, duration time.Duration) (suffices bool, err error) {
	now, _ := l.chain.guard.Observe()
	lockTime := retention.ComputeLockTime(time.Unix(0, manifest.GetCreateTime()), now, duration)
	if l.lockedRetention != 0 && lockTime.UnixNano() <= manifest.GetRetainUntil() && manifest.GetCreateTime() <= now.UnixNano() {
		return true, nil
	}
	return false, l.chain.visitObjects(manifest, func(object objectstore.Object) error { return l.options.Store.ExtendLock(ctx, object, lockTime) })
}
