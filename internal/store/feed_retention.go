package store

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessaly/registry/internal/base/durable"
)

const (
	// The vault's backlog leaves a fifth of the disk to ordinary writes, or maxReservedDiskBytes if that is less.
	reservedDiskDivisor  = 5
	maxReservedDiskBytes = 8 << 30
	// maxArchiveCopies bounds the vault copies whose acknowledgements a store remembers.
	maxArchiveCopies = 64
)

// archiveAcknowledgements holds what each vault copy has made durable. It is not persisted: a restarted
// store keeps its log until the copies acknowledge again. The zero value is ready to use.
type archiveAcknowledgements struct {
	mutex sync.Mutex
	// sequences is keyed by copy name and then by shard.
	sequences map[string]map[uint32]uint64
}

// record replaces the copy's earlier values even with lower ones, since a copy can lose its disk.
func (a *archiveAcknowledgements) record(copyName string, sequences map[uint32]uint64) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.sequences == nil {
		a.sequences = make(map[string]map[uint32]uint64)
	}
	if a.sequences[copyName] == nil {
		if len(a.sequences) >= maxArchiveCopies {
			return fmt.Errorf("copy=%q exceeds max_archive_copies=%d", copyName, maxArchiveCopies)
		}
		a.sequences[copyName] = make(map[uint32]uint64)
	}
	maps.Copy(a.sequences[copyName], sequences)
	return nil
}

// findArchivedSequence returns the highest sequence that copyCount copies have acknowledged.
func (a *archiveAcknowledgements) findArchivedSequence(shard uint32, copyCount int) uint64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if copyCount == 0 || len(a.sequences) < copyCount {
		return 0
	}
	var acknowledged []uint64
	for _, sequences := range a.sequences {
		acknowledged = append(acknowledged, sequences[shard])
	}
	slices.Sort(acknowledged)
	return acknowledged[len(acknowledged)-copyCount]
}

// retention is how much of its Raft log a replica lets the host discard. The host keeps a further tail for
// lagging followers and gateways (multiraft.Options.RetainedLogBytes).
type retention struct {
	truncatableIndex atomic.Uint64
	backlogBytes     atomic.Int64
	// The log through archivedIndex holds only entries through archivedSequence. Only Store.Run uses them.
	archivedIndex    uint64
	archivedSequence uint64
	// lag is that of the fastest copy. bulkLag is how far the slowest one is behind bulkSequence.
	lag, bulkLag archiveLag
	// bulkSequence is the last entry of an import or restore that this store has proposed.
	bulkSequence atomic.Uint64
	// committedBytes is the size of the entries that have committed since the replica was opened.
	committedBytes atomic.Int64
	// replayBound caches the result of findReplayBound.
	replayBound atomic.Pointer[replayBound]
}

// replayBound is the highest sequence that a replay of the log through commitIndex can add.
type replayBound struct{ commitIndex, sequence uint64 }

// findReplayBound returns the highest sequence in the log after appliedIndex and through commitIndex, or the maximum if that is unreadable.
func (r *replica) findReplayBound(appliedIndex, commitIndex uint64) uint64 {
	if cached := r.retention.replayBound.Load(); cached != nil && cached.commitIndex == commitIndex {
		return cached.sequence
	}
	bound := &replayBound{commitIndex: commitIndex}
	for index := appliedIndex + 1; index <= commitIndex; {
		raftEntries, err := r.raft.ReadRetiredEntries(max(index, r.raft.FirstIndex()), commitIndex+1, logReadBytes)
		if err != nil || len(raftEntries) == 0 {
			return math.MaxUint64
		}
		for _, raftEntry := range raftEntries {
			if index = raftEntry.Index + 1; len(raftEntry.Data) == 0 {
				continue
			}
			proposal, err := decodeProposal(raftEntry.Data)
			if err != nil {
				return math.MaxUint64
			}
			bound.sequence = max(bound.sequence, proposal.GetFirstSequence()+uint64(len(proposal.GetEntries()))-1)
		}
	}
	r.retention.replayBound.Store(bound)
	return bound.sequence
}

// HasUnarchivedLog reports whether the shard's replica keeps entries for the vault that are within the
// backlog budget. Removing the replica would discard them.
func (s *Store) HasUnarchivedLog(shard uint32) bool {
	found := s.getReplica(shard)
	if s.options.ArchiveCopyCount == 0 {
		return false
	}
	copyCount := s.options.ArchiveCopyCount
	if s.vaultNodes.hasOnlyOneCopy() {
		copyCount = 1
	}
	archived := s.archive.findArchivedSequence(shard, copyCount)
	if hasSavedEntries := archived < s.savedLog.getLastSequence(shard); hasSavedEntries || found == nil {
		return hasSavedEntries
	}
	committed := found.committed.Load()
	// After a restart, the log has committed entries beyond the state until they are applied again, which needs a verification.
	commitIndex := found.raft.FindCommitIndex()
	isReplaying := committed.GetIndex() < commitIndex
	// A replica whose former voters have all been removed is never verified.
	if isReplaying && !found.raft.IsVerified() && archived >= committed.GetPosition().GetSequence() {
		isReplaying = archived < found.findReplayBound(committed.GetIndex(), commitIndex)
	}
	firstIndex := max(found.getFirstIndex(), found.raft.FindRetentionIndex(s.getLogBudget())+1)
	return isReplaying || firstIndex <= committed.GetIndex() && archived < committed.GetPosition().GetSequence()
}

// getLogBudget returns the part of the backlog budget that the saved entries leave to the Raft log.
func (s *Store) getLogBudget() int64 {
	return max(s.backlogBudgetBytes.Load()-s.savedLog.countBytes(), 0)
}

// saveUnarchivedLog durably copies the committed entries that the vault lacks out of the Raft log, which a snapshot
// is about to replace. It skips those that are saved already, and stops at the backlog budget.
func (r *replica) saveUnarchivedLog() error {
	s := r.store
	if s.options.ArchiveCopyCount == 0 {
		return nil
	}
	cursor := &logCursor{replica: r}
	for last := r.committed.Load().GetPosition().GetSequence(); ; {
		// Acknowledgements and truncation continue meanwhile.
		retained, err := r.findFirstSequence()
		if err != nil {
			return err
		}
		first := max(cursor.sequence, retained, s.savedLog.getLastSequence(r.shard)+1, s.archive.findArchivedSequence(r.shard, s.options.ArchiveCopyCount)+1)
		if first > last {
			return nil
		} else if first != cursor.sequence {
			cursor = &logCursor{replica: r, sequence: first}
		}
		entries, err := cursor.readNext()
		if errors.Is(err, errTruncated) {
			cursor = &logCursor{replica: r, sequence: first + 1}
			continue
		} else if err != nil {
			return err
		}
		maxBytes := min(s.getLogBudget(), s.countSpareBytes())
		if isSaved, err := s.savedLog.add(r.shard, first, entries, maxBytes); err != nil {
			return err
		} else if !isSaved {
			r.logger.Warn("unarchived entries exceed the backlog budget, so a snapshot will discard them",
				"first_sequence", first, "last_sequence", last, "remaining_budget_bytes", maxBytes)
			return nil
		}
	}
}

// trimSavedEntries removes the saved entries that the vault has, and the oldest ones beyond the backlog budget.
func (s *Store) trimSavedEntries(shard uint32) error {
	archived := s.archive.findArchivedSequence(shard, s.options.ArchiveCopyCount)
	excessBytes := s.savedLog.countBytes() - s.backlogBudgetBytes.Load()
	return s.savedLog.removeFiles(shard, func(file savedFile) bool {
		if file.lastSequence > archived && excessBytes <= 0 && s.options.ArchiveCopyCount > 0 {
			return false
		}
		excessBytes -= file.size
		return true
	})
}

func (r *replica) removeSavedEntries() error {
	saved := r.store.savedLog
	if len(saved.listFiles(r.shard)) == 0 {
		return nil
	}
	return errors.Join(saved.removeFiles(r.shard, func(savedFile) bool { return true }), durable.SyncDirectory(saved.fs, saved.directory))
}

// updateBacklogBudget also records the free space.
func (s *Store) updateBacklogBudget() {
	budgetBytes, err := s.computeBacklogBudget(s.host.Status().LogBytes + s.savedLog.countBytes())
	if err != nil {
		s.options.Logger.Error("backlog budget ignores the free disk space", "error", err)
		budgetBytes = s.options.BacklogBudgetBytes
	}
	s.backlogBudgetBytes.Store(budgetBytes)
}

// advanceTruncationLimits updates every replica's limit. After an error the log is kept for longer.
func (s *Store) advanceTruncationLimits() {
	s.updateBacklogBudget()
	for _, shard := range s.savedLog.listShards() {
		if err := s.trimSavedEntries(shard); err != nil {
			s.options.Logger.Error("saved entries were not removed", "shard", shard, "error", err)
		}
	}
	for _, replica := range s.listReplicas() {
		replica.proposals.removeBefore(replica.getFirstIndex())
		if err := replica.advanceTruncationLimit(s.getLogBudget()); err != nil && s.running.Err() == nil {
			replica.logger.Error("truncation limit did not advance", "error", err)
		}
	}
}

// countSpareBytes returns the free disk space that the backlog may still take.
func (s *Store) countSpareBytes() int64 {
	usage, err := s.options.FS.GetDiskUsage(s.options.DataDirectory)
	if err != nil {
		return math.MaxInt64 // Maintenance reports the error.
	}
	return s.computeSpareBytes(usage)
}

// computeSpareBytes is negative if the backlog has to shrink. It excludes ReserveBytes, so that the backlog never stops writes.
func (s *Store) computeSpareBytes(usage vfs.DiskUsage) int64 {
	return int64(usage.AvailBytes) - s.options.ReserveBytes - int64(min(usage.TotalBytes/reservedDiskDivisor, maxReservedDiskBytes))
}

// GetFreeBytes returns the free space of the data directory's disk as of the last second, or math.MaxInt64
// if that is unknown. It performs no I/O.
func (s *Store) GetFreeBytes() int64 { return s.freeBytes.Load() }

// computeBacklogBudget also records the free space. logBytes includes the saved entries.
func (s *Store) computeBacklogBudget(logBytes int64) (int64, error) {
	usage, err := s.options.FS.GetDiskUsage(s.options.DataDirectory)
	if errors.Is(err, vfs.ErrUnsupported) {
		return s.options.BacklogBudgetBytes, nil
	} else if err != nil {
		return 0, fmt.Errorf("read disk usage: directory=%s: %w", s.options.DataDirectory, err)
	}
	s.freeBytes.Store(int64(usage.AvailBytes))
	return max(min(s.options.BacklogBudgetBytes, logBytes+s.computeSpareBytes(usage)), 0), nil
}

func (r *replica) advanceTruncationLimit(budgetBytes int64) error {
	// The log of a replica that has not started may not match its state yet, and a retired one must keep its log.
	if r.applier.applied.get().GetIndex() == 0 || !r.raft.IsVerified() {
		return nil
	}
	limit, err := r.store.db.ReadDurableIndex(r.shard)
	if err != nil {
		return err
	}
	if r.store.options.ArchiveCopyCount > 0 {
		if err := r.updateArchivedIndex(); err != nil {
			return err
		}
		limit = min(limit, max(r.retention.archivedIndex, r.raft.FindRetentionIndex(budgetBytes)))
		r.retention.backlogBytes.Store(r.estimateBacklogBytes())
	}
	r.retention.truncatableIndex.Store(limit)
	return nil
}

// estimateBacklogBytes assumes that the retained Raft entries are of equal size.
func (r *replica) estimateBacklogBytes() (byteCount int64) {
	for _, file := range r.store.savedLog.listFiles(r.shard) {
		byteCount += file.size
	}
	first, end := r.getFirstIndex(), r.committed.Load().GetIndex()+1
	if first >= end {
		return byteCount
	}
	unarchivedCount := end - max(r.retention.archivedIndex+1, first)
	return byteCount + int64(float64(r.raft.LogBytes())*float64(unarchivedCount)/float64(end-first))
}

func (r *replica) updateArchivedIndex() error {
	committed, state := r.committed.Load(), &r.retention
	sequence := min(r.store.archive.findArchivedSequence(r.shard, r.store.options.ArchiveCopyCount), committed.GetPosition().GetSequence())
	if sequence == state.archivedSequence {
		return nil
	}
	if sequence < state.archivedSequence {
		state.archivedIndex = 0
	}
	index, _, err := r.findProposal(committed, state.archivedIndex+1, sequence+1)
	if err != nil {
		return err
	}
	state.archivedIndex, state.archivedSequence = index-1, sequence
	return nil
}
