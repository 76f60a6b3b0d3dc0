package history

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessaly/registry/internal/base/watchdog"
	"github.com/tessaly/registry/internal/vault/objectstore"
	"github.com/tessaly/registry/internal/vault/retention"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// lockAuditor counts the needed objects that the object store would delete within the retention. An object that was put back
// from a backup has no lock, and nothing in the signed state shows that.
type lockAuditor struct {
	store objectstore.Store
	state *vaultpb.ShardState
	now   time.Time
	// chain is nil for an audit that writes nothing. Otherwise each counted object is locked, and each object gets the shard's legal hold.
	chain         *manifestChain
	unlockedCount atomic.Int64
	// checks has the calls of startCheck.
	checks errgroup.Group
}

// startCheck runs checkManifest in the background, because each check takes a round trip.
func (a *lockAuditor) startCheck(ctx context.Context, object objectstore.Object, manifest *signedManifest) {
	a.checks.Go(func() error { return a.checkManifest(ctx, object, manifest) })
}

// checkManifest checks a manifest's own object and its segment.
func (a *lockAuditor) checkManifest(ctx context.Context, object objectstore.Object, manifest *signedManifest) error {
	err := a.checkObject(ctx, object, manifest.GetCreateTime())
	if err == nil && isSegmentNeeded(a.state, manifest.GetSegment()) {
		err = a.checkObject(ctx, locateSegmentObject(manifest.GetSegment()), manifest.GetCreateTime())
	}
	return err
}

func (a *lockAuditor) checkObject(ctx context.Context, object objectstore.Object, createTime int64) error {
	defer watchdog.RecordProgress(ctx)
	created, duration := time.Unix(0, createTime), time.Duration(a.state.GetRetention())
	err := a.store.CheckLock(ctx, object, time.Unix(0, max(created.Add(duration).UnixNano(), a.now.UnixNano())))
	if errors.Is(err, objectstore.ErrUnlocked) {
		a.unlockedCount.Add(1)
		if err = nil; a.chain != nil {
			err = a.store.ExtendLock(ctx, object, retention.ComputeLockTime(created, a.now, duration))
		}
	}
	if err == nil && a.chain != nil {
		err = a.repairHold(ctx, object)
	}
	return ignoreDamage(err)
}

// repairHold covers an object that has been replaced since ApplyLegalHolds visited it.
func (a *lockAuditor) repairHold(ctx context.Context, object objectstore.Object) error {
	// Only the holds of a signed range are ever removed.
	isHeld := func() bool {
		state := a.chain.getState()
		return len(state.GetLegalHolds()) > 0 && state.GetFirstHeldManifest() != 0
	}
	if !isHeld() {
		return nil
	}
	err := a.store.SetLegalHold(ctx, object, true)
	if !isHeld() {
		// The pass that removes the holds may be past this object.
		return cmp.Or(a.store.SetLegalHold(context.WithoutCancel(ctx), object, false), err)
	}
	return err
}

// checkFiles checks the selected index files.
func (a *lockAuditor) checkFiles(ctx context.Context, files []*intervalFile, isSelected func(*intervalFile) bool) error {
	return visitInParallel(files, func(_ int, file *intervalFile) error {
		if !isSelected(file) {
			return nil
		}
		return a.checkObject(ctx, file.Object, file.Interval.GetCreateTime())
	})
}

// checkLocks makes audit check the locks of each intact manifest and its segment. chain is that of lockAuditor.
func (a *auditor) checkLocks(ctx context.Context, now time.Time, chain *manifestChain) *lockAuditor {
	a.locks = &lockAuditor{store: a.options.Store, state: a.state, now: now, chain: chain}
	a.locks.checks.SetLimit(maxAuditedSegments)
	return a.locks
}
