package store

import (
	"bytes"
	"errors"
	"fmt"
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
