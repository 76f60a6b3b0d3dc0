package store

import (
	"fmt"
	"time"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/topology"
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

// recordDiscontinuity adds mutations to outcome if its entry, which follows previous, is a logentry.Discontinuity.
func (l *leader) recordDiscontinuity(reader registry.Reader, previous *logentry.Position, commitTime int64, outcome *registry.Outcome) error {
	if previous.GetSequence() != l.inheritedSequence && time.Duration(commitTime-previous.GetCommitTime()) < minDiscontinuityInterval {
		return nil
	}
	row, err := readDiscontinuities(reader)
	if err != nil {
		return err
	}
	if dropped := row.AddDiscontinuity(previous, commitTime); dropped != nil && topology.IsUpgraded(l.replica.store.options.Topology.Get()) {
		kept := &logentry.DiscontinuitiesRow{Discontinuities: []*logentry.Discontinuity{dropped}}
		if err := putDiscontinuities(outcome, logentry.DroppedDiscontinuityKey(dropped.GetSequence()), kept); err != nil {
			return err
		}
	}
	return putDiscontinuities(outcome, logentry.SingletonKey(logentry.KindDiscontinuities), row)
}

func isDiscontinuityKind(kind logentry.Kind) bool {
	return kind == logentry.KindDiscontinuities || kind == logentry.KindDroppedDiscontinuity
}

func putDiscontinuities(outcome *registry.Outcome, key []byte, row *logentry.DiscontinuitiesRow) error {
	value, err := row.MarshalVT()
	outcome.Mutations = append(outcome.Mutations, &logentry.Mutation{Key: key, Value: value})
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
		row, err := b.readOwnDiscontinuities()
		if err != nil {
			return 0, err
		}
		shared = row.FindPositionBefore(b.ContradictedTime)
	}
	b.recovery.SourceEnd.DivergedSequence = shared.GetSequence() + 1
	return shared.GetCommitTime(), nil
}

// findEarliestRollbackTime returns the earliest time to which the store's history may have been rolled back without a write since,
// or at most sharedTime. A shard commits idle entries during its cold-start wait, so their times prove nothing.
func (b *epochBuilder) findEarliestRollbackTime(sharedTime int64) (int64, error) {
	lastWrite, err := b.findLastWrite()
	if err != nil {
		return 0, err
	}
	row, err := b.readOwnDiscontinuities()
	for _, listed := range row.GetDiscontinuities() {
		if listed.GetSequence() > lastWrite {
			sharedTime = min(sharedTime, listed.GetPreviousCommitTime())
		}
	}
	return sharedTime, err
}

func (b *epochBuilder) readOwnDiscontinuities() (*logentry.DiscontinuitiesRow, error) {
	value, err := b.readOwnRow(logentry.SingletonKey(logentry.KindDiscontinuities))
	if err != nil {
		return nil, err
	}
	return decodeDiscontinuities(value)
}
