package store

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/store/statedb"
)

// A leader that was rolled back may lack a revocation that only this replica has. So a replica gives up its state, for a snapshot
// or after a move, only if the group's history includes its own. See journal/bug-move-deleted-the-intact-replica.md.

// ownHistory describes a replica's committed history, also the part that is only in its log.
type ownHistory struct {
	// commitIndex is at least the Raft index of position.
	commitIndex uint64
	position    *logentry.Position
	// commitTimes is keyed by sequence, and has at least every discontinuity.
	commitTimes map[uint64]int64
}

func (r *replica) readOwnHistory() (*ownHistory, error) {
	// A recovery may retire the replica while it receives a snapshot, and readSurvivingLog would then wait for its own caller.
	log, err := r.readCurrentLog()
	if err != nil {
		return nil, err
	}
	own := &ownHistory{commitIndex: r.raft.Status().CommitIndex, position: log.committed, commitTimes: map[uint64]int64{}}
	for _, entry := range log.entries {
		own.commitTimes[entry.GetSequence()] = entry.GetCommitTime()
	}
	if log.applied.GetPosition().GetSequence() == 0 {
		return own, nil
	}
	discontinuities, err := r.readAllDiscontinuities()
	for _, listed := range discontinuities.GetDiscontinuities() {
		own.commitTimes[listed.GetSequence()] = listed.GetCommitTime()
	}
	return own, err
}

// isExcludedByEnd judges the end of a history that has reached commitIndex.
func (h *ownHistory) isExcludedByEnd(end *logentry.Position) bool {
	if end.GetSequence() <= h.position.GetSequence() {
		return !bytes.Equal(end.GetHash(), h.position.GetHash())
	}
	return h.position.Excludes(end)
}

// isExcludedBy judges discontinuities of a history that has reached commitIndex. That history has left this one if it has a
// discontinuity at a sequence where this one has none, whatever the clocks read, or if it reached a later sequence at an earlier time.
func (h *ownHistory) isExcludedBy(discontinuities ...*logentry.Discontinuity) bool {
	for _, listed := range discontinuities {
		if listed.GetSequence() <= h.position.GetSequence() && h.commitTimes[listed.GetSequence()] != listed.GetCommitTime() ||
			h.position.Excludes(&logentry.Position{Sequence: listed.GetSequence() - 1, CommitTime: listed.GetPreviousCommitTime()}) {
			return true
		}
	}
	return false
}

// markDiverged stops the replica, and returns the evidence.
func (r *replica) markDiverged(source string, own *ownHistory) error {
	err := fmt.Errorf("the history of %s excludes the committed sequence=%d", source, own.position.GetSequence())
	r.raft.MarkDiverged(err)
	return err
}

// checkSnapshotHistory stops the replica if a chunk of a snapshot at index shows a history without own.
func (r *replica) checkSnapshotHistory(own *ownHistory, index uint64, chunk *nodepb.SnapshotChunk) error {
	// Raft ignores a snapshot below the commit index.
	if own.position.GetSequence() == 0 || index < own.commitIndex {
		return nil
	}
	if r.store.options.Topology.IsContradicted(r.shard) {
		return fmt.Errorf("shard=%d is contradicted, so the replica may have writes that the snapshot lacks", r.shard)
	}
	isExcluded := chunk.GetPosition() != nil && own.isExcludedByEnd(chunk.GetPosition())
	for _, row := range chunk.GetRows() {
		if len(row.GetKey()) > 0 && isDiscontinuityKind(logentry.KindOf(row.GetKey())) {
			discontinuities, err := decodeDiscontinuities(row.GetValue())
			if err != nil {
				return err
			}
			isExcluded = isExcluded || own.isExcludedBy(discontinuities.GetDiscontinuities()...)
		}
	}
	if isExcluded {
		return r.markDiverged("the leader's snapshot", own)
	}
	return nil
}

// CheckReplicaRedundant returns nil if the shard's replica may be deleted. compare returns another store's result of
// CompareReplica, or nil if that store is of format level 5. If it shows another history, the replica stops.
func (s *Store) CheckReplicaRedundant(shard uint32, compare func(*nodepb.ComparedReplica) (*nodepb.ReplicaComparison, error)) error {
	r := s.getReplica(shard)
	if r == nil {
		return nil
	}
	if r.raft.Status().Diverged || s.options.Topology.IsContradicted(shard) {
		return fmt.Errorf("the replica of shard=%d is diverged or contradicted, so it may have writes that no other has", shard)
	}
	own, err := r.readOwnHistory()
	if err != nil || own.position.GetSequence() == 0 {
		return err
	}
	comparison, err := compare(&nodepb.ComparedReplica{Shard: shard, CommitIndex: own.commitIndex, Position: own.position})
	if comparison.GetLacksPosition() || own.isExcludedBy(comparison.GetDiscontinuities()...) {
		return r.markDiverged("the group", own)
	}
	return err
}

// CompareReplica compares another store's replica with this store's. It fails until that has reached the other's commit index.
func (s *Store) CompareReplica(other *nodepb.ComparedReplica) (*nodepb.ReplicaComparison, error) {
	r, err := s.findReplica(other.GetShard())
	if err != nil {
		return nil, err
	}
	if index := r.applier.applied.get().GetIndex(); index < other.GetCommitIndex() {
		return nil, fmt.Errorf("shard=%d has applied_index=%d, expected at least %d", r.shard, index, other.GetCommitIndex())
	}
	isIncluded, err := r.includesPosition(other.GetPosition())
	if err != nil {
		return nil, err
	}
	discontinuities, err := r.readAllDiscontinuities()
	return &nodepb.ReplicaComparison{LacksPosition: !isIncluded, Discontinuities: discontinuities.ListAdjacent(other.GetPosition().GetSequence())}, err
}

// readAllDiscontinuities includes those that the singleton row has dropped, so they are not in order. The replica may be unverified.
func (r *replica) readAllDiscontinuities() (all *logentry.DiscontinuitiesRow, err error) {
	err = r.store.readUnverifiedView(r.shard, func(view *statedb.View) error {
		if all, err = readDiscontinuities(view); err != nil {
			return err
		}
		var decodeErr error
		kind := logentry.KindDroppedDiscontinuity
		scanErr := view.Scan(logentry.SingletonKey(kind), logentry.SingletonKey(kind+1), func(_, value []byte) bool {
			// Decoding appends to the list.
			decodeErr = all.UnmarshalVT(value)
			return decodeErr == nil
		})
		return errors.Join(scanErr, decodeErr)
	})
	return all, err
}
