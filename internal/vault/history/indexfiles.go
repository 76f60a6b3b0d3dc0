package history

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/tessaly/registry/internal/vault/indexfile"
	"github.com/tessaly/registry/internal/vault/objectstore"
	"github.com/tessaly/registry/internal/vault/retention"
	"github.com/tessaly/registry/internal/vault/segment"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

const (
	indexFileNameFormat = "%016x-%016x-%016x"
	// maxRefusedFileDeletions is above one, so that another party's lock on a file does not keep all later ones.
	maxRefusedFileDeletions = 4
)

// indexFileName names the file of the manifests in [first, last]. A rebuilt file has a higher id.
type indexFileName struct{ first, last, id uint64 }

func formatIndexFilePrefix(shard uint32) string { return formatShardName(shard) + "/index/" }

func (o *Options) locateIndexObject(shard uint32, file indexFileName) objectstore.Object {
	name := formatIndexFilePrefix(shard) + fmt.Sprintf(indexFileNameFormat, file.first, file.last, file.id)
	return indexfile.LocateObject(o.Keys, fmt.Sprintf("%s-%x", name, o.Keys.ComputeNameTag(name)))
}

// listIndexObjects includes damaged, replaced and expired files.
func (o *Options) listIndexObjects(ctx context.Context, shard uint32) (files []indexFileName, err error) {
	prefix := formatIndexFilePrefix(shard)
	err = o.Store.List(ctx, prefix, "", func(name string) bool {
		var file indexFileName
		_, err := fmt.Sscanf(strings.TrimPrefix(name, prefix), indexFileNameFormat, &file.first, &file.last, &file.id)
		if err == nil && name == o.locateIndexObject(shard, file).Name {
			files = append(files, file)
		}
		return true
	})
	return files, err
}

// findFiledManifest returns the last manifest that the name of an index file mentions, or nil if that cannot be read. It saves a
// node without a checkpoint the listing of all earlier ones.
func (o *Options) findFiledManifest(ctx context.Context, shard uint32) *signedManifest {
	names, err := o.listIndexObjects(ctx, shard)
	if err != nil || len(names) == 0 {
		return nil
	}
	manifest, _ := o.readManifest(ctx, shard, slices.MaxFunc(names, func(left, right indexFileName) int { return cmp.Compare(left.last, right.last) }).last)
	return manifest
}

// loadFiles lists the usable index files of the stored chain, and of overlapping ones the newest. It reads only their headers.
func (s *segmentStore) loadFiles(ctx context.Context) error {
	state, last := s.chain.getCommitted()
	names, err := s.options.listIndexObjects(ctx, s.number)
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name indexFileName) bool { return name.last < state.GetFirstManifest() || name.last > last })
	slices.SortFunc(names, func(left, right indexFileName) int { return cmp.Compare(right.id, left.id) })
	s.options.reportProgress("opening index files: shard=%d file_count=%d", s.number, len(names))
	opened := make([]*intervalFile, len(names))
	err = visitInParallel(names, func(index int, name indexFileName) (err error) {
		if opened[index], err = s.openFile(ctx, name); isDamage(err) {
			s.logger.Warn("ignoring an index file", "first_manifest", name.first, "last_manifest", name.last, "error", err)
			return nil
		}
		return err
	})
	if err != nil {
		return err
	}
	if len(names) > 0 {
		s.lastFileID = names[0].id
	}
	return s.addUsableFiles(ctx, state, slices.DeleteFunc(opened, func(file *intervalFile) bool { return file == nil }))
}

// addUsableFiles prefers the earlier of overlapping candidates. The manifests that it leaves without a file are replayed,
// which also finds a broken link between them.
func (s *segmentStore) addUsableFiles(ctx context.Context, state *vaultpb.ShardState, candidates []*intervalFile) error {
	hashes := map[uint64][]byte{}
	for _, file := range candidates {
		hashes[file.Interval.GetAnchorManifest()] = file.Interval.GetAnchorHash()
	}
	for _, file := range candidates {
		interval := file.Interval
		manifests := manifestRange{interval.GetFirstManifest(), interval.GetLastManifest()}
		if omitsNeededSegments(state, interval) || !slices.Equal(s.listUnfiledRanges(manifests.first, manifests.last), []manifestRange{manifests}) {
			continue
		}
		previous := manifests.first - 1
		hasLink := len(interval.GetPreviousHash()) > 0 && isManifestNeeded(state, previous)
		if hasLink && hashes[previous] == nil {
			if manifest, err := s.options.readManifest(ctx, s.number, previous); err == nil {
				hashes[previous] = manifest.computeHash()
			} else if !isDamage(err) {
				return err
			}
		}
		if !hasLink || bytes.Equal(hashes[previous], interval.GetPreviousHash()) {
			s.replaceFile(nil, file)
		}
	}
	return nil
}

// openFile fails with an error for which isDamage holds unless the stored chain proves that the file is its own.
func (s *segmentStore) openFile(ctx context.Context, name indexFileName) (*intervalFile, error) {
	objectName := s.options.locateIndexObject(s.number, name).Name
	file, err := indexfile.Open(ctx, s.options.Store, s.options.Keys, s.archive.fileCache, objectName)
	if err != nil {
		return nil, err
	}
	if number := file.Interval.GetAnchorManifest(); number != 0 {
		anchor, err := s.options.readManifest(ctx, s.number, number)
		if err != nil {
			return nil, err
		} else if !bytes.Equal(anchor.computeHash(), file.Interval.GetAnchorHash()) {
			return nil, fmt.Errorf("%w: object=%s is of another chain than manifest=%d", segment.ErrCorrupt, objectName, number)
		}
	}
	return newIntervalFile(file), nil
}

// replaceFile requires maintenanceMutex once the shard is published. Either argument may be nil.
func (s *segmentStore) replaceFile(removed, added *intervalFile) {
	files := slices.DeleteFunc(slices.Clone(s.listFiles()), func(file *intervalFile) bool { return file == removed })
	if added != nil {
		index := sort.Search(len(files), func(index int) bool {
			return files[index].Interval.GetFirstManifest() > added.Interval.GetFirstManifest()
		})
		files = slices.Insert(files, index, added)
	}
	s.files.Store(&files)
}

// manifestRange holds the manifest numbers in [first, last].
type manifestRange struct{ first, last uint64 }

// listUnfiledRanges returns the manifests in [first, last] that no index file covers.
func (s *segmentStore) listUnfiledRanges(first, last uint64) (ranges []manifestRange) {
	addRange := func(end uint64) {
		if first <= end {
			ranges = append(ranges, manifestRange{first, end})
		}
	}
	for _, file := range s.listFiles() {
		addRange(min(file.Interval.GetFirstManifest()-1, last))
		first = max(first, file.Interval.GetLastManifest()+1)
	}
	addRange(last)
	return ranges
}

// collectFiledSegments returns the IDs of the segments whose records readers take from index files.
func (s *segmentStore) collectFiledSegments(state *vaultpb.ShardState) map[uint64]bool {
	ids := map[uint64]bool{}
	for _, file := range s.listFiles() {
		for _, indexed := range file.Interval.GetSegments() {
			if !isSegmentHidden(state, indexed) {
				ids[indexed.GetId()] = true
			}
		}
	}
	return ids
}

// readFiledDescriptor returns a segment's encoded descriptor, or nil.
func (s *segmentStore) readFiledDescriptor(ctx context.Context, segmentID uint64) ([]byte, error) {
	for _, file := range slices.Backward(s.listFiles()) {
		if slices.ContainsFunc(file.Interval.GetSegments(), func(indexed *vaultpb.IndexedSegment) bool { return indexed.GetId() == segmentID }) {
			return file.GetValue(ctx, encodeNumberKey(s.number, tableSegments, segmentID))
		}
	}
	return nil, nil
}

// deleteExpiredFiles requires maintenanceMutex. It deletes the files of the manifests below end, oldest first, until
// maxRefusedFileDeletions have failed.
func (s *segmentStore) deleteExpiredFiles(ctx context.Context, end uint64) error {
	for _, file := range s.listFiles() {
		if file.Interval.GetLastManifest() < end {
			s.replaceFile(file, nil)
		}
	}
	names, err := s.options.listIndexObjects(ctx, s.number)
	if err != nil {
		return err
	}
	slices.SortFunc(names, func(left, right indexFileName) int { return cmp.Compare(left.id, right.id) })
	var errs []error
	for _, name := range names {
		if name.last >= end || len(errs) == maxRefusedFileDeletions {
			continue
		}
		if err := s.options.Store.DeleteExpired(ctx, s.options.locateIndexObject(s.number, name)); err != nil {
			errs = append(errs, err)
		}
	}
	return cmp.Or(errs...)
}

// extendFileLocks skips the files whose initial lock suffices, unless isFirstPass is set: a copied object may lack it.
func (s *segmentStore) extendFileLocks(ctx context.Context, duration time.Duration, isFirstPass bool) error {
	now, _ := s.chain.guard.Observe()
	return visitInParallel(s.listFiles(), func(_ int, file *intervalFile) error {
		lockTime := retention.ComputeLockTime(time.Unix(0, file.Interval.GetCreateTime()), now, duration)
		if !isFirstPass && lockTime.UnixNano() <= file.Interval.GetRetainUntil() {
			return nil
		}
		return ignoreDamage(s.options.Store.ExtendLock(ctx, file.Object, lockTime))
	})
}

// releaseFileHolds removes the legal hold of every index object.
func (s *segmentStore) releaseFileHolds(ctx context.Context) error {
	names, err := s.options.listIndexObjects(ctx, s.number)
	return errors.Join(err, visitInParallel(names, func(_ int, name indexFileName) error {
		return ignoreDamage(s.options.Store.SetLegalHold(ctx, s.options.locateIndexObject(s.number, name), false))
	}))
}

func ignoreDamage(err error) error {
	if isDamage(err) {
		return nil
	}
	return err
}
