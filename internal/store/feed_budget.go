package store

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessaly/registry/internal/raft/multiraft"
	"github.com/tessaly/registry/internal/raft/raftlog"
)

const (
	// The disk margin has room for marginFileCount memtables and as many log segments, which are written in bursts.
	marginFileCount = 4
	// The margin is at least minMarginBytes, unless that exceeds a maxMarginDivisor-th of the disk.
	minMarginBytes   = 32 << 20
	maxMarginDivisor = 5
	// The Raft log keeps a logBacklogDivisor-th of the budget, or maxLogBacklogBytes if that is less. Its index takes memory, a
	// start reads all of it, and it cannot free the space of single shards.
	logBacklogDivisor  = 16
	maxLogBacklogBytes = 1 << 30
	// unlimitedBytes exceeds any disk, and sums of it do not overflow.
	unlimitedBytes = 1 << 60
)

// diskRoom is one measurement of the disk.
type diskRoom struct {
	// spareBytes is the free space above the reserve and the margin. It is negative if the backlog has to shrink.
	spareBytes int64
	// marginBytes lies between the backlog and store.minimum_free_space, so that the backlog never stops writes.
	marginBytes int64
}

// measureDisk also records the free space. Unknown free space is unlimited.
func (s *Store) measureDisk() (diskRoom, error) {
	// In this order, a flush that ends meanwhile counts twice instead of not at all.
	unflushedBytes := s.unappliedBytes.Load() + s.db.CountUnflushedBytes()
	usage, err := s.options.FS.GetDiskUsage(s.options.DataDirectory)
	if errors.Is(err, vfs.ErrUnsupported) {
		return diskRoom{spareBytes: unlimitedBytes}, nil
	} else if err != nil {
		return diskRoom{spareBytes: unlimitedBytes}, fmt.Errorf("read disk usage: directory=%s: %w", s.options.DataDirectory, err)
	}
	s.freeBytes.Store(int64(usage.AvailBytes))
	s.unreservedBytes.Store(int64(usage.AvailBytes) - unflushedBytes)
	burstBytes := marginFileCount * (s.options.MemTableBytes + cmp.Or(s.options.Raft.SegmentSize, raftlog.DefaultSegmentSize))
	marginBytes := min(max(burstBytes+s.options.ReserveBytes/2, minMarginBytes), int64(usage.TotalBytes/maxMarginDivisor))
	return diskRoom{spareBytes: int64(usage.AvailBytes) - unflushedBytes - s.options.ReserveBytes - marginBytes, marginBytes: marginBytes}, nil
}

// countSpareBytes returns the free disk space that saved entries may still take. That includes a quarter of the margin, because
// the log frees their space only afterwards.
func (s *Store) countSpareBytes() int64 {
	disk, _ := s.measureDisk() // Maintenance reports the error.
	return disk.spareBytes + disk.marginBytes/4
}

// countOverdrawnBytes is positive once the truncation of the log has failed to keep half of the margin free.
func (d diskRoom) countOverdrawnBytes() int64 { return -d.spareBytes - d.marginBytes/2 }

// GetFreeBytes returns the free space of the data directory's disk as of the last second, or math.MaxInt64
// if that is unknown. It performs no I/O.
func (s *Store) GetFreeBytes() int64 { return s.freeBytes.Load() }

// GetUnreservedBytes is GetFreeBytes without the space that the committed entries will take once they are flushed.
func (s *Store) GetUnreservedBytes() int64 { return s.unreservedBytes.Load() }

func (s *Store) getConfiguredBudget() int64 {
	return cmp.Or(s.options.BacklogBudgetBytes, math.MaxInt64)
}

// computeBacklogBudget takes the size of the Raft log and the saved entries.
func (s *Store) computeBacklogBudget(usedBytes int64, disk diskRoom) int64 {
	return max(min(s.getConfiguredBudget(), usedBytes+disk.spareBytes), 0)
}

// updateBacklogBudget also records the free space.
func (s *Store) updateBacklogBudget() (disk diskRoom) {
	logBytes := s.host.Status().LogBytes
	usedBytes := logBytes + s.savedLog.countBytes()
	disk, err := s.measureDisk()
	if err != nil {
		s.options.Logger.Error("backlog budget ignores the free disk space", "error", err)
	}
	s.logRoomBytes.Store(logBytes + disk.spareBytes)
	s.backlogBudgetBytes.Store(s.computeBacklogBudget(usedBytes, disk))
	return disk
}

// getMaxHeldLogBytes is multiraft.Options.GetMaxHeldLogBytes. While there are saved entries, the log that a follower or a reader
// holds duplicates them, so it leaves them half of the remaining space. See journal/bug-pinned-log-displaced-the-backlog.md.
func (s *Store) getMaxHeldLogBytes() int64 {
	if s.savedLog.countBytes() == 0 {
		return unlimitedBytes
	}
	return s.logRoomBytes.Load() / 2
}

// getLogBudget returns the part of the backlog budget that the saved entries leave to the Raft log.
func (s *Store) getLogBudget() int64 {
	return max(s.backlogBudgetBytes.Load()-s.savedLog.countBytes(), 0)
}

// getLogLimit returns the size of the Raft log beyond which its unarchived entries move to the saved log.
func (s *Store) getLogLimit() int64 {
	retainedBytes := cmp.Or(s.options.Raft.RetainedLogBytes, multiraft.DefaultRetainedLogBytes)
	return max(retainedBytes, min(s.backlogBudgetBytes.Load()/logBacklogDivisor, maxLogBacklogBytes))
}
