package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/tessaly/registry/internal/logentry"
	"github.com/tessaly/registry/internal/vault/objectstore"
	"github.com/tessaly/registry/internal/vault/segment"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

const (
	// maxParallelReads is the number of reads that one LoadValues call keeps in flight.
	maxParallelReads = 16
	maxCachedReaders = 1024
	// maxJoinedReadSize keeps a read in a core's cache until it is decrypted.
	maxJoinedReadSize = 256 << 10
	// maxRowBatchSize is the size of keys and values at which ReadAllRows ends a batch.
	maxRowBatchSize = 1 << 20
)

// LoadValues sets Value of each version that lacks it; nil elements are skipped. It reads only the blocks of
// those documents, in parallel, and neighbors together, so pass a megabyte or more at a time for throughput.
func (s *Shard) LoadValues(ctx context.Context, versions []*Version) error {
	reads := planReads(versions)
	var next atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for range min(maxParallelReads, len(reads)) {
		group.Go(func() error {
			for index := next.Add(1) - 1; index < int64(len(reads)) && ctx.Err() == nil; index = next.Add(1) - 1 {
				if err := s.loadDocuments(ctx, reads[index]); err != nil {
					return fmt.Errorf("read document: shard=%d sequence=%d: %w", s.number, reads[index].versions[0].Sequence, s.reportReadError(reads[index].start.segmentID, err))
				}
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

// documentRead is one range of a segment, and the documents in it.
type documentRead struct {
	start    location
	size     uint32
	versions []*Version
}

// planReads joins a document to the previous read if the bytes between them are at most half its size. Those of an
// image, or of one batch of writes, then take few requests.
func planReads(versions []*Version) (reads []documentRead) {
	missing := slices.DeleteFunc(slices.Clone(versions), func(version *Version) bool { return version == nil || len(version.Value) >= version.Size })
	slices.SortFunc(missing, func(left, right *Version) int {
		return cmp.Or(cmp.Compare(left.document.segmentID, right.document.segmentID), cmp.Compare(left.document.offset, right.document.offset))
	})
	for index, version := range missing {
		if len(reads) > 0 {
			read := &reads[len(reads)-1]
			size := int(version.document.offset-read.start.offset) + version.Size
			if version.document.segmentID == read.start.segmentID && size <= min(int(read.size)+version.Size*3/2, maxJoinedReadSize) {
				read.size, read.versions = uint32(size), read.versions[:len(read.versions)+1]
				continue
			}
		}
		reads = append(reads, documentRead{start: version.document, size: uint32(version.Size), versions: missing[index : index+1]})
	}
	return reads
}

func (s *Shard) loadDocuments(ctx context.Context, read documentRead) error {
	reader, err := s.getReader(read.start.segmentID)
	if err != nil {
		return err
	}
	content, err := reader.ReadRange(ctx, read.start.offset, read.size)
	if err != nil {
		return err
	}
	for _, version := range read.versions {
		version.Value = content[version.document.offset-read.start.offset:][:version.Size:version.Size]
	}
	return nil
}

// ReadAllRows yields the rows of ScanAllRows with their values, in batches of about a megabyte.
func (s *Shard) ReadAllRows(ctx context.Context, sequence uint64) iter.Seq2[[]*logentry.Row, error] {
	return s.loadRows(ctx, s.ScanAllRows(ctx, sequence))
}

func (s *Shard) loadRows(ctx context.Context, scan iter.Seq2[*Version, error]) RowBatches {
	return NewScan(func(emit func([]*logentry.Row) error) error {
		var versions []*Version
		size := 0
		emitBatch := func() error {
			if err := s.LoadValues(ctx, versions); err != nil || len(versions) == 0 {
				return err
			}
			rows := make([]*logentry.Row, len(versions))
			for index, version := range versions {
				rows[index] = &logentry.Row{Key: version.Key, Value: version.Value}
			}
			versions, size = versions[:0], 0
			return emit(rows)
		}
		for version, err := range scan {
			if err == nil {
				if versions, size = append(versions, version), size+len(version.Key)+version.Size; size >= maxRowBatchSize {
					err = emitBatch()
				}
			}
			if err != nil {
				return err
			}
		}
		return emitBatch()
	})
}

func (s *Shard) getReader(segmentID uint64) (*segment.Reader, error) {
	s.readerMutex.Lock()
	defer s.readerMutex.Unlock()
	if reader, found := s.readers[segmentID]; found {
		return reader, nil
	}
	descriptor, err := s.getDescriptor(segmentID)
	if err != nil {
		return nil, err
	}
	reader, err := segment.NewReader(s.options.Keys, descriptor.GetHeader(), func(ctx context.Context, buffer []byte, offset int64) error {
		s.archive.storageBytes.Add(int64(len(buffer)))
		return s.readSegment(ctx, descriptor, buffer, offset)
	})
	if err != nil {
		return nil, err
	}
	if len(s.readers) >= maxCachedReaders {
		clear(s.readers)
	}
	s.readers[segmentID] = reader
	return reader, nil
}

// readSegment reads the staged file while descriptor, which may be outdated, describes an open segment.
func (s *Shard) readSegment(ctx context.Context, descriptor *vaultpb.Segment, buffer []byte, offset int64) error {
	if id := descriptor.GetHeader().GetId(); descriptor.GetSize() == 0 {
		file, err := s.options.FS.Open(s.formatSegmentPath(id, headSuffix))
		if err == nil {
			_, err = file.ReadAt(buffer, offset)
			return errors.Join(err, file.Close())
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		s.readerMutex.Lock()
		delete(s.readers, id)
		s.readerMutex.Unlock()
		if descriptor, err = s.getDescriptor(id); err != nil {
			return err
		}
	}
	return s.options.Store.ReadAt(ctx, locateSegmentObject(descriptor), buffer, offset)
}

func (s *Shard) getDescriptor(segmentID uint64) (*vaultpb.Segment, error) {
	encoded, err := s.archive.index.get(encodeNumberKey(s.number, tableSegments, segmentID))
	if err != nil {
		return nil, err
	}
	// The ID is authenticated by the caller's record, and the header by the wrapped key.
	descriptor := new(vaultpb.Segment)
	if descriptor.UnmarshalVT(encoded) != nil || descriptor.GetHeader().GetId() != segmentID {
		return nil, fmt.Errorf("%w: shard=%d segment=%016x is not in the index", objectstore.ErrNotFound, s.number, segmentID)
	}
	return descriptor, nil
}

func (s *Shard) putDescriptor(descriptor *vaultpb.Segment) error {
	return s.archive.index.database.Set(encodeNumberKey(s.number, tableSegments, descriptor.GetHeader().GetId()), mustMarshal(descriptor), pebble.NoSync)
}
