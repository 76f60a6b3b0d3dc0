package gateway

import (
	"fmt"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
)

// witnessedHistory is what a gateway knows to be committed in a shard's current epoch. It outlasts the index, so that no
// reload returns to an earlier state. The shard's mutex guards it.
type witnessedHistory struct {
	// sequence is that of the last index that was unloaded.
	sequence uint64
	// latestCommitTime is the latest of all received entries, and so an upper bound of the one at sequence.
	latestCommitTime int64
	// isContradicted is set once a confirmed leader has reported that it lacks the entry at sequence.
	isContradicted bool
}

// getWitnessedHistory also returns the epoch that it belongs to.
func (s *shard) getWitnessedHistory() (witnessedHistory, uint64) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.witnessed, s.epoch
}

// checkHistory fails if the stores lack an entry that the gateway knows to be committed, and then stops the shard on every
// node. It also fails if first, the first chunk of a snapshot or nil, comes from a replica that has not applied that entry yet.
func (l *snapshotLoader) checkHistory(target *shard, first *nodepb.SnapshotChunk) error {
	witnessed, epoch := target.getWitnessedHistory()
	known := &logentry.Position{Sequence: witnessed.sequence, CommitTime: witnessed.latestCommitTime}
	if witnessed.isContradicted || first.GetPosition().Excludes(known) || first.GetDiscontinuities().Excludes(known) {
		l.reportContradiction(target.number, epoch, known)
		return fmt.Errorf("the stores' history lacks committed sequence=%d", known.Sequence)
	}
	if sequence := first.GetPosition().GetSequence(); first != nil && sequence < known.Sequence {
		return fmt.Errorf("snapshot has sequence=%d, expected at least %d", sequence, known.Sequence)
	}
	return nil
}

func (l *snapshotLoader) reportContradiction(shard uint32, epoch uint64, known *logentry.Position) {
	cache := l.options.Topology
	if cache.HasFinalContradiction(shard) || cache.GetShardEpoch(shard) != epoch {
		return
	}
	witness := "gateway:" + l.options.Credentials.Identity().Name
	err := cache.RecordContradictions(witness, []*nodepb.Contradiction{{Shard: shard, Epoch: epoch, Witness: witness, CommitTime: known.CommitTime}})
	l.options.Logger.Error("the stores' history lacks committed writes, so the shard stops until a recovery", "shard", shard, "epoch", epoch, "sequence", known.Sequence, "write_error", err)
}
