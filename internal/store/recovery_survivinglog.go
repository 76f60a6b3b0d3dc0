package store

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/raft/multiraft"
	"github.com/tessaly/registry/internal/store/storepb"
)

// survivingLog is what a retired replica has beyond its state database. It includes entries that are not known to
// be committed: the lost stores may have acknowledged them, and otherwise their outcome was reported as unknown.
type survivingLog struct {
	// applied is the state that entries follow, and encoded holds them as they are in the log.
	applied *storepb.AppliedState
	entries []*logentry.Entry
	encoded [][]byte
	// committed is the newest position that is known to be committed, and last the position after entries.
	committed, last *logentry.Position
}

// readSurvivingLog waits before it reads the applied state, which a snapshot that is being installed still replaces.
func (r *replica) readSurvivingLog() (*survivingLog, error) {
	r.raft.WaitIfRetired()
	return r.readCurrentLog()
}

func (r *replica) readCurrentLog() (*survivingLog, error) {
	applied := r.applier.applied.get()
	first := applied.GetIndex() + 1
	if applied.GetIndex() == 0 {
		first = r.raft.FirstIndex()
	}
	raftEntries, commitIndex, err := r.raft.ReadTail(first)
	if err != nil {
		return nil, err
	}
	log := &survivingLog{applied: applied, committed: applied.GetPosition(), last: applied.GetPosition()}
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
		proposal, err := decodeProposal(raftEntry.Data)
		if err != nil {
			return fmt.Errorf("index=%d: %w", raftEntry.Index, err)
		}
		l.encoded = append(l.encoded, proposal.GetEntries()...)
		if l.entries, l.last = append(l.entries, entries...), position; raftEntry.Index <= commitIndex {
			l.committed = position
		}
	}
	return nil
}

// includes reports whether the history includes a committed position, which may be nil or have only a prefix of its
// hash. Length alone does not decide: the uncommitted entries may be those of a deposed leader.
func (l *survivingLog) includes(position *logentry.Position) bool {
	return position.GetSequence() <= l.committed.GetSequence() && position.GetCommitTime() <= l.committed.GetCommitTime() || l.hasInTail(position)
}

// hasInTail reports whether one of the entries starts or ends at position.
func (l *survivingLog) hasInTail(position *logentry.Position) bool {
	sequence, hash := position.GetSequence(), position.GetHash()
	return sequence == l.last.GetSequence() && bytes.HasPrefix(l.last.GetHash(), hash) ||
		slices.ContainsFunc(l.entries, func(entry *logentry.Entry) bool {
			return entry.GetSequence() == sequence+1 && bytes.HasPrefix(entry.GetPreviousHash(), hash)
		})
}

// hasPassedWithoutWrites reports whether the surviving log lacks the entry at a committed position, and has no write after
// its time. Voters that started from backups add an idle entry each second, so their history soon is the longer one.
// If the log starts after that time, the discontinuities decide whether the history lacks the entry, and the rows show the writes.
func (b *epochBuilder) hasPassedWithoutWrites(position *logentry.Position) (bool, error) {
	for entry, err := range b.retired.scanBackward(b.own) {
		switch {
		case err != nil:
			return false, err
		case entry.GetCommitTime() <= position.GetCommitTime():
			return entry.GetCommitTime() < position.GetCommitTime(), nil
		case entry.HasWrite():
			return false, nil
		}
	}
	discontinuities, err := b.readOwnDiscontinuities()
	if err != nil || !discontinuities.Excludes(position) {
		return false, err
	}
	lastRevision, err := b.findLastRevision()
	return lastRevision <= discontinuities.FindPositionBefore(position.GetCommitTime()).GetSequence(), err
}

// findLastWrite returns the sequence of the surviving log's last write, or a lower bound if that is truncated.
func (b *epochBuilder) findLastWrite() (uint64, error) {
	for entry, err := range b.retired.scanBackward(b.own) {
		if err != nil || entry.HasWrite() {
			return entry.GetSequence(), err
		}
	}
	return b.findLastRevision()
}

// findLastRevision returns the highest revision of an applied account or token. It ignores revocations, because a recovery merges
// those of the history that it abandons.
func (b *epochBuilder) findLastRevision() (revision uint64, err error) {
	view, err := b.store.db.NewView(b.Shard)
	if err != nil {
		return 0, err
	}
	defer view.Close()
	var decodeErr error
	err = view.Scan(logentry.SingletonKey(logentry.KindAccount), logentry.SingletonKey(logentry.KindToken+1), func(key, value []byte) bool {
		var row interface {
			UnmarshalVT([]byte) error
			GetRevision() uint64
		} = new(logentry.TokenRow)
		if logentry.KindOf(key) == logentry.KindAccount {
			row = new(logentry.AccountRow)
		}
		decodeErr = row.UnmarshalVT(value)
		revision = max(revision, row.GetRevision())
		return decodeErr == nil && b.store.running.Err() == nil
	})
	return revision, errors.Join(err, decodeErr, b.store.running.Err())
}

// scanBackward yields the entries of log and then the applied ones, newest first, as far as the Raft log has them.
func (r *replica) scanBackward(log *survivingLog) iter.Seq2[*logentry.Entry, error] {
	return func(yield func(*logentry.Entry, error) bool) {
		for _, entry := range slices.Backward(log.entries) {
			if !yield(entry, nil) {
				return
			}
		}
		for index := log.applied.GetIndex(); index >= r.getFirstIndex(); index-- {
			var proposal *storepb.Proposal
			raftEntries, err := r.raft.ReadRetiredEntries(index, index+1, 0)
			if errors.Is(err, multiraft.ErrCompacted) || err == nil && len(raftEntries) == 0 {
				return
			} else if err == nil {
				proposal, err = decodeAppliedProposal(log.applied, raftEntries[0])
			}
			if err != nil {
				yield(nil, fmt.Errorf("read log: shard=%d index=%d: %w", r.shard, index, err))
				return
			}
			for _, encoded := range slices.Backward(proposal.GetEntries()) {
				if !yield(logentry.Decode(encoded)) {
					return
				}
			}
		}
	}
}
