package store

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessaly/registry/internal/multiraft"
)

// roundInterval is the shortest time between the starts of two rounds while earlier proposals await their release.
// A write that overlaps no other never waits. See journal/write-path-cost.md.
const roundInterval = 2 * time.Millisecond

// maxRoundQueueBytes is the queue size from which a shard's own goroutine evaluates, in parallel with the
// rounds. It bounds how long one shard delays the others.
const maxRoundQueueBytes = 64 << 10

// roundScheduler proposes the small jobs of all led shards together, in rounds. The proposals of one round
// share their messages, their fsync and the wake-ups of every later stage, which cost more than the jobs.
type roundScheduler struct {
	// scheduled has a value after a leader was added.
	scheduled chan struct{}
	// unreleasedCount is the number of proposals whose jobs await their release.
	unreleasedCount atomic.Int64

	mutex   sync.Mutex
	leaders map[*leader]struct{}
}

func newRoundScheduler() *roundScheduler {
	return &roundScheduler{scheduled: make(chan struct{}, 1), leaders: make(map[*leader]struct{})}
}

// schedule has the leader's queued jobs proposed.
func (s *roundScheduler) schedule(target *leader) {
	byteCounts := target.queue.getByteCounts()
	if byteCounts[PriorityBackground] > 0 || byteCounts[PriorityRevocation]+byteCounts[PriorityWrite] >= maxRoundQueueBytes {
		sendSignal(target.handedOver)
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.leaders[target] = struct{}{}
	sendSignal(s.scheduled)
}

// run runs rounds until ctx ends.
func (s *roundScheduler) run(ctx context.Context, host *multiraft.Host) {
	var leaders []*leader
	var startTime time.Time
	for {
		select {
		case <-s.scheduled:
		case <-ctx.Done():
			return
		}
		if s.unreleasedCount.Load() > 0 {
			time.Sleep(roundInterval - time.Since(startTime))
		}
		startTime, leaders = time.Now(), s.takeLeaders(leaders[:0])
		runRound(leaders)
		host.Flush()
		clear(leaders)
	}
}

// takeLeaders appends the scheduled leaders to leaders, and clears the signal that they have caused.
func (s *roundScheduler) takeLeaders(leaders []*leader) []*leader {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for scheduled := range s.leaders {
		leaders = append(leaders, scheduled)
	}
	clear(s.leaders)
	select {
	case <-s.scheduled:
	default:
	}
	return leaders
}

// runRound evaluates for every leader first, so that the proposals follow each other without a gap.
func runRound(leaders []*leader) {
	drafts := make([]*draft, len(leaders))
	for index, scheduled := range leaders {
		if scheduled.mutex.TryLock() {
			drafts[index] = scheduled.evaluateQueuedJobs(maxRoundQueueBytes)
		} else {
			sendSignal(scheduled.handedOver)
		}
	}
	for index, scheduled := range leaders {
		if drafts[index] != nil {
			scheduled.proposeJobs(drafts[index])
			scheduled.mutex.Unlock()
		}
	}
}
