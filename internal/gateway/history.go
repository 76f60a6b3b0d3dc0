package gateway

import (
	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
)

// observedHistory is what a gateway knows to be committed in a shard's current epoch. It outlasts the index, so that no
// reload returns to an earlier state. The shard's mutex guards it.
type observedHistory struct {
	// sequence is that of the last index that was unloaded.
	sequence uint64
	// latestCommitTime is the latest of all received entries, and so an upper bound of the one at sequence.
	latestCommitTime int64
	// isContradicted is set once a confirmed leader has reported that it lacks the entry at sequence.
	isContradicted bool
}

// getObservedHistory also returns the epoch that it belongs to.
func (s *shard) getObservedHistory() (observedHistory, uint64) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.observed, s.epoch
}

// hasFutureCommitTime reports whether a commit time was ahead of the clocks at the last message, or is ahead of now. That follows
// their correction, and a replica's last commit time then does not show its age.
func (s *shard) hasFutureCommitTime(now int64) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.observed.latestCommitTime > min(now, s.messageTime.Latest)+2*int64(clock.MaxSkew)
}

func (w observedHistory) getPosition() *logentry.Position {
	return &logentry.Position{Sequence: w.sequence, CommitTime: w.latestCommitTime}
}

// isExcludedBy takes the first chunk of a snapshot. Only a snapshot of the same epoch is evidence.
func (w observedHistory) isExcludedBy(first *nodepb.SnapshotChunk) bool {
	return first.GetPosition().Excludes(w.getPosition()) || first.GetDiscontinuities().Excludes(w.getPosition())
}

// isStopped reports whether the shard needs a recovery, and passes on a leader's report that it does.
func (l *snapshotLoader) isStopped(target *shard) bool {
	observed, epoch := target.getObservedHistory()
	if observed.isContradicted {
		l.reportContradiction(target.number, epoch, observed.getPosition())
	}
	return observed.isContradicted || l.options.Topology.HasFinalContradiction(target.number)
}

// reportContradiction stops the shard on every node.
func (l *snapshotLoader) reportContradiction(shard uint32, epoch uint64, known *logentry.Position) {
	cache := l.options.Topology
	if cache.HasFinalContradiction(shard) || cache.GetShardEpoch(shard) != epoch {
		return
	}
	observer := "gateway:" + l.options.Credentials.Identity().Name
	err := cache.RecordContradictions(observer, []*nodepb.Contradiction{{Shard: shard, Epoch: epoch, Witness: observer, CommitTime: known.CommitTime}})
	l.options.Logger.Error("the stores' history lacks committed writes, so the shard stops until a recovery", "shard", shard, "epoch", epoch, "sequence", known.Sequence, "write_error", err)
}
