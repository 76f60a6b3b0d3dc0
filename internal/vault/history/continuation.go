package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// CheckReplicaPosition returns ErrFork if a committed position of the live cluster contradicts the archive, and nil if
// it agrees or the archive cannot tell. The position needs no hash. It reads only the index.
func (r *Reader) CheckReplicaPosition(position *logentry.Position) error {
	state, sequence := r.GetState(), position.GetSequence()
	head := getHead(state)
	if sequence == 0 {
		return nil
	}
	// Sequences and commit times increase together, so this needs no entry, and covers gaps and expired history.
	if (sequence > head.GetSequence()) != (position.GetCommitTime() > head.GetCommitTime()) {
		return fmt.Errorf("%w: the cluster has sequence=%d commit_time=%s, and the archive sequence=%d commit_time=%s", ErrFork,
			sequence, formatTime(position.GetCommitTime()), head.GetSequence(), formatTime(head.GetCommitTime()))
	}
	extent := findExtent(state, sequence)
	if extent == nil || sequence < getEpochStart(state) {
		return nil
	}
	archived := findBound(state, sequence)
	if archived == nil {
		archived = r.recent.findPosition(extent.GetLast(), sequence)
	}
	switch {
	case archived != nil && len(position.GetHash()) > 0:
		return checkSamePosition(position, archived)
	case sequence == extent.GetAfter().GetSequence():
		return nil // The end of a gap may have only an upper bound of its commit time.
	}
	commitTime, err := r.GetCommitTime(sequence)
	if err == nil && commitTime != position.GetCommitTime() {
		return fmt.Errorf("%w: sequence=%d has commit_time=%s, expected %s", ErrFork, sequence, formatTime(position.GetCommitTime()), formatTime(commitTime))
	}
	return nil
}

// GetEpochStart returns the sequence from which the newest epoch is archived, which is zero for the first.
func (r *Reader) GetEpochStart() uint64 { return getEpochStart(r.GetState()) }

func getEpochStart(state *vaultpb.ShardState) (sequence uint64) {
	for _, epoch := range state.GetEpochs() {
		sequence = epoch.GetSequence()
	}
	return sequence
}

// lineage names the history that a state belongs to. No entry after the first changes it.
type lineage struct {
	// origin is the value of the KindOrigin row.
	origin   []byte
	recovery logentry.RecoveryRow
	// discontinuities is no part of the name, and is set only from an image.
	discontinuities logentry.DiscontinuitiesRow
}

func (l *lineage) addRow(key, value []byte) error {
	switch {
	case bytes.Equal(key, logentry.SingletonKey(logentry.KindOrigin)):
		l.origin = bytes.Clone(value)
	case bytes.Equal(key, logentry.SingletonKey(logentry.KindRecovery)):
		return l.recovery.UnmarshalVT(value)
	case bytes.Equal(key, logentry.SingletonKey(logentry.KindDiscontinuities)):
		return l.discontinuities.UnmarshalVT(value)
	}
	return nil
}

// observeRows passes on rows, and sets l from them.
func (l *lineage) observeRows(rows RowBatches) RowBatches {
	return func(yield func([]*logentry.Row, error) bool) {
		for batch, err := range rows {
			for _, row := range batch {
				err = errors.Join(err, l.addRow(row.GetKey(), row.GetValue()))
			}
			if !yield(batch, err) {
				return
			}
		}
	}
}

// differsFrom is false if other is nil.
func (l *lineage) differsFrom(other *lineage) bool {
	return other != nil && (l.recovery.GetEpoch() != other.recovery.GetEpoch() || !bytes.Equal(l.origin, other.origin))
}

// ReadRecovery returns the recovery row at a restorable sequence. It is empty if no recovery precedes that.
func (r *Reader) ReadRecovery(ctx context.Context, sequence uint64) (*logentry.RecoveryRow, error) {
	row := new(logentry.RecoveryRow)
	version, found, err := r.GetVersion(ctx, logentry.SingletonKey(logentry.KindRecovery), sequence)
	if found {
		err = row.UnmarshalVT(version.Value)
	}
	return row, err
}

// readLineage returns nil if no state of the newest epoch is restorable.
func (r *Reader) readLineage(ctx context.Context) (*lineage, error) {
	state := r.GetState()
	intervals := listIntervals(state)
	if len(intervals) == 0 || intervals[len(intervals)-1].LastSequence < getEpochStart(state) {
		return nil, nil
	}
	archived := new(lineage)
	for _, kind := range []logentry.Kind{logentry.KindRecovery, logentry.KindOrigin} {
		version, found, err := r.GetVersion(ctx, logentry.SingletonKey(kind), intervals[len(intervals)-1].LastSequence)
		if found {
			err = archived.addRow(version.Key, version.Value)
		}
		if err != nil {
			return nil, fmt.Errorf("read lineage: kind=%#x: %w", kind, err)
		}
	}
	return archived, nil
}

// CheckLineage returns ErrFork unless a store's state continues the archive. rows are its logentry.LineageKinds at position.
func (r *Reader) CheckLineage(ctx context.Context, position *logentry.Position, rows []*logentry.Row) error {
	for _, err := range r.requireContinuation(ctx, func(yield func([]*logentry.Row, error) bool) { yield(rows, nil) }) {
		if err != nil {
			return err
		}
	}
	return r.CheckReplicaPosition(position)
}

// requireContinuation passes on the rows of a store's image, and ends them with ErrFork if they are of another epoch
// or cluster than the archive, or follow a rollback. No hash connects an image beyond the head with the head, so only its rows can tell.
func (r *Reader) requireContinuation(ctx context.Context, rows RowBatches) RowBatches {
	head := r.GetHead().GetSequence()
	if head == 0 {
		return rows
	}
	return NewScan(func(emit func([]*logentry.Row) error) error {
		archived, err := r.readLineage(ctx)
		if err != nil {
			return err
		}
		var offered lineage
		for batch, err := range offered.observeRows(rows) {
			if start := offered.recovery.GetStartSequence(); err == nil && start > head {
				err = fmt.Errorf("%w: the cluster has started epoch=%d at sequence=%d, and no vault operator has opened it", ErrFork, offered.recovery.GetEpoch(), start)
			}
			if err == nil {
				err = emit(batch)
			}
			if err != nil {
				return err
			}
		}
		if offered.differsFrom(archived) {
			return fmt.Errorf("%w: the cluster has epoch=%d origin=%x, expected %d and %x", ErrFork,
				offered.recovery.GetEpoch(), offered.origin, archived.recovery.GetEpoch(), archived.origin)
		}
		if offered.discontinuities.Excludes(r.GetHead()) {
			return fmt.Errorf("%w: the cluster has continued from a position before sequence=%d", ErrFork, head)
		}
		return nil
	})
}
