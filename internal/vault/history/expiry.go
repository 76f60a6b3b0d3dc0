package history

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/objectstore"
	"github.com/tessaly/registry/internal/vault/retention"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// pruneBatchSize is the bytes of index records that pruning reads for each batch of deletions.
const pruneBatchSize = 1 << 20

// overdueAge exceeds the time by which the vault itself ordinarily extends a lock. Without it, deletionCursor would
// follow the vault's own locks and never return to the manifests that it has skipped.
const overdueAge = 4 * 24 * time.Hour

// expirer enforces a shard's retention. maintenanceMutex guards its fields.
type expirer struct {
	shardContext
	chain            *manifestChain
	segments         *segmentStore
	locks            *lockExtender
	maintenanceMutex *sync.Mutex

	deletedBelow uint64
	// deletionCursor is the last overdue manifest that deleteExpiredObjects has skipped, or zero.
	deletionCursor uint64
}

// EnforceRetention extends the locks of needed objects, and removes the history before the oldest needed image.
// It signs the expiry before it deletes anything, so a missing object is never mistaken for an expired one.
func (e *expirer) EnforceRetention(ctx context.Context) error {
	// Each step runs even if another fails: deleting is what frees a full disk. Locking and pruning are slow and do not
	// change the state, so backfills do not wait for them.
	e.maintenanceMutex.Lock()
	err := errors.Join(e.raiseExpiryBoundary(ctx), e.deleteExpiredObjects(ctx))
	e.maintenanceMutex.Unlock()
	return errors.Join(err, e.locks.extendLocks(ctx), e.pruneIndex(ctx))
}

func (e *expirer) raiseExpiryBoundary(ctx context.Context) error {
	state, last := e.chain.getCommitted()
	now, jumped := e.chain.guard.Observe()
	if jumped && !state.GetClockUnconfirmed() {
		e.logger.Error("the clock has jumped; expiry is suspended until an operator confirms it")
		return e.chain.commitState(ctx, func(*vaultpb.ShardState) error { return nil })
	}
	boundary := e.findExpiryBoundary(state, now)
	if boundary.GetSequence() <= getExpiryBoundary(state).GetSequence() {
		return nil
	}
	if err := e.archive.checkPolicyIsKnown(); err != nil {
		return err
	}
	first, err := e.findFirstNeededManifest(ctx, state, last, boundary)
	if err != nil {
		return err
	}
	return e.chain.commitState(ctx, func(state *vaultpb.ShardState) error {
		// The policy or the clock may have changed since the expiry boundary was chosen.
		now, jumped := e.chain.guard.Observe()
		if !jumped && e.findExpiryBoundary(state, now).GetSequence() == boundary.GetSequence() {
			expireState(state, boundary, first)
		}
		return nil
	})
}

// findFirstNeededManifest returns the oldest manifest, at most last, whose segment may not be below boundary. That includes
// a lost one that may become readable again, unless a later segment is below boundary.
func (e *expirer) findFirstNeededManifest(ctx context.Context, state *vaultpb.ShardState, last uint64, boundary *logentry.Position) (uint64, error) {
	first := state.GetFirstManifest()
	for number := first; number < last; number++ {
		switch manifest, err := e.options.readManifest(ctx, e.number, number); {
		case err != nil && isManifestLost(state, number):
		case err != nil || !isSegmentBelow(manifest.GetSegment(), boundary):
			return first, err
		case number == first || manifest.GetSegment() != nil:
			first = number + 1
		}
	}
	return first, nil
}

// findExpiryBoundary returns the position below which history may expire, or nil. It takes now, a time from the guard, for as
// early as it can truly be.
func (e *expirer) findExpiryBoundary(state *vaultpb.ShardState, now time.Time) *logentry.Position {
	now = now.Add(-e.chain.guard.GetUnmeasuredAdvance())
	if e.archive.getNeededTime != nil {
		if needed, duration := e.archive.getNeededTime(), time.Duration(state.GetRetention()); !needed.IsZero() && now.Sub(needed) > duration {
			now = needed.Add(duration)
		}
	}
	return retention.FindOldestNeededImage(state, now).GetPosition()
}

// KeepHistoryFrom keeps the commit time that getNeededTime returns restorable, unless it is zero. It must precede the
// first EnforceRetention.
func (a *Archive) KeepHistoryFrom(getNeededTime func() time.Time) { a.getNeededTime = getNeededTime }

func isSegmentBelow(descriptor *vaultpb.Segment, boundary *logentry.Position) bool {
	last := descriptor.GetLast().GetSequence()
	return last < boundary.GetSequence() || last == boundary.GetSequence() && descriptor.GetImageId() == 0
}

func expireState(state *vaultpb.ShardState, boundary *logentry.Position, firstManifest uint64) {
	state.FirstManifest, state.Extents = firstManifest, clipExtents(state.GetExtents(), boundary)
	state.Images = slices.DeleteFunc(state.GetImages(), func(image *vaultpb.Image) bool { return image.GetPosition().GetSequence() < boundary.GetSequence() })
	state.PermanentGaps = slices.DeleteFunc(state.GetPermanentGaps(), func(gap *vaultpb.PermanentGap) bool { return gap.GetLast().GetSequence() <= boundary.GetSequence() })
	state.ClockMismatches = slices.DeleteFunc(state.GetClockMismatches(), func(mismatch *vaultpb.ClockMismatch) bool { return mismatch.GetEndTime() <= boundary.GetCommitTime() })
	state.LostManifests = slices.DeleteFunc(state.GetLostManifests(), func(lost *vaultpb.NumberRange) bool { return lost.GetLast() < firstManifest })
}

// deleteExpiredObjects deletes in order, up to the first object that the object store refuses to delete. If that one
// is overdue, it also continues after deletionCursor, so a call costs at most two refused deletions.
func (e *expirer) deleteExpiredObjects(ctx context.Context) error {
	state, _ := e.chain.getCommitted()
	end := state.GetFirstManifest()
	if end == e.deletedBelow || retention.IsExpirySuspended(state) || state.GetFirstHeldManifest() != 0 || e.archive.checkPolicyIsKnown() != nil {
		return nil
	}
	overdue, err := e.deleteManifests(ctx, 0, end)
	fileErr := e.segments.deleteExpiredFiles(ctx, end)
	if err == nil && fileErr == nil {
		e.deletedBelow = end
	}
	var laterErr error
	if overdue > 0 {
		e.deletionCursor, laterErr = e.deleteManifests(ctx, max(overdue, e.deletionCursor), end)
	}
	return errors.Join(slices.DeleteFunc([]error{err, laterErr, fileErr}, func(err error) bool { return errors.Is(err, objectstore.ErrLocked) })...)
}

// deleteManifests deletes the manifests in (after, end) and their segments, up to the first error. overdue is the
// number of the manifest that caused it if its initial lock ended overdueAge ago, and otherwise zero.
func (e *expirer) deleteManifests(ctx context.Context, after, end uint64) (overdue uint64, err error) {
	listErr := e.options.listManifests(ctx, e.number, after, func(number uint64) bool {
		if number >= end {
			return false
		}
		var manifest *signedManifest
		if manifest, err = e.options.readManifest(ctx, e.number, number); errors.Is(err, objectstore.ErrUnreadable) && e.chain.checkReadable(ctx) != nil {
			return false
		} else if isDamage(err) {
			manifest = &signedManifest{Manifest: &vaultpb.Manifest{Number: number}}
		} else if err != nil {
			return false
		}
		if err = e.deleteManifest(ctx, manifest); err != nil && e.options.Clock.Now().Add(-overdueAge).UnixNano() > manifest.GetRetainUntil() {
			overdue = number
		}
		return err == nil
	})
	return overdue, cmp.Or(listErr, err)
}

func (e *expirer) deleteManifest(ctx context.Context, manifest *signedManifest) error {
	// The manifest was unreadable when it expired, and a later one may list its segment again.
	if isSegmentNeeded(e.chain.getState(), manifest.GetSegment()) {
		return e.options.Store.DeleteExpired(ctx, e.options.locateManifestObject(e.number, manifest.GetNumber()))
	}
	if err := e.archive.index.database.Delete(encodeNumberKey(e.number, tableSegments, manifest.GetSegment().GetHeader().GetId()), pebble.NoSync); err != nil {
		return err
	}
	return e.chain.visitObjects(manifest, func(object objectstore.Object) error { return e.options.Store.DeleteExpired(ctx, object) })
}

// pruneIndex deletes the local records below the expiry boundary, in one pass over the shard's keys.
func (e *expirer) pruneIndex(ctx context.Context) error {
	index, boundary := e.archive.index, getExpiryBoundary(e.chain.getState()).GetSequence()
	if pruned, err := index.getCounter(e.number, counterPrunedSequence); err != nil || pruned >= boundary {
		return err
	}
	if err := e.archive.deleteRecords(ctx, e.number, tableSegments, func(key, _ []byte) bool { return decodeKeySequence(key) < boundary }); err != nil {
		return err
	}
	return index.setCounter(e.number, counterPrunedSequence, boundary)
}

// deleteRecords deletes the selected records of a shard's tables below endTable from the local index.
func (a *Archive) deleteRecords(ctx context.Context, shard uint32, endTable byte, isSelected func(key, value []byte) bool) error {
	index := a.index
	iterator, err := index.newIterator(appendTablePrefix(nil, shard, tableAccountVersions), appendTablePrefix(nil, shard, endTable))
	if err != nil {
		return err
	}
	batch, byteCount := index.database.NewBatch(), 0
	defer func() { _, _ = iterator.Close(), batch.Close() }()
	for valid := iterator.First(); valid && err == nil; valid = iterator.Next() {
		if isSelected(iterator.Key(), iterator.Value()) {
			err = batch.Delete(iterator.Key(), nil)
		}
		value := iterator.LazyValue()
		if byteCount += len(iterator.Key()) + value.Len(); err == nil && byteCount >= pruneBatchSize {
			err = errors.Join(batch.Commit(pebble.NoSync), index.checkWritable(), a.waitForMaintenanceRate(ctx, byteCount))
			batch.Reset()
			byteCount = 0
		}
	}
	return errors.Join(err, iterator.Error(), batch.Commit(pebble.NoSync))
}

// decodeKeySequence returns the sequence in a key of a version, frame or activity table.
func decodeKeySequence(key []byte) uint64 {
	suffix := binary.BigEndian.Uint64(key[len(key)-stampSize:])
	if key[tablePrefixSize-1] >= tableFrames {
		return suffix
	}
	return stamp(suffix).getSequence()
}
