package history

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/tessaly/registry/internal/vault/objectstore"
	"github.com/tessaly/registry/internal/vault/retention"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

const (
	// MaxManifestsPerIndexFile takes about an hour. It bounds what a node without a local index replays.
	MaxManifestsPerIndexFile = 256
	// dueRecordBytes of local records end the interval of a busy shard earlier, for the same reason.
	dueRecordBytes = 96 << 20
	// maxIndexFileRecordBytes bounds the memory for sorting an interval.
	maxIndexFileRecordBytes = 192 << 20
)

// MaintainIndexFiles rebuilds the files that queries could not read. It then moves the records of each complete interval
// from the local index to a file, oldest first, and stops early after timeLimit.
func (v *verifier) MaintainIndexFiles(ctx context.Context, timeLimit time.Duration) error {
	// An image or a backfill can take hours, and the other shards must not wait for it.
	if !v.maintenanceMutex.TryLock() {
		return nil
	}
	defer v.maintenanceMutex.Unlock()
	if _, err := v.verifyFiles(ctx, func(file *intervalFile) bool { return file.HasFailedRead.Load() }); err != nil {
		return err
	}
	for deadline := v.options.Clock.Monotonic() + timeLimit; v.options.Clock.Monotonic() < deadline; {
		due, isDue := v.findDueInterval()
		if !isDue {
			v.progress.updateJob(jobIndexFiles, 0)
			return v.deleteFiledRecords(ctx)
		}
		_, last := v.chain.getCommitted()
		v.progress.updateJob(jobIndexFiles, last+1-due.first)
		// The state does not tell the segments of an unfinished image from those of an aborted one.
		if v.segments.unfinishedImageCount.Load() > 0 {
			break
		}
		// A deletion scans the local index, so a backlog postpones it, unless the files could meanwhile fill the same disk.
		if v.archive.isSpaceLow() {
			if err := v.deleteFiledRecords(ctx); err != nil {
				return err
			}
		}
		if err := v.buildFile(ctx, due, nil); err != nil {
			return err
		}
	}
	return nil
}

func (v *verifier) findDueInterval() (due manifestRange, isDue bool) {
	state, last := v.chain.getCommitted()
	count := uint64(cmp.Or(v.options.ManifestsPerIndexFile, MaxManifestsPerIndexFile))
	unfiled := v.segments.listUnfiledRanges(state.GetFirstManifest(), last)
	if len(unfiled) == 0 {
		return due, false
	}
	due = manifestRange{unfiled[0].first, min(unfiled[0].last, unfiled[0].first+count-1)}
	return due, due.last < last || due.last+1-due.first == count || v.segments.unfiledRecordBytes.Load() >= dueRecordBytes
}

// verifyFiles rebuilds the selected files that differ from their signed hash or cannot be read. It requires maintenanceMutex.
func (v *verifier) verifyFiles(ctx context.Context, isSelected func(*intervalFile) bool) (rebuiltCount int64, err error) {
	for _, file := range v.segments.listFiles() {
		if !isSelected(file) {
			continue
		}
		if err = file.Verify(ctx, v.options.Keys); isDamage(err) {
			v.logger.Error("rebuilding a damaged index file", "object", file.Object.Name, "error", err)
			file.HasFailedRead.Store(true)
			rebuiltCount, err = rebuiltCount+1, v.buildFile(ctx, manifestRange{file.Interval.GetFirstManifest(), file.Interval.GetLastManifest()}, file)
		}
		if err != nil {
			return rebuiltCount, err
		}
	}
	return rebuiltCount, nil
}

// buildFile derives a file from the signed segments, never from the local index. Without a replaced file it may cover only
// the first of manifests. If it finds damage, it signs that instead. It requires maintenanceMutex.
func (v *verifier) buildFile(ctx context.Context, manifests manifestRange, replaced *intervalFile) error {
	// A file shrinks the local index, so it may use the space that is reserved for that.
	release, spaceErr := v.archive.reserveSpace(0, 0)
	release()
	if err := cmp.Or(spaceErr, v.chain.completeFailedCommit(ctx)); err != nil {
		return err
	}
	state, last := v.chain.getCommitted()
	builder := newIntervalBuilder(v.shardContext, state, manifests)
	audit := &auditor{options: v.options, shard: v.number, state: state}
	audit.checkSegment = func(descriptor *vaultpb.Segment, _ contentFunc) error { return builder.addSegment(ctx, descriptor) }
	audit.recordProgress = func(manifest *signedManifest) error {
		if builder.addManifest(manifest); replaced != nil || builder.records.GetSize() < maxIndexFileRecordBytes {
			return nil
		}
		builder.interval.LastManifest = manifest.GetNumber()
		return errStopped
	}
	err := audit.run(ctx, max(manifests.first, state.GetFirstManifest()), manifests.last)
	switch {
	case err != nil && !errors.Is(err, errStopped):
	case len(audit.damage) > 0:
		err = v.recordPartialAudit(ctx, audit, last)
	default:
		err = v.storeFile(ctx, builder, replaced)
	}
	if err != nil {
		return fmt.Errorf("build index file: shard=%d first_manifest=%d: %w", v.number, manifests.first, err)
	}
	return nil
}

func (v *verifier) storeFile(ctx context.Context, builder *intervalBuilder, replaced *intervalFile) error {
	id, err := v.segments.allocateSegmentID()
	if err != nil {
		return err
	}
	interval, duration := builder.interval, time.Duration(v.chain.getState().GetRetention())
	now, _ := v.chain.guard.Observe()
	interval.RetainUntil = retention.ComputeLockTime(time.Unix(0, interval.GetCreateTime()), now, duration).UnixNano()
	name := indexFileName{interval.GetFirstManifest(), interval.GetLastManifest(), id}
	objectName := v.options.locateIndexObject(v.number, name).Name
	builder.summary.addRecords(&builder.records, v.number)
	content, err := builder.records.Encode(v.options.Keys, objectName, interval)
	if err != nil {
		return err
	}
	source := objectstore.Source{FS: v.options.FS, Path: v.options.formatStagingPath(v.number, "index"), Size: int64(len(content))}
	defer func() { _ = source.FS.Remove(source.Path) }()
	release, err := v.archive.reserveSpace(uint64(len(content)), 0)
	if err == nil {
		err = writeFile(source.FS, source.Path, content)
	}
	if release(); err != nil {
		return err
	}
	if _, err := v.options.Store.Create(ctx, objectName, source, time.Unix(0, interval.GetRetainUntil())); err != nil {
		return err
	}
	file, err := v.segments.openFile(ctx, name)
	if err == nil {
		v.segments.replaceFile(replaced, file)
		v.areFiledRecordsDeleted = false
		if replaced == nil {
			v.segments.unfiledRecordBytes.Store(0)
		}
	}
	return err
}

// deleteFiledRecords removes from the local index what the files have. It requires maintenanceMutex, without which a
// replacement of a segment could write one of the keys meanwhile.
func (v *verifier) deleteFiledRecords(ctx context.Context) error {
	if v.areFiledRecordsDeleted || len(v.segments.listFiles()) == 0 {
		return nil
	}
	if _, err := v.raiseFiledManifest(); err != nil {
		return err
	}
	isFiled := v.segments.collectFiledSegments(v.chain.getState())
	err := v.archive.deleteRecords(ctx, v.number, tableCounters, func(key, value []byte) bool {
		if key[tablePrefixSize-1] == tableSegments {
			value = key[tablePrefixSize:]
		}
		return len(value) >= 8 && isFiled[binary.BigEndian.Uint64(value)]
	})
	v.areFiledRecordsDeleted = err == nil
	return err
}

// raiseFiledManifest returns counterFiledManifest. It must precede each change by which the local index comes to rely on a
// file. A crash loses a suffix of the index's batches, so no such change survives without the counter.
func (v *verifier) raiseFiledManifest() (filed uint64, err error) {
	if filed, err = v.archive.index.getCounter(v.number, counterFiledManifest); err != nil {
		return 0, err
	}
	for _, file := range v.segments.listFiles() {
		filed = max(filed, file.Interval.GetLastManifest())
	}
	return filed, v.archive.index.setCounter(v.number, counterFiledManifest, filed)
}
