package raftlog

import (
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessaly/registry/internal/base/durable"
)

// Overwriting a block that has been written before changes no file system metadata, which halves the
// cost of a small frame. So dead segments are reused, and new ones are filled with zeros.
const (
	// maxSpareFiles bounds the dead segments that are kept for reuse.
	maxSpareFiles = 4
	// fillFrameCount frames in the active segment start the filling of the next. A segment with fewer
	// has large frames, for which writing every block twice would cost more than it saves.
	fillFrameCount = 512
	// While the active segment has filled blocks left, that also waits until a fillStartDivisor-th of them is used.
	fillStartDivisor = 8
	// A segment that would take over a preallocationDivisor-th of the free space grows with its frames instead.
	preallocationDivisor = 3
	// The filling writes fillChunkSize bytes per fillInterval, so that it delays no frame for long.
	fillChunkSize = 512 << 10
	fillInterval  = 6 * time.Millisecond
)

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
	// fillSignal asks for the filling of the segment that is ready, or else of the next one.
	fillSignal chan struct{}
	// filledNumber is that of the last segment that was filled completely.
	filledNumber atomic.Uint32
	stopping     chan struct{}
	stopped      sync.WaitGroup
}

func startSegmentAllocator(options Options, firstNumber uint32) *segmentAllocator {
	a := &segmentAllocator{
		options:     options,
		allocations: make(chan allocation),
		sparePaths:  make(chan string, maxSpareFiles),
		fillSignal:  make(chan struct{}, 1),
		stopping:    make(chan struct{}),
	}
	a.stopped.Go(func() {
		for number := firstNumber; ; number++ {
			s, err := a.createSegment(number)
			if !a.offerSegment(allocation{s, err}) {
				if err == nil {
					_ = s.close() // The segment is empty, and the next Open deletes it.
				}
				return
			}
		}
	})
	return a
}

// offerSegment reports whether the writer took next before the allocator stopped. Meanwhile it fills
// the segment on request.
func (a *segmentAllocator) offerSegment(next allocation) bool {
	var fillTimer <-chan time.Time
	for {
		select {
		case a.allocations <- next:
			return true
		case <-a.stopping:
			return false
		case <-a.fillSignal:
		case <-fillTimer:
		}
		if fillTimer = nil; next.err == nil && a.fillChunk(next.segment) {
			fillTimer = time.After(fillInterval)
		}
	}
}

func (a *segmentAllocator) requestFill() {
	select {
	case a.fillSignal <- struct{}{}:
	default:
	}
}

// fillChunk extends the file of an empty segment with zeros, and reports whether it did. An error only
// ends the filling, since no frame depends on those blocks.
func (a *segmentAllocator) fillChunk(s *segment) bool {
	size := min(int64(roundUpToBlock(int(a.options.SegmentSize)))-s.filledSize, fillChunkSize)
	if size <= 0 {
		a.filledNumber.Store(s.number)
		return false
	}
	if !s.isPreallocated || s.writer.writeBlocks(getZeroChunk()[:size], s.filledSize) != nil {
		return false
	}
	s.filledSize += size
	return true
}

var getZeroChunk = sync.OnceValue(func() []byte { return allocateBlocks(fillChunkSize) })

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
	s := newSegment(number, byteOrder.Uint64(random[:]), file)

	err = a.writeHeader(s, path)
	if err == nil {
		err = fs.Rename(path, a.options.formatPath(number, segmentSuffix))
	}
	if err == nil {
		err = durable.SyncDirectory(fs, a.options.Directory)
	}
	if err != nil {
		err = errors.Join(fmt.Errorf("create segment=%d: %w", number, err), s.close())
		// A failed preallocation keeps all the space that the disk had left, which the active segment and the
		// state database still need. The next Open deletes a file that remains.
		_ = fs.Remove(path)
		return nil, err
	}
	return s, nil
}

// writeHeader also sets s.filledSize, and s.writer, to a direct one if the file system accepts that for the header.
func (a *segmentAllocator) writeHeader(s *segment, path string) error {
	usage, err := a.options.FS.GetDiskUsage(a.options.Directory)
	if s.isPreallocated = err != nil || int64(usage.AvailBytes/preallocationDivisor) >= a.options.SegmentSize; s.isPreallocated {
		// Other errors mean that the file system does not support preallocation.
		if err := s.file.Preallocate(0, a.options.SegmentSize); errors.Is(err, syscall.ENOSPC) {
			return err
		}
	}
	info, err := s.file.Stat()
	if err != nil {
		return err
	}
	s.filledSize = int64(roundUpToBlock(max(int(info.Size()), blockSize)))
	header := padBlocks(append(allocateBlocks(blockSize), encodeSegmentHeader(s.number, s.salt)...))
	if a.options.FS == vfs.Default {
		if writer, err := openDirectWriter(path); err == nil {
			if s.writer = writer; writer.writeBlocks(header, 0) == nil {
				return s.file.Sync()
			}
			_ = writer.Close() // The buffered write repeats any error that is not about direct I/O.
		}
	}
	s.writer = bufferedWriter{s.file}
	if err := s.writer.writeBlocks(header, 0); err != nil {
		return err
	}
	return s.file.Sync()
}

// releaseSegment durably removes a dead segment from the log, and keeps its file if a spare is needed.
func (a *segmentAllocator) releaseSegment(s *segment) error {
	fs, sparePath := a.options.FS, a.options.formatPath(s.number, spareSuffix)
	if err := errors.Join(s.close(), fs.Rename(a.options.formatPath(s.number, segmentSuffix), sparePath)); err != nil {
		return err
	}
	if err := durable.SyncDirectory(fs, a.options.Directory); err != nil {
		return err
	}
	select {
	case a.sparePaths <- sparePath:
		return nil
	default:
		return fs.Remove(sparePath)
	}
}
