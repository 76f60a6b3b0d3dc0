package store

import (
	"time"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
)

const (
	// idleInterval is the period of sweep steps while no rows are due. A step commits an entry even if it is empty,
	// which tells readers and the vault that the shard is idle and not lagging.
	idleInterval = time.Second
	// The idle steps of alignedShardCount consecutive shards are due in the same tick, and so share their messages and fsyncs.
	alignedShardCount = 48
	// During a backlog, the period starts at maxBacklogInterval and is divided by one plus the backlog's age in seconds.
	maxBacklogInterval, minBacklogInterval = 40 * time.Millisecond, 5 * time.Millisecond
	// sweepDebtPercent is how many records the sweep removes during a backlog for 100 that writes add.
	sweepDebtPercent = 150
	// maxSweepDebt exceeds the debt of a proposal of targetProposalBytes, so one step after each proposal keeps up.
	maxSweepDebt = 16 * registry.MaxSweepRecords
)

// sweepSchedule decides when a leader takes a sweep step. During a backlog, writes owe more sweeping than they will cause, and
// that debt precedes further writes. So the sweep outruns them at any rate. See journal/sweep-rate.md. The zero value is due.
type sweepSchedule struct {
	nextTime         time.Duration
	hasBacklog       bool
	backlogStartTime time.Duration
	// addedCount is the number of records that were added during the backlog since the last step.
	addedCount int
	// phase shifts the instants at which idle steps are due.
	phase time.Duration
}

// recordEntry counts the rows that a later step must remove.
func (s *sweepSchedule) recordEntry(entry *logentry.Entry) {
	if !s.hasBacklog {
		return
	}
	for _, mutation := range entry.GetMutations() {
		kind := logentry.KindOf(mutation.GetKey())
		if mutation.GetType() == logentry.MutationType_MUTATION_TYPE_PUT &&
			(kind == logentry.KindTokenMarker || kind == logentry.KindTokenRevocation || kind == logentry.KindDeletedAccount) {
			s.addedCount++
		}
	}
}

// getDebt returns the number of records that the next step must remove.
func (s *sweepSchedule) getDebt() int { return min(s.addedCount*sweepDebtPercent/100, maxSweepDebt) }

// isOwed reports whether the debt fills a step.
func (s *sweepSchedule) isOwed() bool { return s.getDebt() >= registry.MaxSweepRecords }

// isDue takes the size of the shard's unapplied entries. Writes may keep that at their own limit, so an owed step has a
// higher one, which still leaves room for revocations.
func (s *sweepSchedule) isDue(now time.Duration, inFlightBytes int) bool {
	if s.isOwed() {
		return inFlightBytes < (maxInFlightBytes[PriorityWrite]+maxInFlightBytes[PriorityRevocation])/2
	}
	return now >= s.nextTime && inFlightBytes < maxInFlightBytes[PriorityBackground]
}

// recordStep schedules the step after one that began at now.
func (s *sweepSchedule) recordStep(now time.Duration, hasMore bool) {
	if !s.hasBacklog {
		s.backlogStartTime = now
	}
	interval := idleInterval - (now+s.phase)%idleInterval
	if hasMore {
		interval = max(maxBacklogInterval/(1+(now-s.backlogStartTime)/time.Second), minBacklogInterval)
	}
	s.nextTime, s.hasBacklog, s.addedCount = now+interval, hasMore, 0
}

// proposeSweepStep proposes a step if one is due. It sets backlogTimer if the next one must not wait for a tick.
func (l *leader) proposeSweepStep(backlogTimer *time.Timer) {
	now := l.options.Clock.Monotonic()
	// A contradicted history must not grow, or a recovery could prefer it to the vault's.
	if !l.sweepSchedule.isDue(now, l.overlay.ByteCount()) || l.options.Topology.HasFinalContradiction(l.replica.shard) {
		return
	}
	hasMore := false
	l.proposeOwnEntry(func(reader registry.Reader, environment registry.Environment) (outcome registry.Outcome, err error) {
		isShortOfSpace, _, _ := l.options.GetSpaceShortage(GetGroup(l.replica.shard))
		l.sweeper.IsShortOfCapacity = isShortOfSpace || now < time.Duration(l.replica.earlySweepEndTime.Load())
		l.sweeper.OwedRecordCount = l.sweepSchedule.getDebt()
		outcome, hasMore, err = l.sweeper.Step(reader, environment, now)
		return outcome, err
	})
	if l.sweepSchedule.recordStep(now, hasMore); hasMore {
		backlogTimer.Reset(l.sweepSchedule.nextTime - now)
	}
}
