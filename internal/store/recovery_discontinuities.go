package store

import (
	"bytes"
	"fmt"
	"time"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
)

// minDiscontinuityInterval is the time without an entry after which a leader may have been restored with its memory.
const minDiscontinuityInterval = 3 * idleInterval

func readDiscontinuities(reader registry.Reader) (*logentry.DiscontinuitiesRow, error) {
	value, _, err := reader.Get(logentry.SingletonKey(logentry.KindDiscontinuities))
	if err != nil {
		return nil, err
	}
	return decodeDiscontinuities(value)
}

func decodeDiscontinuities(value []byte) (*logentry.DiscontinuitiesRow, error) {
	row := new(logentry.DiscontinuitiesRow)
	if err := row.UnmarshalVT(value); err != nil {
		return nil, fmt.Errorf("decode discontinuities: %w", err)
	}
	return row, nil
}

// recordDiscontinuity adds a mutation to outcome if its entry, which follows previous, is a logentry.Discontinuity.
func (l *leader) recordDiscontinuity(reader registry.Reader, previous *logentry.Position, commitTime int64, outcome *registry.Outcome) error {
	if previous.GetSequence() != l.inheritedSequence && time.Duration(commitTime-previous.GetCommitTime()) < minDiscontinuityInterval {
		return nil
	}
	row, err := readDiscontinuities(reader)
	if err != nil {
		return err
	}
	row.AddDiscontinuity(previous, commitTime)
	value, err := row.MarshalVT()
	outcome.Mutations = append(outcome.Mutations, &logentry.Mutation{Key: logentry.SingletonKey(logentry.KindDiscontinuities), Value: value})
	return err
}

// checkSnapshotHistory stops the replica if a chunk of the leader's snapshot shows a history without the replica's committed
// entries. The leader was then rolled back, and installing the snapshot could delete the only copy of a revocation.
func (r *replica) checkSnapshotHistory(chunk *nodepb.SnapshotChunk) error {
	own, key := r.committed.Load().GetPosition(), logentry.SingletonKey(logentry.KindDiscontinuities)
	isExcluded := chunk.GetPosition().Excludes(own)
	for _, row := range chunk.GetRows() {
		if bytes.Equal(row.GetKey(), key) {
			discontinuities, err := decodeDiscontinuities(row.GetValue())
			if err != nil {
				return err
			}
			isExcluded = isExcluded || discontinuities.Excludes(own)
		}
	}
	if !isExcluded || own.GetSequence() == 0 {
		return nil
	}
	err := fmt.Errorf("the history of the leader's snapshot excludes the committed sequence=%d", own.GetSequence())
	r.raft.MarkDiverged(err)
	return err
}

// recordDivergence notes in the recovery where the store's history, which ends at own, may have left that of an observer. It returns
// the time of the last entry that both are known to have.
func (b *epochBuilder) recordDivergence(own *logentry.HistoryEnd) (sharedTime int64, err error) {
	shared := &logentry.Position{Sequence: own.GetCommittedSequence(), CommitTime: own.GetCommittedTime()}
	if b.ContradictedTime == 0 {
		return shared.GetCommitTime(), nil
	}
	if shared.GetCommitTime() >= b.ContradictedTime {
		value, err := b.readOwnRow(logentry.SingletonKey(logentry.KindDiscontinuities))
		if err != nil {
			return 0, err
		}
		row, err := decodeDiscontinuities(value)
		if err != nil {
			return 0, err
		}
		shared = row.FindPositionBefore(b.ContradictedTime)
	}
	b.recovery.SourceEnd.DivergedSequence = shared.GetSequence() + 1
	return shared.GetCommitTime(), nil
}
