package history

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/tessaly/registry/internal/vault/indexfile"
	"github.com/tessaly/registry/internal/vault/segment"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// sequenceRange holds the sequences in [first, last].
type sequenceRange struct{ first, last uint64 }

var noSequences = sequenceRange{math.MaxUint64, 0}

func (r sequenceRange) overlaps(other sequenceRange) bool {
	return max(r.first, other.first) <= min(r.last, other.last)
}

func (r *sequenceRange) extendTo(first, last uint64) {
	r.first, r.last = min(r.first, first), max(r.last, last)
}

// intervalFile is the index file of an interval of manifests. Its records have the keys of the local index, and as
// values a location and the plaintext.
type intervalFile struct {
	*indexfile.File
	// entries and images bound the sequences of its records.
	entries, images sequenceRange
}

func newIntervalFile(file *indexfile.File) *intervalFile {
	result := &intervalFile{File: file, entries: noSequences, images: noSequences}
	for _, indexed := range file.Interval.GetSegments() {
		if indexed.GetImageId() == 0 {
			result.entries.extendTo(indexed.GetAfterSequence()+1, indexed.GetLastSequence())
		} else {
			result.images.extendTo(indexed.GetLastSequence(), indexed.GetLastSequence())
		}
	}
	return result
}

// isSegmentHidden reports whether a file's segment has since been lost, or its image discarded. Its replacement can have the same keys.
func isSegmentHidden(state *vaultpb.ShardState, indexed *vaultpb.IndexedSegment) bool {
	return !isManifestNeeded(state, indexed.GetManifest()) || indexed.GetImageId() != 0 && !hasImage(state, indexed.GetImageId())
}

// listHiddenSegments returns sorted IDs.
func (f *intervalFile) listHiddenSegments(state *vaultpb.ShardState) (ids []uint64) {
	if len(state.GetLostManifests()) == 0 && f.images == noSequences && f.Interval.GetFirstManifest() >= state.GetFirstManifest() {
		return nil
	}
	for _, indexed := range f.Interval.GetSegments() {
		if isSegmentHidden(state, indexed) {
			ids = append(ids, indexed.GetId())
		}
	}
	slices.Sort(ids)
	return ids
}

func (f *intervalFile) newIterator(ctx context.Context, state *vaultpb.ShardState, end []byte) indexfile.Iterator {
	hidden := f.listHiddenSegments(state)
	if len(hidden) == 0 {
		return f.NewIterator(ctx, end, nil)
	}
	return f.NewIterator(ctx, end, func(value []byte) bool {
		_, isHidden := slices.BinarySearch(hidden, binary.BigEndian.Uint64(value))
		return isHidden
	})
}

// listFiles returns the shard's index files in manifest order. A file is listed before its records leave the local
// index, so a reader must take its snapshot of that first.
func (s *segmentStore) listFiles() []*intervalFile {
	if files := s.files.Load(); files != nil {
		return *files
	}
	return nil
}

// keyRange holds the index keys in [start, end). If isRow is set, start is the result of appendRowPrefix.
type keyRange struct {
	start, end []byte
	isRow      bool
}

// findFilterKey returns what the files' Bloom filters know the range by, or nil. They have each row, and each account name.
func (k keyRange) findFilterKey() []byte {
	if k.isRow {
		return k.start
	}
	name, isOneName := bytes.CutSuffix(k.end, []byte{1})
	if isOneName && len(name) > tablePrefixSize && name[tablePrefixSize-1] == tableAccountVersions && bytes.HasPrefix(k.start, name) {
		return name
	}
	return nil
}

// selectFiles returns the files that can have a record of keys at one of sequences, newest first.
func (s *segmentStore) selectFiles(ctx context.Context, keys keyRange, sequences sequenceRange) ([]*intervalFile, error) {
	var selected, unknown []*intervalFile
	filterKey := keys.findFilterKey()
	hash := indexfile.HashRow(filterKey)
	for _, file := range slices.Backward(s.listFiles()) {
		mayMatch, isKnown := file.entries.overlaps(sequences) || file.images.overlaps(sequences), true
		if mayMatch && filterKey != nil {
			mayMatch, isKnown = file.MayContainRow(hash)
		}
		if mayMatch {
			selected = append(selected, file)
		}
		if !isKnown {
			unknown = append(unknown, file)
		}
	}
	if len(unknown) == 0 {
		return selected, nil
	}
	err := visitInParallel(unknown, func(_ int, file *intervalFile) error { return file.LoadFilter(ctx, hash) })
	return slices.DeleteFunc(selected, func(file *intervalFile) bool {
		mayContain, _ := file.MayContainRow(hash)
		return !mayContain
	}), err
}

// visitInParallel is for work that waits for the object store. It visits every value, and returns the first error.
func visitInParallel[T any](values []T, visit func(index int, value T) error) error {
	var group errgroup.Group
	group.SetLimit(indexfile.MaxParallelReads)
	for index, value := range values {
		group.Go(func() error { return visit(index, value) })
	}
	return group.Wait()
}

// indexView is the union of the local index and some index files at one instant.
type indexView struct {
	*indexfile.MergingIterator
	index *index
	state *vaultpb.ShardState
	local *pebble.Iterator
	files []*intervalFile
}

// openView returns a view, at its first record, that has at least the records of keys at sequences.
func (r *Reader) openView(ctx context.Context, state *vaultpb.ShardState, keys keyRange, sequences sequenceRange) (*indexView, error) {
	local, err := r.archive.index.newIterator(keys.start, keys.end)
	if err != nil {
		return nil, err
	}
	view := &indexView{index: r.archive.index, state: state, local: local}
	if view.files, err = r.segments.selectFiles(ctx, keys, sequences); err != nil {
		_ = local.Close()
		return nil, err
	}
	view.MergingIterator = view.mergeSources(ctx, view.files, local, keys)
	return view, nil
}

// mergeSources prefers the files, because the local index can also have the records of an aborted segment.
func (v *indexView) mergeSources(ctx context.Context, files []*intervalFile, local *pebble.Iterator, keys keyRange) *indexfile.MergingIterator {
	sources := make([]indexfile.Iterator, 0, len(files)+1)
	for _, file := range files {
		sources = append(sources, file.newIterator(ctx, v.state, keys.end))
	}
	return indexfile.Merge(append(sources, local), keys.start)
}

// openValue returns the current record's authenticated plaintext, which the caller owns.
func (v *indexView) openValue() (location, []byte, error) {
	if v.GetSource() == indexfile.Iterator(v.local) {
		return v.index.openValue(v.local)
	}
	value := v.Value()
	if len(value) < locationSize {
		return location{}, nil, cmp.Or(v.Error(), fmt.Errorf("%w: index record key=%x has no location", segment.ErrCorrupt, v.Key()))
	}
	return decodeLocation(value), slices.Clone(value[locationSize:]), nil
}

// openRecord decodes the current record for a query.
func (v *indexView) openRecord(record interface{ UnmarshalVTUnsafe([]byte) error }) (location, error) {
	at, plaintext, err := v.openValue()
	if err != nil {
		return location{}, err
	}
	v.index.bytesRead.Add(int64(len(v.Value())))
	return at, record.UnmarshalVTUnsafe(plaintext)
}
