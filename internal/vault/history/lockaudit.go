package history

import (
	"context"
	"errors"
	"time"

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
	// repairsLocks also locks each object that it counts.
	repairsLocks  bool
	unlockedCount int64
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
	created, duration := time.Unix(0, createTime), time.Duration(a.state.GetRetention())
	err := a.store.CheckLock(ctx, object, time.Unix(0, max(created.Add(duration).UnixNano(), a.now.UnixNano())))
	if errors.Is(err, objectstore.ErrUnlocked) {
		if a.unlockedCount, err = a.unlockedCount+1, nil; a.repairsLocks {
			err = a.store.ExtendLock(ctx, object, retention.ComputeLockTime(created, a.now, duration))
		}
	}
	return ignoreDamage(err)
}

// checkFiles checks the selected index files.
func (a *lockAuditor) checkFiles(ctx context.Context, files []*intervalFile, isSelected func(*intervalFile) bool) (err error) {
	for _, file := range files {
		if err == nil && isSelected(file) {
			err = a.checkObject(ctx, file.Object, file.Interval.GetCreateTime())
		}
	}
	return err
}

// checkLocks makes audit check the locks of each intact manifest and its segment.
func (a *auditor) checkLocks(ctx context.Context, now time.Time, repairsLocks bool) *lockAuditor {
	locks := &lockAuditor{store: a.options.Store, state: a.state, now: now, repairsLocks: repairsLocks}
	a.recordProgress = func(manifest *signedManifest) error {
		return locks.checkManifest(ctx, a.options.locateManifestObject(a.shard, manifest.GetNumber()), manifest)
	}
	return locks
}
