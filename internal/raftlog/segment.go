package raftlog

import (
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	segmentSuffix = ".log"
	// spareSuffix marks a file without live contents: a dead segment, or a new one without a header.
	spareSuffix = ".spare"
	// maxSpareFiles bounds the dead segments that are kept for reuse. Overwriting allocated blocks
	// lets fdatasync skip the file system's journal.
	maxSpareFiles = 4
)

var errSegmentDeleted = errors.New("segment was deleted")

// indexRange is an inclusive range of entry indexes.
type indexRange struct{ first, last uint64 }

type segment struct {
	number uint32
	salt   uint64
	// size is the offset that follows the last durable frame.
	size atomic.Int64
	// ranges bounds the indexes that each group wrote to the segment. Log.mutex guards it.
	ranges map[uint32]indexRange

	// fileMutex keeps the file from being closed and recycled during a read.
	fileMutex sync.RWMutex
	file      vfs.File
}

func newSegment(number uint32, salt uint64, file vfs.File) *segment {
	s := &segment{number: number, salt: salt, file: file, ranges: map[uint32]indexRange{}}
	s.size.Store(segmentHeaderSize)
	return s
}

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
	if count, err := s.file.ReadAt(buffer, int64(offset)); count < len(buffer) {
		return fmt.Errorf("read segment=%d offset=%d size=%d: %w", s.number, offset, len(buffer), err)
	}
	return nil
}

func (s *segment) close() error {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	file := s.file
	s.file = nil
	return file.Close()
}

func (o Options) formatPath(number uint32, suffix string) string {
	return o.FS.PathJoin(o.Directory, fmt.Sprintf("%010d%s", number, suffix))
}

func syncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func createDirectory(fs vfs.FS, path string) error {
	if err := fs.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return syncDirectory(fs, fs.PathDir(path))
}

type allocation struct {
	segment *segment
	err     error
}

// segmentAllocator prepares the next segment in the background, so that starting one adds no fsync
// to a write.
type segmentAllocator struct {
	options     Options
	allocations chan allocation
	sparePaths  chan string
	stopping    chan struct{}
	stopped     sync.WaitGroup
}

func startSegmentAllocator(options Options, firstNumber uint32) *segmentAllocator {
	a := &segmentAllocator{
		options:     options,
		allocations: make(chan allocation),
		sparePaths:  make(chan string, maxSpareFiles),
		stopping:    make(chan struct{}),
	}
	a.stopped.Go(func() {
		for number := firstNumber; ; number++ {
			s, err := a.createSegment(number)
			select {
			case a.allocations <- allocation{s, err}:
			case <-a.stopping:
				if err == nil {
					_ = s.close() // The segment is empty, and the next Open deletes it.
				}
				return
			}
		}
	})
	return a
}

func (a *segmentAllocator) stop() {
	close(a.stopping)
	a.stopped.Wait()
}

// takeSegment returns an empty segment. It tries twice, because the first attempt may have met a
// full disk long before the segment was needed.
func (a *segmentAllocator) takeSegment() (*segment, error) {
	result := <-a.allocations
	if result.err != nil {
		result = <-a.allocations
	}
	return result.segment, result.err
}

// createSegment gives the file its final name only once its header is durable.
func (a *segmentAllocator) createSegment(number uint32) (*segment, error) {
	fs := a.options.FS
	path := a.options.formatPath(number, spareSuffix)
	select {
	case path = <-a.sparePaths:
	default:
	}
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, fmt.Errorf("create segment=%d: %w", number, err)
	}
	var random [8]byte
	_, _ = rand.Read(random[:]) // crypto/rand never returns an error.
	salt := byteOrder.Uint64(random[:])

	err = a.writeHeader(file, encodeSegmentHeader(number, salt))
	if err == nil {
		err = fs.Rename(path, a.options.formatPath(number, segmentSuffix))
	}
	if err == nil {
		err = syncDirectory(fs, a.options.Directory)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("create segment=%d: %w", number, err), file.Close())
	}
	return newSegment(number, salt, file), nil
}

func (a *segmentAllocator) writeHeader(file vfs.File, header []byte) error {
	// Other errors mean that the file system does not support preallocation.
	if err := file.Preallocate(0, a.options.SegmentSize); errors.Is(err, syscall.ENOSPC) {
		return err
	}
	if _, err := file.WriteAt(header, 0); err != nil {
		return err
	}
	return file.Sync()
}

// releaseSegment durably removes a dead segment from the log, and keeps its file if a spare is needed.
func (a *segmentAllocator) releaseSegment(s *segment) error {
	fs, sparePath := a.options.FS, a.options.formatPath(s.number, spareSuffix)
	if err := errors.Join(s.close(), fs.Rename(a.options.formatPath(s.number, segmentSuffix), sparePath)); err != nil {
		return err
	}
	if err := syncDirectory(fs, a.options.Directory); err != nil {
		return err
	}
	select {
	case a.sparePaths <- sparePath:
		return nil
	default:
		return fs.Remove(sparePath)
	}
}
