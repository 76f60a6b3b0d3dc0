package store

import (
	"time"

	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
)

// tickInterval is the period of roster checks.
const tickInterval = 40 * time.Millisecond

// runTicker ticks all led shards from one goroutine, so that an idle shard wakes no thread. See journal/idle-groups.md.
func (s *Store) runTicker() {
	ticker := clock.NewTicker(tickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-s.running.Done():
			return
		case <-ticker.C:
			ticker.Advance()
		}
		now := s.options.Clock.Monotonic()
		for _, running := range s.listLeaders() {
			running.tick(now)
		}
	}
}

func (s *Store) listLeaders() (leaders []*leader) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, r := range s.replicas {
		if running := r.leader.Load(); running != nil {
			leaders = append(leaders, running)
		}
	}
	return leaders
}

// tick never blocks. It leaves whatever may read the disk to the leader's own goroutine.
func (l *leader) tick(now time.Duration) {
	if !l.mutex.TryLock() {
		wakeup.Signal(l.tickDue)
		return
	}
	defer l.mutex.Unlock()
	if l.ctx.Err() != nil {
		return
	}
	l.discardAppliedEntries()
	l.prepareTick(now)
	if l.rosterChange != nil || l.sweepSchedule.isDue(now, l.overlay.ByteCount()) || !l.hasEvaluated && l.queue.getByteCounts() != [priorityCount]int{} {
		wakeup.Signal(l.tickDue)
	}
	l.hasEvaluated = false
}

// prepareTick is the part of a tick that performs no I/O. It may be repeated, and requires l.mutex.
func (l *leader) prepareTick(now time.Duration) {
	l.index.limitBytes = l.options.Topology.GetShardIndexLimit()
	l.index.decayRecentGrowth(now)
	if l.rosterChange == nil && !l.options.Topology.HasFinalContradiction(l.replica.shard) {
		l.rosterChange = l.publisher.ProposeRoster()
	}
}

// proposeRoster reports whether it has proposed a change. It requires l.mutex.
func (l *leader) proposeRoster() bool {
	l.prepareTick(l.options.Clock.Monotonic())
	// A contradicted history must not grow, or a recovery could prefer it to the vault's.
	if l.rosterChange == nil || l.options.Topology.HasFinalContradiction(l.replica.shard) {
		return false
	}
	outcome := registry.Outcome{Mutations: []*logentry.Mutation{l.rosterChange}}
	l.rosterChange = nil
	isProposed := l.proposeOwnEntry(func(registry.Reader, registry.Environment) (registry.Outcome, error) { return outcome, nil })
	if !isProposed {
		l.publisher.AbandonRoster()
	}
	return isProposed
}
