package store

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/raft/multiraft"
	"github.com/tessaly/registry/internal/store/follow"
	"github.com/tessaly/registry/internal/store/storepb"
)

// logReadBytes bounds one read of the Raft log, unless a single proposal is larger.
const logReadBytes = 1 << 20

// errTruncated reports that a committed entry is no longer in the replica's log.
var errTruncated = errors.New("entry is no longer in the log")

// logCursor reads a replica's history by sequence from its Raft log. It is not safe for concurrent use.
type logCursor struct {
	replica *replica
	// sequence is the next entry to return, and index the next Raft entry to read.
	sequence uint64
	index    uint64
}

// readNext returns the next consecutive encoded entries, or none if the next one has not committed yet.
func (c *logCursor) readNext() ([][]byte, error) {
	r := c.replica
	committed := r.committed.Load()
	if c.sequence > committed.GetPosition().GetSequence() {
		return nil, nil
	}
	var err error
	if c.index < r.getFirstIndex() {
		if c.index, _, err = r.findProposal(committed, 0, c.sequence); err != nil {
			return nil, err
		}
	}
	var entries [][]byte
	for len(entries) == 0 {
		if c.index > committed.GetIndex() {
			return nil, c.buildTruncatedError()
		}
		raftEntries, err := r.raft.ReadEntries(c.index, committed.GetIndex()+1, logReadBytes)
		if errors.Is(err, multiraft.ErrCompacted) {
			return nil, c.buildTruncatedError()
		} else if err != nil {
			return nil, fmt.Errorf("read log: shard=%d index=%d: %w", r.shard, c.index, err)
		}
		for _, raftEntry := range raftEntries {
			if entries, err = c.appendEntries(entries, committed, raftEntry); err != nil {
				return nil, err
			}
		}
	}
	return entries, nil
}

// readNextOrSaved is readNext that also returns the entries that were saved before they left the log.
func (c *logCursor) readNextOrSaved() ([][]byte, error) {
	entries, logErr := c.readNext()
	if !errors.Is(logErr, errTruncated) {
		return entries, logErr
	}
	entries, err := c.replica.store.savedLog.readEntries(c.replica.shard, c.sequence)
	if len(entries) == 0 {
		return nil, cmp.Or(err, logErr)
	}
	c.sequence, c.index = c.sequence+uint64(len(entries)), 0
	return entries, nil
}

// appendEntries appends the entries of raftEntry from c.sequence on, and advances the cursor past it.
func (c *logCursor) appendEntries(entries [][]byte, committed *storepb.AppliedState, raftEntry multiraft.Entry) ([][]byte, error) {
	proposal, err := decodeAppliedProposal(committed, raftEntry)
	if err != nil {
		return nil, err
	}
	if proposal.GetFirstSequence() > c.sequence {
		return nil, c.buildTruncatedError()
	}
	unread := proposal.GetEntries()[min(c.sequence-proposal.GetFirstSequence(), uint64(len(proposal.GetEntries()))):]
	c.sequence, c.index = c.sequence+uint64(len(unread)), raftEntry.Index+1
	return append(entries, unread...), nil
}

func (c *logCursor) buildTruncatedError() error {
	return fmt.Errorf("shard=%d sequence=%d: %w", c.replica.shard, c.sequence, errTruncated)
}

// decodeAppliedProposal returns nil if raftEntry is not a proposal or was skipped.
func decodeAppliedProposal(committed *storepb.AppliedState, raftEntry multiraft.Entry) (*storepb.Proposal, error) {
	if _, isSkipped := slices.BinarySearch(committed.GetSkippedIndexes(), raftEntry.Index); isSkipped || len(raftEntry.Data) == 0 {
		return nil, nil
	}
	return decodeProposal(raftEntry.Data)
}

// getFirstIndex returns the lowest Raft index that may be read. It is at least 1.
func (r *replica) getFirstIndex() uint64 { return max(r.raft.FirstIndex(), r.snapshotIndex.Load()+1) }

// findProposal returns the Raft index and first sequence of the first retained proposal, at lowIndex or
// later, that holds sequence or a later entry. If there is none, it returns the values after committed.
func (r *replica) findProposal(committed *storepb.AppliedState, lowIndex, sequence uint64) (index, firstSequence uint64, err error) {
	index, firstSequence = committed.GetIndex()+1, committed.GetPosition().GetSequence()+1
	for low, high := max(lowIndex, r.getFirstIndex()), index; low < high; {
		middle := low + (high-low)/2
		found, err := r.findFirstProposal(committed, middle, high)
		switch {
		case errors.Is(err, multiraft.ErrCompacted):
			low = middle + 1
		case err != nil:
			return 0, 0, fmt.Errorf("search log: shard=%d index=%d: %w", r.shard, middle, err)
		case found.endSequence == 0:
			high = middle
		case found.endSequence <= sequence:
			low = found.index + 1
		default:
			index, firstSequence, high = found.index, found.firstSequence, middle
		}
	}
	return index, firstSequence, nil
}

// findFirstProposal returns the first applied proposal in [first, end), or the zero value. It reads the log only for
// what an earlier process applied.
func (r *replica) findFirstProposal(committed *storepb.AppliedState, first, end uint64) (proposalRange, error) {
	if found, isKnown := r.proposals.findFirstRange(first, end); isKnown {
		return found, nil
	}
	for index := first; index < end; index++ {
		raftEntries, err := r.raft.ReadEntries(index, index+1, 0)
		if err != nil {
			return proposalRange{}, err
		} else if len(raftEntries) == 0 {
			return proposalRange{}, fmt.Errorf("index=%d is applied, but is not readable in the log", index)
		}
		if proposal, err := decodeAppliedProposal(committed, raftEntries[0]); err != nil {
			return proposalRange{}, err
		} else if proposal != nil {
			return proposalRange{index, proposal.GetFirstSequence(), proposal.GetFirstSequence() + uint64(len(proposal.GetEntries()))}, nil
		}
	}
	return proposalRange{}, nil
}

// findFirstSequence returns the oldest sequence that a logCursor can return.
func (r *replica) findFirstSequence() (uint64, error) {
	committed := r.committed.Load()
	found, err := r.findFirstProposal(committed, r.getFirstIndex(), committed.GetIndex()+1)
	if found.endSequence != 0 {
		return found.firstSequence, nil
	}
	if err != nil && !errors.Is(err, multiraft.ErrCompacted) {
		return 0, fmt.Errorf("read log: shard=%d: %w", r.shard, err)
	}
	_, sequence, err := r.findProposal(committed, 0, 0)
	return sequence, err
}

// findRunStart returns the lowest sequence from which readNextOrSaved returns every entry through last. It is
// last+1 if the replica lacks that entry.
func (r *replica) findRunStart(last uint64) (uint64, error) {
	start, err := r.findFirstSequence()
	if err != nil {
		return 0, err
	}
	if start > last || last > r.committed.Load().GetPosition().GetSequence() {
		start = last + 1
	}
	return r.store.savedLog.extendRun(r.shard, start), nil
}

// newLogReader is follow.Term.NewLogReader.
func (r *replica) newLogReader(firstSequence uint64) follow.LogReader {
	cursor := &logCursor{replica: r, sequence: firstSequence}
	return func() ([]*logentry.Entry, []byte, error) {
		encoded, err := cursor.readNext()
		if len(encoded) == 0 {
			return nil, nil, err
		}
		r.raft.PinLog(cursor.index - 1)
		entries := make([]*logentry.Entry, len(encoded))
		for index := range encoded {
			if entries[index], err = logentry.Decode(encoded[index]); err != nil {
				return nil, nil, err
			}
		}
		lastHash := sha256.Sum256(encoded[len(encoded)-1])
		return entries, lastHash[:], nil
	}
}
