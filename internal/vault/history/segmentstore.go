package history

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tessaly/registry/internal/vault/directio"
	"github.com/tessaly/registry/internal/vault/objectstore"
	"github.com/tessaly/registry/internal/vault/segment"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

const maxCachedReaders = 1024

// segmentStore creates a shard's segments and reads them, whether they are staged or finalized. It is safe for
// concurrent use.
type segmentStore struct {
	shardContext
	chain      *manifestChain
	readDamage damageReports

	// files is the result of listFiles. lastFileID is the highest ID that loadFiles has seen, which is above those of the files' segments.
	files                atomic.Pointer[[]*intervalFile]
	lastFileID           uint64
	unfinishedImageCount atomic.Int32
	// unfiledRecordBytes counts what this process has added to the local index since it last built a file.
	unfiledRecordBytes atomic.Int64

	readerMutex sync.Mutex
	readers     map[uint64]*segment.Reader
}

func (s *segmentStore) getReader(ctx context.Context, segmentID uint64) (*segment.Reader, error) {
	s.readerMutex.Lock()
	cached := s.readers[segmentID]
	if s.readerMutex.Unlock(); cached != nil {
		return cached, nil
	}
	descriptor, err := s.getDescriptor(ctx, segmentID)
	if err != nil {
		return nil, err
	}
	reader, err := segment.NewReader(s.options.Keys, descriptor.GetHeader(), func(ctx context.Context, buffer []byte, offset int64) error {
		return s.readSegment(ctx, descriptor, buffer, offset)
	})
	if err != nil {
		return nil, err
	}
	s.readerMutex.Lock()
	defer s.readerMutex.Unlock()
	if len(s.readers) >= maxCachedReaders {
		clear(s.readers)
	}
	s.readers[segmentID] = reader
	return reader, nil
}

func (s *segmentStore) readFrame(ctx context.Context, segmentID uint64, offset uint32) (segment.Frame, error) {
	reader, err := s.getReader(ctx, segmentID)
	if err != nil {
		return segment.Frame{}, err
	}
	return reader.ReadFrame(ctx, offset)
}

// readSegment reads the staged file while descriptor, which may be outdated, describes an open segment.
func (s *segmentStore) readSegment(ctx context.Context, descriptor *vaultpb.Segment, buffer []byte, offset int64) error {
	s.archive.storageBytes.Add(int64(len(buffer)))
	if id := descriptor.GetHeader().GetId(); descriptor.GetSize() == 0 {
		err := directio.ReadFileAt(ctx, s.options.FS, s.formatSegmentPath(id, headSuffix), buffer, offset)
		if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		s.readerMutex.Lock()
		delete(s.readers, id)
		s.readerMutex.Unlock()
		if descriptor, err = s.getDescriptor(ctx, id); err != nil {
			return err
		}
	}
	return s.options.Store.ReadAt(ctx, locateSegmentObject(descriptor), buffer, offset)
}

func (s *segmentStore) getDescriptor(ctx context.Context, segmentID uint64) (*vaultpb.Segment, error) {
	encoded, err := s.archive.index.get(encodeNumberKey(s.number, tableSegments, segmentID))
	if encoded == nil && err == nil {
		encoded, err = s.readFiledDescriptor(ctx, segmentID)
	}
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

func (s *segmentStore) putDescriptor(descriptor *vaultpb.Segment) error {
	return s.archive.index.database.Set(encodeNumberKey(s.number, tableSegments, descriptor.GetHeader().GetId()), mustMarshal(descriptor), pebble.NoSync)
}

// indexSegment verifies a stored segment against descriptor, and then indexes it.
func (s *segmentStore) indexSegment(ctx context.Context, descriptor *vaultpb.Segment, readContent contentFunc) error {
	err := s.options.scanContent(ctx, descriptor, readContent, func(frame decodedFrame) error { return s.indexFrame(descriptor.GetHeader(), frame) })
	return errors.Join(err, s.putDescriptor(descriptor))
}
