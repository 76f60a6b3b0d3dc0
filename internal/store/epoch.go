package store

import (
	"bytes"
	"crypto/sha256"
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

// An epoch starts above every sequence that the lost history can have used: the newest known one, plus
// minimumSequenceMargin, plus maxSequencesPerSecond for each second since that one committed.
const (
	minimumSequenceMargin = 1 << 32
	maxSequencesPerSecond = 1 << 18
	// maxStartSequence leaves half of the 46 bits that a gateway's index has for a sequence.
	maxStartSequence = 1 << 45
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
	// IsTrusted accepts the possible loss in the name of StartedBy, unless the shard is already quarantined.
	IsTrusted bool
	// KeepTransition, if set, receives the transition if the store's own state is used. It suits the voters whose logs
	// reach ShortestLogIndex.
	KeepTransition   func(*EpochTransition)
	ShortestLogIndex uint64
}

// ArchivedState is a vault copy's offer.
type ArchivedState struct {
	Copy string
	// Position is nil if the copy has no state. Head is the newest position that it knows.
	Position, Head *logentry.Position
	// Rows yields the rows at Position in key order. It is used only if the store has nothing as new.
	Rows iter.Seq2[[]*logentry.Row, error]
}

// isTermCurrent reports whether a leader of term may act. It may not if a recovery has ended its epoch, or may
// have done so while this store was not running.
func (s *Store) isTermCurrent(shard uint32, term uint64) bool {
	return term >= s.options.Topology.GetShardEpoch(shard) && s.options.IsTopologyRecent()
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
	own := builder.own
	switch archived := start.Archived.getPosition(); {
	case !own.includes(archived):
		err = builder.installArchivedState()
	case own.last.GetSequence() > 0:
		err = builder.installOwnState()
	default:
		err = ErrNoSurvivingState
	}
	if err != nil {
		return nil, fmt.Errorf("start epoch=%d: shard=%d: %w", start.Epoch, start.Shard, err)
	}
	return builder.recovery, nil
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

// survivingLog is what a retired replica has beyond its state database. It includes entries that are not known to
// be committed: the lost stores may have acknowledged them, and otherwise their outcome was reported as unknown.
type survivingLog struct {
	entries []*logentry.Entry
	// committed is the newest position that is known to be committed, and last the position after entries.
	committed, last *logentry.Position
}

func (r *replica) readSurvivingLog() (*survivingLog, error) {
	applied := r.applier.applied.get()
	first := applied.GetIndex() + 1
	if applied.GetIndex() == 0 {
		first = r.raft.FirstIndex()
	}
	raftEntries, commitIndex, err := r.raft.ReadTail(first)
	if err != nil {
		return nil, err
	}
	log := &survivingLog{committed: applied.GetPosition(), last: applied.GetPosition()}
	if err := log.extend(raftEntries, commitIndex); err != nil {
		return nil, fmt.Errorf("read surviving log: shard=%d: %w", r.shard, err)
	}
	return log, nil
}

// extend appends the proposals that continue the history, and skips the others.
func (l *survivingLog) extend(raftEntries []multiraft.Entry, commitIndex uint64) error {
	for _, raftEntry := range raftEntries {
		if len(raftEntry.Data) == 0 {
			continue
		}
		entries, position, err := followProposal(l.last, raftEntry.Term, raftEntry.Data)
		if errors.Is(err, errTermMismatch) || errors.Is(err, logentry.ErrChainMismatch) {
			continue
		} else if err != nil {
			return fmt.Errorf("index=%d: %w", raftEntry.Index, err)
		}
		if l.entries, l.last = append(l.entries, entries...), position; raftEntry.Index <= commitIndex {
			l.committed = position
		}
	}
	return nil
}

// includes reports whether the history includes a committed position, which may be nil or have only a prefix of its
// hash. Length alone does not decide: the uncommitted entries may be those of a deposed leader.
func (l *survivingLog) includes(position *logentry.Position) bool {
	sequence, hash := position.GetSequence(), position.GetHash()
	return sequence <= l.committed.GetSequence() || sequence == l.last.GetSequence() && bytes.HasPrefix(l.last.GetHash(), hash) ||
		slices.ContainsFunc(l.entries, func(entry *logentry.Entry) bool {
			return entry.GetSequence() == sequence+1 && bytes.HasPrefix(entry.GetPreviousHash(), hash)
		})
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

// buildState returns the applied state of an epoch whose rows come from source, at position.
func (b *epochBuilder) buildState(source string, position *logentry.Position) (*storepb.AppliedState, error) {
	known := []*logentry.Position{b.own.last}
	if b.Archived != nil {
		known = append(known, b.Archived.Position, b.Archived.Head)
	}
	var sequence uint64
	var commitTime int64
	for _, each := range known {
		sequence, commitTime = max(sequence, each.GetSequence()), max(commitTime, each.GetCommitTime())
	}
	bounds := b.store.options.MajorityTime.Read()
	now := max(bounds.Earliest, commitTime+1)
	startSequence := sequence + minimumSequenceMargin + uint64((now-commitTime)/int64(time.Second))*maxSequencesPerSecond
	if max(sequence, startSequence) > maxStartSequence {
		return nil, fmt.Errorf("newest_sequence=%d gives start_sequence=%d, expected at most %d", sequence, startSequence, uint64(maxStartSequence))
	}
	b.recovery = &logentry.RecoveryRow{
		Epoch: b.Epoch, StartSequence: startSequence, Source: source, StartedBy: b.StartedBy,
		MissingSince: max(b.own.committed.GetCommitTime(), b.Archived.getPosition().GetCommitTime()), MissingUntil: max(bounds.Latest, now),
		MayLackVaultRevocations: b.ExpectsVault && b.Archived == nil,
	}
	hash := sha256.Sum256(fmt.Appendf(nil, "tessaly epoch %d %x", b.Epoch, position.GetHash()))
	raftState, err := multiraft.NewEpochState(b.Epoch, b.Voters).MarshalBinary()
	return &storepb.AppliedState{Index: b.Epoch, RaftState: raftState, Position: &logentry.Position{Sequence: startSequence, CommitTime: now, Hash: hash[:]}}, err
}

// buildRow returns the first value of one of replacedKinds. previous is its value in the source, or empty.
func (b *epochBuilder) buildRow(kind logentry.Kind, previous []byte) ([]byte, error) {
	if kind == logentry.KindRecovery {
		var row logentry.RecoveryRow
		if err := row.UnmarshalVT(previous); err != nil {
			return nil, fmt.Errorf("decode recovery row: %w", err)
		}
		registry.InheritQuarantine(b.recovery, &row)
		if b.IsTrusted && registry.GetQuarantinedThrough(&row) == 0 {
			b.recovery.AcceptedBy = b.StartedBy
		}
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
func (b *epochBuilder) installOwnState() error {
	state, err := b.buildState("store:"+b.StoreName, b.own.last)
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
	return b.replaceState(func() error {
		if err := b.store.db.Write(b.Shard, append(b.own.entries, entries...), state); err != nil {
			return err
		}
		return b.store.db.Flush()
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

func (b *epochBuilder) installArchivedState() (err error) {
	state, err := b.buildState("vault:"+b.Archived.Copy, b.Archived.Position)
	if err != nil {
		return err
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
