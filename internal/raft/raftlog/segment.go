package raftlog

import (
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessaly/registry/internal/base/durable"
)

const (
	segmentSuffix = ".log"
	// spareSuffix marks a file without live contents: a dead segment, or a new one without a header.
	spareSuffix = ".spare"
	// prefetchChunkSize is the unit in which entries that are not in memory are read from the disk.
	prefetchChunkSize = 512 << 10
)

var errSegmentDeleted = errors.New("segment was deleted")

// indexRange is an inclusive range of entry indexes.
type indexRange struct{ first, last uint64 }

type segment struct {
	number uint32
	salt   uint64
	// size is the offset that follows the last durable frame and its padding, or zero if there is none.
	size atomic.Int64
	// ranges bounds the indexes that each group wrote to the segment. Log.mutex guards it.
	ranges map[uint32]indexRange
	// ringOrigin is the frameRing position of offset zero. It is far below zero in a recovered segment.
	ringOrigin int64
	// writer is set from the segment's creation until it is full. It belongs to one goroutine at a time.
	writer blockWriter
	// filledSize is the offset up to which the file was written before its first frame. It belongs to writer's goroutine.
	filledSize int64
	// isPreallocated is false if the disk had too little space. The file is then not filled either.
	isPreallocated bool

	// fileMutex keeps the file from being closed and recycled during a read.
	fileMutex sync.RWMutex
	file      vfs.File
	// prefetchedChunks is a bitmap.
	prefetchedChunks [maxSegmentSize / prefetchChunkSize / 64]atomic.Uint64
}

func newSegment(number uint32, salt uint64, file vfs.File) *segment {
	return &segment{number: number, salt: salt, file: file, ranges: map[uint32]indexRange{}, ringOrigin: math.MinInt64}
}

func (s *segment) isEmpty() bool { return s.size.Load() == 0 }

func (s *segment) extendRange(group uint32, index uint64) {
	current, found := s.ranges[group]
	if !found {
		current.first = index
	}
	s.ranges[group] = indexRange{first: min(current.first, index), last: max(current.last, index)}
}

func (s *segment) readAt(buffer []byte, offset uint32) error {
	s.fileMutex.RLock()
	defer s.fileMutex.RUnlock()
	if s.file == nil {
		return errSegmentDeleted
	}
	s.prefetchChunk(offset)
	if count, err := s.file.ReadAt(buffer, int64(offset)); count < len(buffer) {
		return fmt.Errorf("read segment=%d offset=%d size=%d: %w", s.number, offset, len(buffer), err)
	}
	return nil
}

// prefetchChunk starts to read the chunk around offset into the page cache, the first time that the chunk
// is needed. One group's entries are too far apart for the kernel's read-ahead, and the readers of the
// other groups usually need the bytes between them. It requires s.fileMutex.
func (s *segment) prefetchChunk(offset uint32) {
	chunk := offset / prefetchChunkSize
	word, bit := &s.prefetchedChunks[chunk/64%uint32(len(s.prefetchedChunks))], uint64(1)<<(chunk%64)
	if word.Or(bit)&bit == 0 {
		start := int64(chunk) * prefetchChunkSize
		_ = s.file.Prefetch(start, min(prefetchChunkSize, s.size.Load()-start)) // It is only a hint.
	}
}

func (s *segment) closeWriter() error {
	writer := s.writer
	if s.writer = nil; writer == nil {
		return nil
	}
	return writer.Close()
}

func (s *segment) close() error {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	file := s.file
	s.file = nil
	return errors.Join(s.closeWriter(), file.Close())
}

func (o Options) formatPath(number uint32, suffix string) string {
	return o.FS.PathJoin(o.Directory, fmt.Sprintf("%010d%s", number, suffix))
}

func createDirectory(fs vfs.FS, path string) error {
	if err := fs.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return durable.SyncDirectory(fs, fs.PathDir(path))
}
