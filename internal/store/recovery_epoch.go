package store

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/raft/multiraft"
	"github.com/tessaly/registry/internal/store/storepb"
)

// ErrNoSurvivingState reports that neither the store nor the vault has any state of a shard.
var ErrNoSurvivingState = errors.New("no state survives")

// EpochStart describes the new epoch of a shard whose seed is this store.
type EpochStart struct {
	Shard  uint32
	Epoch  uint64
	Voters []uint64
	// StoreName and StartedBy are recorded in the recovery row.
	StoreName, StartedBy string
	// FenceDelay is how long a leader of the earlier epoch may go on granting leases.
	FenceDelay time.Duration
	// Archived is nil if the vault takes no part.
	Archived     *ArchivedState
	ExpectsVault bool
	// IsTrusted ends the quarantine once each of UnconfirmedVoters has shown that it has no further write.
	IsTrusted         bool
	UnconfirmedVoters []uint64
	// ContradictedTime is that of nodepb.PendingRecovery.
	ContradictedTime int64
	// MayBeRolledBack is set if a replica of the shard has not ended its cold-start wait.
	MayBeRolledBack bool
	// KeepTransition, if set, receives the transition if the store's own state is used. It suits the voters whose logs
	// reach ShortestLogIndex.
	KeepTransition   func(*EpochTransition)
	ShortestLogIndex uint64
}

// ArchivedState is a vault copy's offer.
type ArchivedState struct {
	Copy string
	// Epoch is that of Position.
	Epoch uint64
	// Position is nil if the copy has no state. Head is the newest position that it knows.
	Position, Head *logentry.Position
	// Rows yields the rows at Position in key order. It is used only if the store has nothing as new.
	Rows iter.Seq2[[]*logentry.Row, error]
}

// isTermCurrent reports whether a leader of term may act. It may not if a recovery has ended its epoch, or may
// have done so while this store was not running, or if an observer has shown that its history lacks writes.
func (s *Store) isTermCurrent(shard uint32, term uint64) bool {
	return term >= s.options.Topology.GetShardEpoch(shard) && s.options.IsTopologyRecent() && !s.options.Topology.HasFinalContradiction(shard)
}

// confirmLeadership is multiraft.Host.ConfirmLeadership for current terms only.
func (s *Store) confirmLeadership(claims []multiraft.Claim, report func([]multiraft.Confirmation)) error {
	return s.host.ConfirmLeadership(claims, func(confirmations []multiraft.Confirmation) {
		for index, confirmation := range confirmations {
			confirmations[index].Confirmed = confirmation.Confirmed && s.isTermCurrent(confirmation.Group-GetGroup(0), confirmation.Term)
		}
		report(confirmations)
	})
}

// checkSnapshotRow refuses a snapshot of a later epoch than the replica's, which can arrive before the topology
// that names the epoch. The replica may be the only copy of acknowledged writes, and is saved only once it is retired.
func (r *replica) checkSnapshotRow(row *logentry.Row) error {
	if len(row.GetKey()) == 0 || logentry.KindOf(row.GetKey()) != logentry.KindRecovery {
		return nil
	}
	var recovery logentry.RecoveryRow
	if err := recovery.UnmarshalVT(row.GetValue()); err != nil {
		return fmt.Errorf("decode recovery row: %w", err)
	}
	if appliedIndex := r.raft.Inspect().GetAppliedIndex(); appliedIndex > 0 && appliedIndex < recovery.GetEpoch() {
		return fmt.Errorf("snapshot has epoch=%d, but the replica of shard=%d belongs to an earlier epoch: applied_index=%d", recovery.GetEpoch(), r.shard, appliedIndex)
	}
	return nil
}

// StartEpoch replaces the shard's retired replica with the first state of a new epoch: the newer of that replica
// and the vault's state, quarantined. After a crash or an error, the replica is either unchanged or replaced. Calls
// for one shard must not overlap.
func (s *Store) StartEpoch(start EpochStart) (*logentry.RecoveryRow, error) {
	builder, err := s.openEpochBuilder(start)
	if err != nil {
		return nil, err
	}
	defer builder.close()
	if err := builder.installNewestState(); err != nil {
		return nil, fmt.Errorf("start epoch=%d: shard=%d: %w", start.Epoch, start.Shard, err)
	}
	return builder.recovery, nil
}

func (b *epochBuilder) installNewestState() error {
	own, err := b.describeOwnHistory()
	if err != nil {
		return err
	}
	isArchiveNewer := b.Archived.isNewerThan(own.GetEpoch(), b.own)
	if archived := b.Archived.getPosition(); !isArchiveNewer && archived != nil && b.Archived.Epoch == own.GetEpoch() {
		if isArchiveNewer, err = b.hasPassedWithoutWrites(archived); err != nil {
			return err
		}
	}
	switch {
	case isArchiveNewer:
		return b.installArchivedState(own)
	case b.own.last.GetSequence() == 0:
		return ErrNoSurvivingState
	}
	// The vault may know that more of the log has committed. A time of another history would hide lost writes.
	if archived := b.Archived.getPosition(); b.own.hasInTail(archived) {
		own.CommittedTime = max(own.GetCommittedTime(), archived.GetCommitTime())
		own.CommittedSequence = max(own.GetCommittedSequence(), archived.GetSequence())
	}
	return b.installOwnState(own)
}

func (b *epochBuilder) describeOwnHistory() (*logentry.HistoryEnd, error) {
	var recovery logentry.RecoveryRow
	value, err := b.readOwnRow(logentry.SingletonKey(logentry.KindRecovery))
	if err == nil {
		err = recovery.UnmarshalVT(value)
	}
	inspected := b.retired.raft.Inspect()
	return &logentry.HistoryEnd{
		Epoch: recovery.GetEpoch(), Position: b.own.last, LastTerm: inspected.GetLastTerm(), LastIndex: inspected.GetLastIndex(),
		CommittedTime: b.own.committed.GetCommitTime(), CommittedSequence: b.own.committed.GetSequence(),
	}, err
}

// isNewerThan compares the offer, which may be nil, with a log of ownEpoch. The epochs decide first, because an earlier
// release may have started one below the sequences of an abandoned one.
func (a *ArchivedState) isNewerThan(ownEpoch uint64, own *survivingLog) bool {
	switch position := a.getPosition(); {
	case position == nil:
		return false
	case a.Epoch != ownEpoch:
		return a.Epoch > ownEpoch
	default:
		return !own.includes(position)
	}
}

// openEpochBuilder retires the shard's replica. The caller closes the result.
func (s *Store) openEpochBuilder(start EpochStart) (builder *epochBuilder, err error) {
	// Close waits for the slot, and so for the view and the staged files.
	if s.openViews.Acquire(s.running, 1) != nil {
		return nil, errStopped
	}
	builder = &epochBuilder{EpochStart: start, store: s, retired: s.getReplica(start.Shard)}
	if builder.retired == nil || !builder.retired.raft.Retire(start.Epoch) {
		err = fmt.Errorf("start epoch=%d: shard=%d has no replica of an earlier epoch", start.Epoch, start.Shard)
	} else {
		builder.own, err = builder.retired.readSurvivingLog()
	}
	if err != nil {
		builder.close()
		return nil, err
	}
	return builder, nil
}

func (b *epochBuilder) close() { b.store.openViews.Release(1) }

func (a *ArchivedState) getPosition() *logentry.Position {
	if a == nil {
		return nil
	}
	return a.Position
}

// epochBuilder produces the first state of an epoch.
type epochBuilder struct {
	EpochStart
	store   *Store
	retired *replica
	own     *survivingLog
	// recovery is set by buildState.
	recovery *logentry.RecoveryRow
}

// replacedKinds are the kinds of the rows that an epoch starts with, in key order.
var replacedKinds = []logentry.Kind{logentry.KindRecovery, logentry.KindRoster}

// buildState returns the applied state of an epoch whose rows come from source, whose history has the given end.
func (b *epochBuilder) buildState(source string, end *logentry.HistoryEnd) (*storepb.AppliedState, error) {
	known := []*logentry.Position{b.own.last}
	if b.Archived != nil {
		known = append(known, b.Archived.Position, b.Archived.Head)
	}
	var commitTime int64
	for _, each := range known {
		commitTime = max(commitTime, each.GetCommitTime())
	}
	bounds := b.store.options.MajorityTime.ReadForWrites()
	now := computeStartTime(bounds, commitTime)
	startSequence, err := computeStartSequence(known, now)
	if err != nil {
		return nil, err
	}
	b.recovery = &logentry.RecoveryRow{
		Epoch: b.Epoch, StartSequence: startSequence, StartTime: now, Source: source, SourceEnd: end, StartedBy: b.StartedBy,
		MissingSince: end.GetCommittedTime(), MissingUntil: max(bounds.Latest, now), Trusted: b.IsTrusted, UnconfirmedVoters: b.UnconfirmedVoters,
		VaultTookPart: b.Archived != nil, MayLackVaultRevocations: b.ExpectsVault && b.Archived == nil,
	}
	raftState, err := multiraft.NewEpochState(b.Epoch, b.Voters).MarshalBinary()
	return &storepb.AppliedState{Index: b.Epoch, RaftState: raftState, Position: logentry.ComputeEpochStart(b.recovery)}, err
}

// buildRow returns the first value of one of replacedKinds. previous is its value in the source, or empty.
func (b *epochBuilder) buildRow(kind logentry.Kind, previous []byte) ([]byte, error) {
	if kind == logentry.KindRecovery {
		var row logentry.RecoveryRow
		if err := row.UnmarshalVT(previous); err != nil {
			return nil, fmt.Errorf("decode recovery row: %w", err)
		}
		if end := b.recovery.GetSourceEnd(); end != nil {
			end.Epoch = row.GetEpoch()
		}
		registry.InheritRecovery(b.recovery, &row)
		return b.recovery.MarshalVT()
	}
	// The lost history's lease holders are unknown. One holder that never acknowledges stands for them all, so the
	// first leader releases nothing until their leases have ended.
	var row logentry.RosterRow
	if err := row.UnmarshalVT(previous); err != nil {
		return nil, fmt.Errorf("decode roster: %w", err)
	}
	lease := b.store.options.Lease
	bound := max(row.GetLeaseBound(), int64(lease.LeaseDuration+lease.Margin)) + int64(b.FenceDelay)
	return (&logentry.RosterRow{HolderIds: []uint64{b.Epoch}, LeaseBound: bound}).MarshalVT()
}

// installOwnState continues from the surviving log.
func (b *epochBuilder) installOwnState(end *logentry.HistoryEnd) error {
	state, err := b.buildState("store:"+b.StoreName, end)
	if err != nil {
		return err
	}
	b.recovery.MissingSince, err = b.recordDivergence(end)
	// A gateway's ContradictedTime is an upper bound, which the entries after the rollback may have raised.
	if err == nil && (b.MayBeRolledBack || b.ContradictedTime != 0) {
		b.recovery.MissingSince, err = b.findEarliestRollbackTime(b.recovery.GetMissingSince())
	}
	if err != nil {
		return err
	}
	first := new(logentry.Entry)
	for _, kind := range replacedKinds {
		mutation := &logentry.Mutation{Key: logentry.SingletonKey(kind)}
		previous, err := b.readOwnRow(mutation.GetKey())
		if err == nil {
			mutation.Value, err = b.buildRow(kind, previous)
		}
		if err != nil {
			return err
		}
		first.Mutations = append(first.Mutations, mutation)
	}
	tail := b.retired.raft.ReadAfter(b.ShortestLogIndex, maxEpochTailBytes)
	err = b.installEntries([]*logentry.Entry{first}, state)
	if err == nil && b.KeepTransition != nil {
		b.KeepTransition(&EpochTransition{Epoch: b.Epoch, tail: tail, last: b.own.last, first: first, state: state})
	}
	return err
}

// installEntries applies the surviving log and then entries in one batch. The applier may have written a prefix of
// that log meanwhile; entries contain only blind writes, so repeating them changes nothing.
func (b *epochBuilder) installEntries(entries []*logentry.Entry, state *storepb.AppliedState) error {
	b.retired.saveRetiredLog(b.own, b.own.committed.GetSequence())
	return b.replaceState(func() error {
		if err := b.store.db.Write(b.Shard, append(b.own.entries, entries...), state); err != nil {
			return err
		}
		if err := b.store.db.Flush(); err != nil {
			return err
		}
		// Only now is the end of the log certain to be history.
		b.retired.saveRetiredLog(b.own, b.own.last.GetSequence())
		return nil
	})
}

// readOwnRow returns the value of a singleton row after the surviving log.
func (b *epochBuilder) readOwnRow(key []byte) ([]byte, error) {
	for _, entry := range slices.Backward(b.own.entries) {
		for _, mutation := range slices.Backward(entry.GetMutations()) {
			if bytes.Equal(mutation.GetKey(), key) {
				return mutation.GetValue(), nil
			}
		}
	}
	view, err := b.store.db.NewView(b.Shard)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	value, _, err := view.Get(key)
	return value, err
}

func (b *epochBuilder) installArchivedState(own *logentry.HistoryEnd) (err error) {
	position := b.Archived.Position
	state, err := b.buildState("vault:"+b.Archived.Copy, &logentry.HistoryEnd{Position: position, CommittedTime: position.GetCommitTime(), CommittedSequence: position.GetSequence()})
	if err != nil {
		return err
	}
	if epoch := b.Archived.Epoch; epoch == own.GetEpoch() {
		if _, err := b.recordDivergence(own); err != nil {
			return err
		}
	}
	staged, err := b.store.db.NewImport(b.Shard, state)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, staged.Close()) }()
	if err := b.mergeArchivedRows(staged.Add); err != nil {
		return err
	}
	// The vault's state may be of a later epoch, which lacks the end of this replica's history.
	if err := b.retired.saveAbandonedState(b.own); err != nil {
		return err
	}
	return b.replaceState(staged.Install)
}

// mergeArchivedRows passes the vault's rows to add, with those of replacedKinds replaced or inserted in key order.
func (b *epochBuilder) mergeArchivedRows(add func(key, value []byte) error) error {
	remaining := replacedKinds
	// addRow inserts the remaining kinds up to that of row, and then adds row unless one has replaced it.
	addRow := func(row *logentry.Row) error {
		if len(row.GetKey()) == 0 {
			return errors.New("a row has an empty key")
		}
		rowKind := logentry.KindOf(row.GetKey())
		for len(remaining) > 0 && remaining[0] <= rowKind {
			kind, previous := remaining[0], []byte(nil)
			if remaining = remaining[1:]; kind == rowKind {
				previous = row.GetValue()
			}
			value, err := b.buildRow(kind, previous)
			if err == nil {
				err = add(logentry.SingletonKey(kind), value)
			}
			if err != nil || kind == rowKind {
				return err
			}
		}
		return add(row.GetKey(), row.GetValue())
	}
	for rows, err := range b.Archived.Rows {
		for index := 0; err == nil && index < len(rows); index++ {
			err = addRow(rows[index])
		}
		if err != nil {
			return err
		}
	}
	if len(remaining) == 0 {
		return nil
	}
	return addRow(&logentry.Row{Key: logentry.SingletonKey(remaining[len(remaining)-1])})
}

func (b *epochBuilder) replaceState(install func() error) error {
	if current := b.store.options.Topology.GetShardEpoch(b.Shard); current != b.Epoch {
		return fmt.Errorf("a recovery with epoch=%d has replaced this one", current)
	}
	return b.store.host.ReplaceState(b.retired.raft, install)
}
