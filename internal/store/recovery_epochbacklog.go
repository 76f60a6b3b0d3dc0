package store

import (
	"errors"
	"fmt"
)

var errBacklogFull = errors.New("the entries exceed the backlog budget")

// saveRetiredLog durably copies the entries through lastSequence that the vault lacks out of a retired replica's Raft
// log, which is about to be discarded. A failure leaves a gap in the vault, and is only logged: the shard is down meanwhile.
func (r *replica) saveRetiredLog(log *survivingLog, lastSequence uint64) {
	if r.store.options.ArchiveCopyCount == 0 {
		return
	}
	if err := r.copyRetiredLog(log, lastSequence); err != nil {
		r.logger.Warn("a recovery discards entries that the vault may lack", "last_sequence", lastSequence, "error", err)
	}
}

func (r *replica) copyRetiredLog(log *survivingLog, lastSequence uint64) error {
	s := r.store
	// What the vault has acknowledged beyond the committed entries may be those of another leader.
	s.archive.forgetAfter(r.shard, log.committed.GetSequence())
	writer := backlogWriter{
		store: s, shard: r.shard, lastSequence: lastSequence,
		nextSequence: max(s.savedLog.getLastSequence(r.shard), s.archive.findArchivedSequence(r.shard, s.options.ArchiveCopyCount)) + 1,
	}
	appliedSequence := log.applied.GetPosition().GetSequence()
	for index := r.getFirstIndex(); index <= log.applied.GetIndex() && writer.nextSequence <= appliedSequence; {
		raftEntries, err := r.raft.ReadRetiredEntries(index, log.applied.GetIndex()+1, logReadBytes)
		if err != nil {
			return fmt.Errorf("read log: index=%d: %w", index, err)
		} else if len(raftEntries) == 0 {
			break
		}
		for _, raftEntry := range raftEntries {
			proposal, err := decodeAppliedProposal(log.applied, raftEntry)
			if err == nil {
				err = writer.addEntries(proposal.GetFirstSequence(), proposal.GetEntries())
			}
			if err != nil {
				return err
			}
		}
		index += uint64(len(raftEntries))
	}
	if err := writer.addEntries(appliedSequence+1, log.encoded); err != nil {
		return err
	}
	return writer.flushEntries()
}

// backlogWriter adds the entries from nextSequence through lastSequence to the saved log, in files of about logReadBytes.
type backlogWriter struct {
	store                      *Store
	shard                      uint32
	nextSequence, lastSequence uint64
	// pending ends just before nextSequence.
	pending      [][]byte
	pendingBytes int
}

// addEntries takes the entries that follow those of the previous call.
func (w *backlogWriter) addEntries(firstSequence uint64, entries [][]byte) error {
	for index, entry := range entries {
		sequence := firstSequence + uint64(index)
		if sequence < w.nextSequence || sequence > w.lastSequence {
			continue
		}
		if w.pending, w.pendingBytes, w.nextSequence = append(w.pending, entry), w.pendingBytes+len(entry), sequence+1; w.pendingBytes >= logReadBytes {
			if err := w.flushEntries(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *backlogWriter) flushEntries() error {
	if len(w.pending) == 0 {
		return nil
	}
	s := w.store
	isSaved, err := s.savedLog.add(w.shard, w.nextSequence-uint64(len(w.pending)), w.pending, min(s.getLogBudget(), s.countSpareBytes()))
	if w.pending, w.pendingBytes = nil, 0; err == nil && !isSaved {
		return errBacklogFull
	}
	return err
}
