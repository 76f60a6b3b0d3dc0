// Package raftlog stores the Raft logs of all groups of a node in one sequence of segment files, so
// that one fsync serves every group. docs/replication.md describes the format.
//
// Readers see only durable state. Writes of one group take effect in the order of their Enqueue
// calls, each atomically. After an I/O error the log accepts nothing more, because a failed fsync
// leaves the file's contents unknown.
package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tessaly/registry/internal/base/diskwait"
)

const (
	// MaxEntrySize is the largest entry data, in bytes.
	MaxEntrySize = 16 << 20
	// DefaultSegmentSize is the default of Options.SegmentSize.
	DefaultSegmentSize = 64 << 20
	// DefaultCacheSize is the default of Options.CacheSize.
	DefaultCacheSize = 64 << 20

	// entryCacheDivisor divides CacheSize into the limit of the entries that are also kept decoded. Those
	// serve the applier without a copy, but the garbage collector has to scan them.
	entryCacheDivisor = 16
	// largeEntryBytes is the size from which an entry has so few pointers per byte that the limit is CacheSize itself.
	largeEntryBytes = 64 << 10

	minSegmentSize = 1 << 10
	// maxSegmentSize leaves room for one more frame below the limit of a 32-bit offset.
	maxSegmentSize = 1 << 30
	lockFileName   = "LOCK"
)

// Options configures a Log. FS and Directory are required.
type Options struct {
	FS        vfs.FS
	Directory string
	// SegmentSize is the size at which the next frame starts a new file.
	SegmentSize int64
	// CacheSize is the number of bytes of the newest frames that are kept in memory.
	CacheSize int64
	// AfterSync runs after each fsync with the new Sequence, before any of its writes is visible or
	// reported. An error fails the log.
	AfterSync func(sequence uint64) error
	// ObserveSync, unless nil, gets the duration of each frame on the writer goroutine. It must not block.
	ObserveSync func(time.Duration)
	// WaitForSpace runs on the writer goroutine if a full disk has refused a frame. Without it, that fails the log.
	WaitForSpace diskwait.Func
	// AfterCallbacks runs on the writer goroutine after the callbacks of each batch of writes.
	AfterCallbacks func()
	Metrics        prometheus.Registerer
}

// Position identifies a log entry.
type Position struct {
	Index uint64
	Term  uint64
}

// IsOlderThan orders positions as Raft orders the last entries of two logs.
func (p Position) IsOlderThan(other Position) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

// HardState is the state that Raft must find again after a restart.
type HardState struct {
	Term   uint64
	Vote   uint64
	Commit uint64
}

// Log is the shared log. It is safe for concurrent use.
type Log struct {
	options   Options
	lock      io.Closer
	allocator *segmentAllocator
	metrics   *metrics

	// mutex guards the next two fields and the index ranges of each segment. It is never held
	// during I/O.
	mutex  sync.RWMutex
	groups map[uint32]*Group
	// segments holds the segments with at least one durable frame, oldest first.
	segments []*segment

	queue     writeQueue
	ring      frameRing
	sequence  atomic.Uint64
	syncDelay atomic.Int64
	latency   latencyTracker
	// compactionMutex serializes Compact and Close.
	compactionMutex sync.Mutex
	stopped         chan struct{}
	closeOnce       func() error
}

// Open recovers the log in options.Directory, or creates an empty one. A torn last frame is dropped;
// any other damage is reported as ErrCorrupt.
func Open(options Options) (*Log, error) {
	options.SegmentSize = cmp.Or(options.SegmentSize, DefaultSegmentSize)
	options.CacheSize = cmp.Or(options.CacheSize, DefaultCacheSize)
	if options.SegmentSize < minSegmentSize || options.SegmentSize > maxSegmentSize {
		return nil, fmt.Errorf("open raft log: segment_size=%d, expected %d to %d", options.SegmentSize, minSegmentSize, maxSegmentSize)
	}
	if err := createDirectory(options.FS, options.Directory); err != nil {
		return nil, fmt.Errorf("create raft log directory %s: %w", options.Directory, err)
	}
	lock, err := options.FS.Lock(options.FS.PathJoin(options.Directory, lockFileName))
	if err != nil {
		return nil, fmt.Errorf("lock raft log %s: %w", options.Directory, err)
	}
	l := &Log{options: options, lock: lock, groups: map[uint32]*Group{}, stopped: make(chan struct{})}
	nextNumber, err := l.recoverSegments()
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open raft log %s: %w", options.Directory, err), l.closeFiles())
	}
	l.ring.contents = make([]byte, options.CacheSize)
	l.queue.ready.L = &l.queue.mutex
	l.metrics = newMetrics(l)
	l.allocator = startSegmentAllocator(options, nextNumber)
	l.closeOnce = sync.OnceValue(l.shutDown)
	go (&writer{log: l}).run()
	return l, nil
}

// Close finishes the frame in progress, fails the queued writes with ErrClosed and closes the files.
func (l *Log) Close() error { return l.closeOnce() }

func (l *Log) shutDown() error {
	l.queue.fail(ErrClosed)
	<-l.stopped
	l.compactionMutex.Lock()
	defer l.compactionMutex.Unlock()
	l.allocator.stop()
	return l.closeFiles()
}

func (l *Log) closeFiles() error {
	var errs []error
	for _, s := range l.listSegments() {
		errs = append(errs, s.close())
	}
	return errors.Join(append(errs, l.lock.Close())...)
}

// Done is closed once the log has failed or was closed, and all callbacks have returned.
func (l *Log) Done() <-chan struct{} { return l.stopped }

// Err returns the reason why the log accepts no writes, or nil.
func (l *Log) Err() error {
	l.queue.mutex.Lock()
	defer l.queue.mutex.Unlock()
	return l.queue.err
}

// Group returns the log of a group, which is empty if nothing was ever written to it.
func (l *Log) Group(id uint32) *Group {
	if g := l.FindGroup(id); g != nil {
		return g
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.groups[id] == nil {
		l.groups[id] = &Group{log: l, id: id}
	}
	return l.groups[id]
}

// FindGroup returns the group if it was recovered or returned by Group, and otherwise nil.
func (l *Log) FindGroup(id uint32) *Group {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.groups[id]
}

// Groups returns every group in ID order.
func (l *Log) Groups() []*Group {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return slices.SortedFunc(maps.Values(l.groups), func(a, b *Group) int { return cmp.Compare(a.id, b.id) })
}

func (l *Log) listSegments() []*segment {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return slices.Clone(l.segments)
}

// findSegment returns nil if the segment has been deleted.
func (l *Log) findSegment(number uint32) *segment {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	index, found := slices.BinarySearchFunc(l.segments, number, func(s *segment, n uint32) int { return cmp.Compare(s.number, n) })
	if !found {
		return nil
	}
	return l.segments[index]
}

// Sequence returns the number of frames that were ever made durable. An older copy of the directory
// has a lower one.
func (l *Log) Sequence() uint64 { return l.sequence.Load() }

// DiskBytes returns the space allocated to segments, not counting the few spare files.
func (l *Log) DiskBytes() int64 {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	var total int64
	for _, s := range l.segments {
		total += l.getAllocatedBytes(s)
	}
	return total
}

func (l *Log) getAllocatedBytes(s *segment) int64 { return max(s.size.Load(), l.options.SegmentSize) }

// LiveBytes returns the size of all untruncated entries.
func (l *Log) LiveBytes() int64 {
	var total int64
	for _, g := range l.Groups() {
		total += g.LiveBytes()
	}
	return total
}

// QueuedBytes returns the memory held by writes that are not yet durable. Enqueue never blocks, so
// callers bound it by refusing new work.
func (l *Log) QueuedBytes() int64 { return l.queue.bytes.Load() }

// AcceptedBytes returns the sum of all increases of QueuedBytes.
func (l *Log) AcceptedBytes() int64 { return l.queue.acceptedBytes.Load() }

// SyncLatency returns the recent durations of writing and syncing a frame.
func (l *Log) SyncLatency() SyncLatency { return l.latency.getLatency() }

// SetSyncDelay adds delay to every fsync, including one that is being delayed. It is a fault injection hook.
func (l *Log) SetSyncDelay(delay time.Duration) { l.syncDelay.Store(int64(delay)) }

func (l *Log) waitForSyncDelay() {
	const pollInterval = 100 * time.Millisecond
	for elapsed := time.Duration(0); ; elapsed += pollInterval {
		remaining := time.Duration(l.syncDelay.Load()) - elapsed
		if time.Sleep(min(remaining, pollInterval)); remaining <= pollInterval {
			return
		}
	}
}
