// Package pacedfs spreads the file writes of a Pebble database over time.
//
// Pebble flushes a memtable as fast as the disk accepts it, and keeps megabytes in the disk's queue. The replicas of a shard receive
// the same writes, so they all flush at the same moment, and every fsync of a commit waits behind that burst. Neither limit of this
// package applies while the flushes are behind. See journal/bulk-disk-bursts.md.
package pacedfs

import (
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A flush writes baseFlushRate bytes per second, plus commitRateFactor times the rate at which batches have committed
	// since it began. It therefore ends before the next memtable is full.
	baseFlushRate    = 16 << 20
	commitRateFactor = 1.125
	// minRateInterval keeps a single early batch from counting as a high rate.
	minRateInterval = 100 * time.Millisecond
	// maxBurst is the unused time that a flush may make up for, as after a sync.
	maxBurst = 10 * time.Millisecond
	// minWriteDelay bounds the wake-ups of a flush, and maxWriteDelay how late it notices Suspend.
	minWriteDelay, maxWriteDelay = 2 * time.Millisecond, 50 * time.Millisecond

	flushCategory vfs.DiskWriteCategory = "pebble-memtable-flush"
)

// Pacer is a file system that limits the rate of flushes, and the queued bytes of each table and blob file. It is safe for concurrent use.
type Pacer struct {
	vfs.FS
	memTableBytes   int64
	suspensionCount atomic.Int32
	flushCount      atomic.Int64
	// lacksWriteback is set if the file system can only sync a whole file, which is too slow for small parts.
	lacksWriteback atomic.Bool

	// committedBytes counts from the start of the last flush. isBehind is set if that began with a backlog, or a write has stalled since.
	committedBytes       atomic.Int64
	isFlushing, isBehind atomic.Bool
	// mutex guards the times of that flush.
	mutex               sync.Mutex
	startTime, nextTime time.Time
}

// NewPacer returns a pacer for a database with memtables of memTableBytes. The caller then calls Observe.
func NewPacer(inner vfs.FS, memTableBytes int64) *Pacer {
	return &Pacer{FS: inner, memTableBytes: memTableBytes}
}

// Observe adds the pacer's callbacks to those of listener.
func (p *Pacer) Observe(listener *pebble.EventListener) {
	listener.FlushBegin = chainCallbacks(listener.FlushBegin, p.beginFlush)
	listener.FlushEnd = chainCallbacks(listener.FlushEnd, func(pebble.FlushInfo) { p.isFlushing.Store(false) })
	listener.WriteStallBegin = chainCallbacks(listener.WriteStallBegin, func(pebble.WriteStallBeginInfo) { p.isBehind.Store(true) })
}

// chainCallbacks accepts a nil first callback.
func chainCallbacks[Info any](first, second func(Info)) func(Info) {
	if first == nil {
		return second
	}
	return func(info Info) {
		first(info)
		second(info)
	}
}

func (p *Pacer) beginFlush(info pebble.FlushInfo) {
	p.flushCount.Add(1)
	p.committedBytes.Store(0)
	p.isFlushing.Store(true)
	p.isBehind.Store(int64(info.InputBytes) > p.memTableBytes)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.startTime = time.Now()
	p.nextTime = p.startTime
}

// CountFlushes returns the number of flushes that have begun.
func (p *Pacer) CountFlushes() int64 { return p.flushCount.Load() }

// RecordCommit reports a batch of byteCount that enters the memtable.
func (p *Pacer) RecordCommit(byteCount int) { p.committedBytes.Add(int64(byteCount)) }

// Suspend lifts the limit on the rate until resume is called. Whoever waits for a flush calls it.
func (p *Pacer) Suspend() (resume func()) {
	p.suspensionCount.Add(1)
	return func() { p.suspensionCount.Add(-1) }
}

// reserveDelay returns the time until byteCount may be written, which may be negative.
func (p *Pacer) reserveDelay(byteCount int) time.Duration {
	if p.isFlushBehind() || p.suspensionCount.Load() > 0 {
		return 0
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	committedBytes, now := p.committedBytes.Load(), time.Now()
	rate := baseFlushRate + commitRateFactor*float64(committedBytes)/max(now.Sub(p.startTime), minRateInterval).Seconds()
	delay := min(max(p.nextTime.Sub(now), -maxBurst), maxWriteDelay)
	p.nextTime = now.Add(delay + time.Duration(float64(byteCount)/rate*float64(time.Second)))
	return delay
}

// isFlushBehind reports whether the database needs the disk's full rate to keep accepting writes.
func (p *Pacer) isFlushBehind() bool {
	return p.isBehind.Load() || p.committedBytes.Load() >= p.memTableBytes && p.isFlushing.Load()
}

// Create implements vfs.FS.
func (p *Pacer) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	created, err := p.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") && !strings.HasSuffix(name, ".blob") {
		return created, err
	}
	return &output{File: created, pacer: p, isFlush: category == flushCategory}, nil
}

// Unwrap implements vfs.FS.
func (p *Pacer) Unwrap() vfs.FS { return p.FS }
