package store

import (
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/base/diskwait"
	"github.com/tessaly/registry/internal/raft/multiraft"
)

const (
	// A disk is full below maxFullDiskBytes, or a fullDiskDivisor-th of store.minimum_free_space if that is less. That leaves room for
	// the compactions that free space. It is exhausted below two thirds of that, which leaves room for a restart.
	maxFullDiskBytes = 48 << 20
	fullDiskDivisor  = 4
	// A start needs a third of it, and at least minStartBytes, because Pebble panics if it cannot write its manifest.
	minStartBytes = 1 << 20
	// maxCatchUpDeferral covers a flush, a reclamation and a truncation of the log.
	maxCatchUpDeferral = 4 * maintenanceInterval
	// spaceWarningInterval separates the log messages about waiting writes.
	spaceWarningInterval = 10 * time.Second
)

// fullDiskState is what a store does about its own disk, whereas diskCredit is about those of a majority.
type fullDiskState struct {
	// logLimitBytes is the accepted size of the Raft log's writes at which the disk is full, or nil if the disk was not measured.
	logLimitBytes atomic.Pointer[int64]
	// The Raft log counts as waiting for space until logWaitEnd, and deferCatchUp ends at deferralEnd. The times are monotonic.
	logWaitEnd, deferralEnd, nextWarningTime atomic.Int64
}

func computeFullDiskBytes(reserveBytes int64) int64 {
	return min(maxFullDiskBytes, reserveBytes/fullDiskDivisor)
}

func computeStartBytes(reserveBytes int64) int64 {
	return max(computeFullDiskBytes(reserveBytes)/3, minStartBytes)
}

// updateLogLimit takes the log's durable bytes from before the disk was measured.
func (s *Store) updateLogLimit(durableBytes int64) {
	spareBytes := s.GetUnreservedBytes() - computeFullDiskBytes(s.options.ReserveBytes)
	s.fullDisk.logLimitBytes.Store(new(durableBytes + spareBytes/minAmplification))
	if !s.isDiskExhausted() {
		s.fullDisk.deferralEnd.Store(int64(s.options.Clock.Monotonic() + maxCatchUpDeferral))
	}
}

// lacksSpaceFor reports whether the log's accepted writes and byteCount more would fill the store's own disk.
func (s *Store) lacksSpaceFor(byteCount int64) bool {
	limit := s.fullDisk.logLimitBytes.Load()
	if limit == nil {
		return false
	}
	acceptedBytes, _ := s.host.CountLogWriteBytes()
	return acceptedBytes+byteCount >= *limit
}

// IsDiskFull reports whether the store takes only the entries that a quorum needs from it. It performs no I/O.
func (s *Store) IsDiskFull() bool { return s.lacksSpaceFor(0) }

func (s *Store) isDiskExhausted() bool {
	return s.lacksSpaceFor(-computeFullDiskBytes(s.options.ReserveBytes) / 3 / minAmplification)
}

// deferCatchUp gives a disk that has just become exhausted the time to free space. After that, the quorum gets all that is left.
func (s *Store) deferCatchUp() bool {
	return s.isDiskExhausted() && int64(s.options.Clock.Monotonic()) < s.fullDisk.deferralEnd.Load()
}

// checkOwnDisk refuses a submission of ownBytes that a majority has space for, but this leader may not. It hands over meanwhile.
func (s *Store) checkOwnDisk(shard uint32, ownBytes int64) error {
	if s.lacksSpaceFor(s.admittedBytes.Load() - ownBytes) {
		return status.Errorf(codes.Unavailable, "shard=%d has a leader whose disk is far below store.minimum_free_space", shard)
	}
	return nil
}

// checkLogWritable refuses even a revocation, which could only time out.
func (s *Store) checkLogWritable(shard uint32) error {
	if found := s.getReplica(shard); found != nil {
		if limits := found.retention.creditLimits.Load(); limits != nil && limits.committedBytes[DiskUseWholeReserve] == exhaustedLimit {
			return status.Errorf(codes.ResourceExhausted, "shard=%d accepts no write, because its stores have no disk space left", shard)
		}
	}
	return nil
}

// waitForSpace is a diskwait.Func. A write fails until the disk has been measured, since nothing could end a wait in Open.
func (s *Store) waitForSpace() bool {
	if s.ReportDisk() == nil {
		return false
	}
	now := s.options.Clock.Monotonic()
	if next := s.fullDisk.nextWarningTime.Load(); int64(now) >= next && s.fullDisk.nextWarningTime.CompareAndSwap(next, int64(now+spaceWarningInterval)) {
		s.options.Logger.Error("no space left on device, so the store's writes wait; add disk space", "data_directory", s.options.DataDirectory)
	}
	return s.waitForInterval(diskSampleInterval)
}

// waitForLogSpace is waitForSpace for the Raft log's writer.
func (s *Store) waitForLogSpace() bool {
	s.fullDisk.logWaitEnd.Store(int64(s.options.Clock.Monotonic() + 2*diskSampleInterval))
	return s.waitForSpace()
}

func (s *Store) isLogWaiting() bool {
	end := s.fullDisk.logWaitEnd.Load()
	return end != 0 && int64(s.options.Clock.Monotonic()) < end
}

// waitingStateMachine repeats an Apply that a full disk has refused, so that must be idempotent.
type waitingStateMachine struct {
	multiraft.StateMachine
	wait diskwait.Func
}

func (m waitingStateMachine) Apply(entries []multiraft.Entry, applied multiraft.AppliedState) error {
	return m.wait.Repeat(func() error { return m.StateMachine.Apply(entries, applied) })
}
