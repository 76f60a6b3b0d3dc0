package statedb

import (
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
	// maxCopiedBytes estimates the documents that concurrent compactions of a large database copy.
	maxCopiedBytes = 8 << 30
	// maxOutputFileBytes exceeds one output file of a compaction.
	maxOutputFileBytes = 256 << 20
	// minRemainingBytes is the free space that a compaction leaves to flushes and the Raft log.
	minRemainingBytes = 16 << 20
	// minStagingMarginBytes adds one segment of the Raft log to that.
	minStagingMarginBytes = minRemainingBytes + 64<<20
	// lowSpaceGarbageRatio is the part of the blob files that deleted documents may keep on a low disk.
	lowSpaceGarbageRatio = 0.001
	// compactionRetryDelay precedes a refusal, because Pebble repeats a failed compaction at once.
	compactionRetryDelay = time.Second
	// rewritePauseDuration follows a blob rewrite that removed nothing, which Pebble would also repeat at once.
	rewritePauseDuration = 5 * time.Minute
)

var errCompactionDeferred = errors.New("compaction waits for disk space")

// spaceGuard is a file system that keeps Pebble's compactions from filling the disk. Their output is optional, whereas the store
// waits for a flush or a write of the Raft log, and all replicas reach the same compaction together.
type spaceGuard struct {
	vfs.FS
	directory    string
	reserveBytes int64
	// unflushedBytes of the free space belong to the flushes.
	unflushedBytes *atomic.Int64

	mutex sync.Mutex
	// outputBytes estimates the output of each running compaction or blob rewrite, by Pebble's job ID.
	outputBytes map[int]int64
	// isReclaiming is set from when the free space is below the reserve until it is twice the reserve.
	isReclaiming bool
	// wasDeferred is set from a refusal until a compaction succeeds.
	wasDeferred bool
	// freeBytesAtRewrite is the free space before the last blob rewrite if that used the lower half of the reserve, or 0.
	freeBytesAtRewrite int64
	rewriteResumeTime  time.Time
}

func installSpaceGuard(options Options, pebbleOptions *pebble.Options, unflushedBytes *atomic.Int64) *spaceGuard {
	guard := &spaceGuard{
		FS: pebbleOptions.FS, directory: options.Directory, reserveBytes: options.ReserveBytes, unflushedBytes: unflushedBytes, outputBytes: map[int]int64{},
	}
	pebbleOptions.FS = guard
	policy := pebbleOptions.Experimental.ValueSeparationPolicy()
	pebbleOptions.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy { return guard.adjustPolicy(policy) }
	listener := pebbleOptions.EventListener
	*listener = pebble.TeeEventListener(*listener, pebble.EventListener{
		// TeeEventListener would add defaults that log the error a second time, and end the process.
		BackgroundError:      func(error) {},
		DataCorruption:       func(pebble.DataCorruptionInfo) {},
		CompactionBegin:      func(info pebble.CompactionInfo) { guard.beginJob(info.JobID, guard.estimateOutputBytes(info)) },
		CompactionEnd:        func(info pebble.CompactionInfo) { guard.endJob(info.JobID, info.Err) },
		BlobFileRewriteBegin: func(info pebble.BlobFileRewriteInfo) { guard.beginJob(info.JobID, int64(info.Input.Size)) },
		BlobFileRewriteEnd: func(info pebble.BlobFileRewriteInfo) {
			if guard.endJob(info.JobID, info.Err); info.Err == nil && info.Output.ValueSize >= info.Input.ValueSize {
				guard.pauseRewrites(rewritePauseDuration)
			}
		},
	})
	return guard
}

func (g *spaceGuard) Unwrap() vfs.FS { return g.FS }

// readDiskUsage treats unknown free space as unlimited. The store's maintenance reports the error.
func (g *spaceGuard) readDiskUsage() (freeBytes, usedBytes int64) {
	usage, err := g.GetDiskUsage(g.directory)
	if err != nil {
		return math.MaxInt64, 0
	}
	return int64(usage.AvailBytes), int64(usage.UsedBytes)
}

// checkStagingSpace fails once an import would take the space that flushes and the Raft log need. One that is small against the
// free space passes on a low disk too, because a quorum may need its replica.
func (g *spaceGuard) checkStagingSpace(stagedBytes int64) error {
	requiredBytes := min(g.reserveBytes/2, maxOutputFileBytes, minStagingMarginBytes+stagedBytes)
	requiredBytes += g.unflushedBytes.Load()
	if freeBytes, _ := g.readDiskUsage(); freeBytes < requiredBytes {
		return fmt.Errorf("the disk has free_bytes=%d, expected at least %d", freeBytes, requiredBytes)
	}
	return nil
}

// canCopyDocuments reports whether compactions may merge live documents into new blob files. The old files stay until
// nothing refers to them, so every copied document takes twice its space.
func (g *spaceGuard) canCopyDocuments(freeBytes, usedBytes int64) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return !g.wasDeferred && (freeBytes-min(usedBytes, maxCopiedBytes)-maxOutputFileBytes)/2 >= g.reserveBytes
}

func (g *spaceGuard) adjustPolicy(policy pebble.ValueSeparationPolicy) pebble.ValueSeparationPolicy {
	freeBytes, usedBytes := g.readDiskUsage()
	if !g.canCopyDocuments(freeBytes, usedBytes) {
		policy.MaxBlobReferenceDepth = math.MaxInt32
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isReclaiming = freeBytes < g.reserveBytes || g.isReclaiming && freeBytes/2 < g.reserveBytes; g.isReclaiming {
		policy.TargetGarbageRatio = lowSpaceGarbageRatio
	}
	if time.Now().Before(g.rewriteResumeTime) {
		policy.TargetGarbageRatio = 1
	}
	return policy
}

func (g *spaceGuard) hasDeferredCompaction() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.wasDeferred
}

func (g *spaceGuard) pauseRewrites(duration time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.rewriteResumeTime = time.Now().Add(duration)
}

func (g *spaceGuard) areRewritesPaused() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return time.Now().Before(g.rewriteResumeTime)
}

func (g *spaceGuard) estimateOutputBytes(info pebble.CompactionInfo) (byteCount int64) {
	if g.canCopyDocuments(g.readDiskUsage()) {
		return maxCopiedBytes
	}
	for _, level := range info.Input {
		for _, table := range level.Tables {
			byteCount += int64(table.Size)
		}
	}
	return byteCount
}

func (g *spaceGuard) beginJob(jobID int, outputBytes int64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.outputBytes[jobID] = outputBytes
}

func (g *spaceGuard) endJob(jobID int, err error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	delete(g.outputBytes, jobID)
	g.wasDeferred = errors.Is(err, errCompactionDeferred) || g.wasDeferred && err != nil
}

// Create refuses the output of a compaction or blob rewrite that may not fit. Pebble then deletes its earlier outputs.
func (g *spaceGuard) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == compactionCategory || category == blobRewriteCategory {
		if freeBytes, _ := g.readDiskUsage(); !g.admitOutput(category, freeBytes-g.unflushedBytes.Load()) {
			time.Sleep(compactionRetryDelay)
			return nil, fmt.Errorf("%w: free_bytes=%d", errCompactionDeferred, freeBytes)
		}
	}
	return g.FS.Create(path, category)
}

func (g *spaceGuard) admitOutput(category vfs.DiskWriteCategory, freeBytes int64) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	remainingBytes := freeBytes
	for _, byteCount := range g.outputBytes {
		remainingBytes -= min(byteCount, maxOutputFileBytes)
	}
	switch {
	case remainingBytes < minRemainingBytes:
		return false
	case category != blobRewriteCategory:
	case remainingBytes >= g.reserveBytes/2:
		g.freeBytesAtRewrite = 0
	case freeBytes <= g.freeBytesAtRewrite:
		// The last rewrite freed nothing, because a view or a checkpoint keeps its input.
		return false
	default:
		g.freeBytesAtRewrite = freeBytes
	}
	return true
}

// CountUnflushedBytes estimates the disk space that the memtables will take.
func (db *DB) CountUnflushedBytes() int64 { return db.unflushedBytes.Load() }

func (db *DB) watchFlushes() {
	previous := db.pebbleOptions.EventListener.FlushEnd
	db.pebbleOptions.EventListener.FlushEnd = func(info pebble.FlushInfo) {
		// A memtable is larger than its batches, so no error accumulates.
		if previous(info); info.Err == nil {
			db.unflushedBytes.Add(-min(int64(info.InputBytes), db.unflushedBytes.Load()))
		}
	}
}
