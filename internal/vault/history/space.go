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

// checkFreeSpace must precede each write of history.
func (a *Archive) checkFreeSpace() error {
	return a.checkSpaceAboveMinimum(a.index.reservedBytes.Load())
}

// checkSpaceAboveMinimum accepts a file system that cannot report its usage; its writes fail when it is full.
func (a *Archive) checkSpaceAboveMinimum(byteCount uint64) error {
	usage, err := a.options.FS.GetDiskUsage(a.options.Directory)
	if err == nil && usage.AvailBytes < a.options.MinimumFreeBytes+byteCount {
		return fmt.Errorf("%w: free_bytes=%d, minimum %d, and %d for the index", ErrDiskFull, usage.AvailBytes, a.options.MinimumFreeBytes, byteCount)
	}
	return a.index.checkWritable()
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
