package store

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tessaly/registry/internal/admission/fanout"
	"github.com/tessaly/registry/internal/base/nonblocking"
	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/raft/multiraft"
	"github.com/tessaly/registry/internal/store/follow"
	"github.com/tessaly/registry/internal/transport"
)

// Without a fan-out interval, a write that overlaps no other never waits for its round. See journal/shared-links.md.
const (
	// roundInterval is the shortest time between the starts of two rounds while earlier proposals await their release.
	// revocationRoundInterval replaces it for a round that has a revocation. See journal/revocation-latency.md.
	roundInterval           = 3 * time.Millisecond
	revocationRoundInterval = 500 * time.Microsecond
	// A round without a revocation also waits for the release of the earlier ones, until maxRoundInterval. So rounds
	// follow the time of a commit, and share their frames with its replies. See journal/frames-per-write.md.
	maxRoundInterval = 2 * roundInterval
	// No write waits while rounds are idleRoundInterval apart on average, in bursts of up to idleRoundBurst.
	idleRoundInterval = 5 * time.Millisecond
	idleRoundBurst    = 4
)

// maxRoundQueueBytes is the queue size from which a shard's own goroutine evaluates, in parallel with the
// rounds. It bounds how long one shard delays the others.
const maxRoundQueueBytes = 64 << 10

// roundScheduler proposes the small jobs of all led shards together, in rounds. The proposals of one round
// share their messages, their fsync and the wake-ups of every later stage, which cost more than the jobs.
type roundScheduler struct {
	multiplexer *transport.Multiplexer
	host        *multiraft.Host
	hub         *follow.Hub
	timer       nonblocking.Timer

	mutex   sync.Mutex
	leaders map[*leader]struct{}
	// unreleasedCount counts the proposals whose jobs await their release, and a round that is due or running.
	unreleasedCount int
	isRunning       bool
	// isOverlapped is set if a leader of the next round was scheduled while unreleasedCount was positive.
	isOverlapped bool
	// hasRevocation is set if a leader of the next round has a queued revocation.
	hasRevocation bool
	// idleCredit is the time by which the rounds through the one at startTime were behind one per idleRoundInterval.
	startTime  time.Time
	idleCredit time.Duration
	// timerDelay is the time from startTime to the expiry of timer, or zero if that is not set.
	timerDelay time.Duration
}

// newRoundScheduler returns a scheduler whose timer the caller must close.
func newRoundScheduler(multiplexer *transport.Multiplexer, host *multiraft.Host, hub *follow.Hub) *roundScheduler {
	s := &roundScheduler{multiplexer: multiplexer, host: host, hub: hub, leaders: make(map[*leader]struct{})}
	s.timer = nonblocking.NewTimer(func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.timerDelay = 0
		s.startRoundIfDue()
	})
	return s
}

// schedule has the leader's queued jobs proposed.
func (s *roundScheduler) schedule(target *leader) {
	byteCounts := target.queue.getByteCounts()
	revocationBytes := byteCounts[PriorityRevocation] + byteCounts[PriorityRevocationBatch]
	if byteCounts[PriorityBackground] > 0 || revocationBytes+byteCounts[PriorityWrite]+byteCounts[PriorityBatch] >= maxRoundQueueBytes {
		wakeup.Signal(target.handedOver)
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.leaders[target], s.isOverlapped = struct{}{}, s.isOverlapped || s.unreleasedCount > 0
	s.hasRevocation = s.hasRevocation || revocationBytes > 0
	s.startRoundIfDue()
}

// addUnreleased changes the number of proposals whose jobs await their release.
func (s *roundScheduler) addUnreleased(count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unreleasedCount += count; s.unreleasedCount == 0 {
		s.startRoundIfDue()
	}
}

// startRoundIfDue sets the timer otherwise. It requires s.mutex.
func (s *roundScheduler) startRoundIfDue() {
	if s.isRunning || len(s.leaders) == 0 {
		return
	}
	now := time.Now()
	elapsed := min(now.Sub(s.startTime), max(idleRoundBurst*idleRoundInterval, fanout.MaxInterval))
	credit := min(s.idleCredit+elapsed, idleRoundBurst*idleRoundInterval)
	interval := max(s.hub.GetFanOutInterval(), s.computeInterval(credit))
	if elapsed < interval {
		if s.timerDelay != interval {
			s.timerDelay = interval
			s.timer.Reset(interval - elapsed)
		}
		return
	}
	if s.timerDelay != 0 {
		s.timerDelay = 0
		s.timer.Stop()
	}
	s.startTime, s.idleCredit, s.isRunning = now, max(credit-idleRoundInterval, 0), true
	s.unreleasedCount++
	s.multiplexer.Post(s.runRound)
}

// computeInterval returns the shortest time between the last round and the next. It requires s.mutex.
func (s *roundScheduler) computeInterval(idleCredit time.Duration) time.Duration {
	switch {
	case !s.isOverlapped || idleCredit >= idleRoundInterval:
		return 0
	case s.hasRevocation:
		return revocationRoundInterval
	case s.unreleasedCount > 0:
		return maxRoundInterval
	default:
		return roundInterval
	}
}

func (s *roundScheduler) takeLeaders() []*leader {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	leaders := slices.AppendSeq(make([]*leader, 0, len(s.leaders)), maps.Keys(s.leaders))
	clear(s.leaders)
	s.isOverlapped, s.hasRevocation = false, false
	return leaders
}

func (s *roundScheduler) finishRound() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isRunning = false
	s.unreleasedCount--
	s.startRoundIfDue()
}

// runRound evaluates for every leader first, so that the proposals follow each other without a gap.
func (s *roundScheduler) runRound() {
	defer s.finishRound()
	leaders := s.takeLeaders()
	proposals := make([]*pendingProposal, len(leaders))
	for index, scheduled := range leaders {
		if scheduled.mutex.TryLock() {
			proposals[index] = scheduled.evaluateQueuedJobs(maxRoundQueueBytes)
		} else {
			wakeup.Signal(scheduled.handedOver)
		}
	}
	// A slow evaluation may have outlasted the round's own cork.
	defer s.multiplexer.Cork().Release()
	s.hub.DispatchRound(func() {
		for index, scheduled := range leaders {
			if proposals[index] != nil {
				scheduled.proposeJobs(proposals[index])
				scheduled.mutex.Unlock()
			}
		}
		s.host.Flush()
	})
}

// HasPendingAcknowledgement is multiraft.Host.HasPendingAcknowledgement.
func (s *Store) HasPendingAcknowledgement(storeID uint64) bool {
	return s.host.HasPendingAcknowledgement(storeID)
}
