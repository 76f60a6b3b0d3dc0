package store

import (
	"sync/atomic"
	"time"
)

// A machine that resumes from a snapshot of its memory restarts no process, and only its clock shows the gap. A pause and a forward
// step of the clock look the same, so all of them start the cold-start wait again. See journal/bug-memory-snapshot-skips-the-wait.md.

const (
	minTimeGap           = 3 * time.Second
	timeGapCheckInterval = 100 * time.Millisecond
	// epochTimeTolerance covers the skew between this store and the node that has chosen an epoch. No epoch serves that soon.
	epochTimeTolerance = time.Second
)

// timeGapDetector is safe for concurrent use.
type timeGapDetector struct {
	// checkTime is the wall time of the last check in Unix nanoseconds, or zero if there has been none.
	checkTime atomic.Int64
	// checkCount counts the checks, and so does not grow during a pause.
	checkCount atomic.Int64
	// runStart is nil until the first check.
	runStart atomic.Pointer[runStart]
}

// runStart describes the start of the process, or the end of its last gap. It is immutable.
type runStart struct {
	monotonicTime   time.Duration
	topologyVersion uint64
}

// hasRunSinceEpoch reports whether the process has run without a gap since a node chose epoch, which is a topology version and
// a Unix time in microseconds. The version needs no clock, but the store may have received it from a backup.
func (s *Store) hasRunSinceEpoch(epoch uint64) bool {
	start := s.timeGaps.runStart.Load()
	if start == nil || start.topologyVersion >= epoch {
		return false
	}
	epochAge := time.Duration(s.options.MajorityTime.ReadForWrites().Earliest - time.UnixMicro(int64(epoch)).UnixNano())
	return s.options.Clock.Monotonic()-start.monotonicTime+epochTimeTolerance >= epochAge
}

// hasTimeGap is true from a gap until checkTimeGap has handled it. Every answer reads it, so none precedes that.
func (s *Store) hasTimeGap() bool {
	return s.options.ArchiveCopyCount > 0 && s.timeGaps.endsGap(s.options.Clock.UnixNano())
}

func (d *timeGapDetector) endsGap(now int64) bool {
	checkTime := d.checkTime.Load()
	return checkTime != 0 && time.Duration(now-checkTime) >= minTimeGap
}

// getRunningTime returns how long the store has been able to receive the reports of the vault.
func (s *Store) getRunningTime() time.Duration {
	return time.Duration(s.timeGaps.checkCount.Load()) * timeGapCheckInterval
}

// runTimeGapChecks does no I/O, so that a stalled disk does not pass for a gap.
func (s *Store) runTimeGapChecks() {
	for isRunning := s.options.ArchiveCopyCount > 0; isRunning; isRunning = s.waitForInterval(timeGapCheckInterval) {
		s.checkTimeGap()
	}
}

func (s *Store) checkTimeGap() {
	now := s.options.Clock.UnixNano()
	isGap := s.timeGaps.endsGap(now)
	if isGap || s.timeGaps.runStart.Load() == nil {
		s.timeGaps.runStart.Store(&runStart{monotonicTime: s.options.Clock.Monotonic(), topologyVersion: s.options.Topology.Get().GetVersion()})
	}
	if isGap {
		s.copyReports.expireHeads(func(uint32) bool { return true })
		for _, r := range s.listReplicas() {
			r.startColdStartWait(causeTimeGap)
		}
		go s.options.Logger.Warn("the process was paused or its clock has stepped, so the replicas prove their history again",
			"gap", time.Duration(now-s.timeGaps.checkTime.Load()))
	}
	s.timeGaps.checkTime.Store(now)
	s.timeGaps.checkCount.Add(1)
}
