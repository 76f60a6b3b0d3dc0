package history

import (
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"
)

// maxDeepCompactionBytes estimates the input that concurrent compactions take from the levels below level 0.
const maxDeepCompactionBytes = 2 << 30

// computeIndexReserve returns the bytes that the index may write without any further batch: its memtables, and the output of its
// compactions, whose input stays on disk until they end.
func computeIndexReserve(metrics *pebble.Metrics) uint64 {
	tableBytes := min(metrics.Total().TablesSize, metrics.Levels[0].TablesSize+maxDeepCompactionBytes)
	return 2*metrics.MemTable.Size + uint64(tableBytes)
}

// ComputeRequiredFreeBytes returns the free space below which ingest stops. Flushes and compactions then leave the minimum.
func (a *Archive) ComputeRequiredFreeBytes() uint64 {
	return a.options.MinimumFreeBytes + a.index.reservedBytes.Load()
}

// reserveFrameSpace must precede each write of history. See reserveSpace.
func (a *Archive) reserveFrameSpace(items [][]byte) (release func(), err error) {
	var byteCount uint64
	for _, item := range items {
		byteCount += uint64(len(item))
	}
	return a.reserveSpace(byteCount, a.index.reservedBytes.Load())
}

// reserveSpace fails unless byteCount fits above the minimum and indexBytes, beside the writes of the other shards. The caller
// calls release after its write, also after an error. A file system that cannot report its usage fails when it is full.
func (a *Archive) reserveSpace(byteCount, indexBytes uint64) (release func(), err error) {
	writingBytes := a.writingBytes.Add(byteCount)
	release = func() { a.writingBytes.Add(-byteCount) }
	if a.options.CheckVolumes != nil {
		if err := a.options.CheckVolumes(writingBytes); err != nil {
			return release, fmt.Errorf("%w: %w", ErrDiskFull, err)
		}
	}
	if usage, err := a.options.FS.GetDiskUsage(a.options.Directory); err == nil {
		requiredBytes := a.options.MinimumFreeBytes + indexBytes + writingBytes
		if usage.AvailBytes < requiredBytes {
			return release, fmt.Errorf("%w: free_bytes=%d, minimum %d, %d for the index, and %d for the writes in progress",
				ErrDiskFull, usage.AvailBytes, a.options.MinimumFreeBytes, indexBytes, writingBytes)
		}
		a.allocateBallast(usage.AvailBytes - requiredBytes)
	}
	return release, a.index.checkWritable()
}

// isSpaceLow reports whether less than a twentieth of the disk remains before ingest stops.
func (a *Archive) isSpaceLow() bool {
	usage, err := a.options.FS.GetDiskUsage(a.options.Directory)
	return err == nil && usage.AvailBytes < a.ComputeRequiredFreeBytes()+usage.TotalBytes/20
}

// computeStagingLimit returns the bytes that a backfill may stage: half of what remains before ingest stops.
func (a *Archive) computeStagingLimit() uint64 {
	usage, err := a.options.FS.GetDiskUsage(a.options.Directory)
	if err != nil {
		return math.MaxUint64
	}
	return (usage.AvailBytes - min(usage.AvailBytes, a.ComputeRequiredFreeBytes())) / 2
}

// computeCacheLimit lets the cache of index files take at most half of the space that ingest would have without it.
func (a *Archive) computeCacheLimit(usedBytes int64) int64 {
	return min(a.options.IndexCacheBytes, usedBytes/2+int64(min(a.computeStagingLimit(), math.MaxInt64/2)))
}
