package store

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
)

// maxArchiveCopies bounds the vault copies whose acknowledgements a store remembers.
const maxArchiveCopies = 64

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

// forgetAfter lowers every copy's acknowledgement of a shard to sequence.
func (a *archiveAcknowledgements) forgetAfter(shard uint32, sequence uint64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, sequences := range a.sequences {
		sequences[shard] = min(sequences[shard], sequence)
	}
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
	sizes        committedSizes
	// fullAtBytes is the value of diskCredit.committedBytes at which the shard's voters have no room left, or nil if that is unknown.
	fullAtBytes atomic.Pointer[int64]
	// creditLimits is nil while the voters' disks are unknown.
	creditLimits atomic.Pointer[creditLimits]
	// saveMutex serializes the changes of savedSequence and isDestroyed with the files that they stand for.
	saveMutex   sync.Mutex
	isDestroyed bool
	// savedSequence is the last entry that has been copied to the saved log, which may have deleted it since.
	savedSequence atomic.Uint64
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

// advanceTruncationLimits updates every replica's limit. After an error the log is kept for longer.
func (s *Store) advanceTruncationLimits() {
	s.updateBacklogBudget()
	for _, replica := range s.listReplicas() {
		replica.proposals.removeBefore(replica.getFirstIndex())
		if err := replica.advanceTruncationLimit(s.getLogBudget()); err != nil && s.running.Err() == nil {
			replica.logger.Error("truncation limit did not advance", "error", err)
		}
	}
}

// canTruncate is false for a replica that has not started, whose log may not match its state yet, and for a retired one.
func (r *replica) canTruncate() bool {
	return r.applier.applied.get().GetIndex() > 0 && r.raft.IsVerified()
}

func (r *replica) advanceTruncationLimit(budgetBytes int64) error {
	if !r.canTruncate() {
		return nil
	}
	limit, err := r.store.db.ReadDurableIndex(r.shard)
	if err != nil {
		return err
	}
	if r.store.options.ArchiveCopyCount > 0 {
		if limit, err = r.limitTruncationForVault(limit, budgetBytes); err != nil {
			return err
		}
	}
	r.retention.truncatableIndex.Store(limit)
	return nil
}

// limitTruncationForVault lowers limit to the entries that are archived or saved, or that lie outside the newest budgetBytes of the log.
func (r *replica) limitTruncationForVault(limit uint64, budgetBytes int64) (uint64, error) {
	if err := r.updateArchivedIndex(); err != nil {
		return 0, err
	}
	committed, securedIndex := r.committed.Load(), r.retention.archivedIndex
	if saved := r.retention.savedSequence.Load(); saved > r.retention.archivedSequence {
		index, _, err := r.findProposal(committed, securedIndex+1, saved+1)
		if err != nil {
			return 0, err
		}
		securedIndex = index - 1
	}
	r.retention.backlogBytes.Store(r.estimateBacklogBytes(securedIndex))
	if limit = min(limit, max(securedIndex, r.raft.FindRetentionIndex(budgetBytes))); limit <= securedIndex {
		return limit, nil
	}
	_, endSequence, err := r.findProposal(committed, limit+1, 0)
	if err != nil {
		return 0, err
	}
	return limit, r.recordLogDiscard(endSequence)
}

// estimateBacklogBytes adds the log after securedIndex to the saved entries. It assumes that the retained Raft entries are of equal size.
func (r *replica) estimateBacklogBytes(securedIndex uint64) int64 {
	byteCount := r.store.savedLog.countBytesAfter(r.shard, 0)
	first, end := r.getFirstIndex(), r.committed.Load().GetIndex()+1
	if first >= end {
		return byteCount
	}
	unarchivedCount := end - min(max(securedIndex+1, first), end)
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
