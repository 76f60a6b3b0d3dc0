package store

import (
	"errors"

	"github.com/tessaly/registry/internal/base/durable"
)

// runBacklogSaving moves the unarchived entries beyond the log limit to the saved log, until the store stops.
func (s *Store) runBacklogSaving() {
	for hasMore := false; hasMore && s.running.Err() == nil || s.waitForInterval(s.backlog.getInterval()); {
		hasMore = false
		// A segment is freed only once all shards have left it, so they take turns.
		for _, replica := range s.listReplicas() {
			isSaved, err := replica.saveOldestEntries()
			if err != nil && !errors.Is(err, errBacklogFull) && replica.applier.running.Err() == nil {
				replica.logger.Error("unarchived entries were not saved", "error", err)
			}
			hasMore = hasMore || isSaved
		}
	}
}

// saveOldestEntries is one step of runBacklogSaving.
func (r *replica) saveOldestEntries() (isSaved bool, err error) {
	logLimit := r.store.getLogLimit()
	index := r.raft.FindRetentionIndex(logLimit)
	if index == 0 || !r.canTruncate() {
		return false, nil
	}
	_, endSequence, err := r.findProposal(r.committed.Load(), index+1, 0)
	if err != nil {
		return false, err
	}
	return r.saveNextFile(endSequence-1, logLimit)
}

// saveUnarchivedLog durably copies the committed entries that the vault lacks out of the Raft log, which a snapshot
// is about to replace. It skips those that are saved already, and stops at the backlog budget.
func (r *replica) saveUnarchivedLog() error {
	if r.store.options.ArchiveCopyCount == 0 {
		return nil
	}
	for last := r.committed.Load().GetPosition().GetSequence(); ; {
		isSaved, err := r.saveNextFile(last, 0)
		if errors.Is(err, errBacklogFull) {
			r.logger.Warn("unarchived entries exceed the backlog budget, so a snapshot will discard them", "last_sequence", last)
			return r.recordLogDiscard(last + 1)
		} else if err != nil || !isSaved {
			return err
		}
	}
}

// saveNextFile saves about logReadBytes from the oldest entry on that is neither archived nor saved, unless that follows lastSequence.
// It returns errBacklogFull if they would leave less than logBytes of the budget to the Raft log.
func (r *replica) saveNextFile(lastSequence uint64, logBytes int64) (isSaved bool, err error) {
	s, state := r.store, &r.retention
	state.saveMutex.Lock()
	defer state.saveMutex.Unlock()
	// Acknowledgements and truncation continue meanwhile.
	retained, err := r.findFirstSequence()
	if err != nil || state.isDestroyed {
		return false, err
	}
	saved := max(state.savedSequence.Load(), s.savedLog.getLastSequence(r.shard))
	state.savedSequence.Store(saved)
	first := max(retained, saved+1, s.archive.findArchivedSequence(r.shard, s.options.ArchiveCopyCount)+1)
	if first > lastSequence {
		return false, nil
	}
	maxBytes := min(s.getLogBudget()-logBytes, s.countSpareBytes())
	if maxBytes <= 0 {
		return false, errBacklogFull
	}
	entries, err := (&logCursor{replica: r, sequence: first}).readNext()
	if errors.Is(err, errTruncated) {
		state.savedSequence.Store(first)
		return true, nil
	} else if err != nil || len(entries) == 0 {
		return false, err
	}
	if isSaved, err = s.savedLog.add(r.shard, first, entries, maxBytes); err != nil {
		return false, err
	} else if !isSaved {
		return false, errBacklogFull
	}
	state.savedSequence.Store(first + uint64(len(entries)) - 1)
	return true, nil
}

func (r *replica) removeSavedEntries() error {
	r.retention.saveMutex.Lock()
	defer r.retention.saveMutex.Unlock()
	r.retention.isDestroyed = true
	saved := r.store.savedLog
	if len(saved.listFiles(r.shard)) == 0 {
		return nil
	}
	return errors.Join(saved.removeFiles(r.shard, func(savedFile) bool { return true }), durable.SyncDirectory(saved.fs, saved.directory))
}
