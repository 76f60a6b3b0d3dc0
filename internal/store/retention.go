package store

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// The vault's backlog leaves a fifth of the disk free, or maxReservedDiskBytes if that is less.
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
}

// HasUnarchivedLog reports whether the shard's replica keeps entries for the vault that are within the
// backlog budget. Removing the replica would discard them.
func (s *Store) HasUnarchivedLog(shard uint32) bool {
	found := s.getReplica(shard)
	if found == nil || s.options.ArchiveCopyCount == 0 {
		return false
	}
	committed := found.committed.Load()
	firstIndex := max(found.getFirstIndex(), found.raft.FindRetentionIndex(s.backlogBudgetBytes.Load())+1)
	return firstIndex <= committed.GetIndex() &&
		s.archive.findArchivedSequence(shard, s.options.ArchiveCopyCount) < committed.GetPosition().GetSequence()
}

// advanceTruncationLimits updates every replica's limit. After an error the log is kept for longer.
func (s *Store) advanceTruncationLimits() {
	budgetBytes, err := s.computeBacklogBudget(s.host.Status().LogBytes)
	if err != nil {
		s.options.Logger.Error("backlog budget ignores the free disk space", "error", err)
		budgetBytes = s.options.BacklogBudgetBytes
	}
	s.backlogBudgetBytes.Store(budgetBytes)
	for _, replica := range s.listReplicas() {
		if err := replica.advanceTruncationLimit(budgetBytes); err != nil && s.running.Err() == nil {
			replica.logger.Error("truncation limit did not advance", "error", err)
		}
	}
}

// GetFreeBytes returns the free space of the data directory's disk as of the last second, or math.MaxInt64
// if that is unknown. It performs no I/O.
func (s *Store) GetFreeBytes() int64 { return s.freeBytes.Load() }

// computeBacklogBudget also records the free space.
func (s *Store) computeBacklogBudget(logBytes int64) (int64, error) {
	usage, err := s.options.FS.GetDiskUsage(s.options.DataDirectory)
	if errors.Is(err, vfs.ErrUnsupported) {
		return s.options.BacklogBudgetBytes, nil
	} else if err != nil {
		return 0, fmt.Errorf("read disk usage: directory=%s: %w", s.options.DataDirectory, err)
	}
	s.freeBytes.Store(int64(usage.AvailBytes))
	reservedBytes := int64(min(usage.TotalBytes/reservedDiskDivisor, maxReservedDiskBytes))
	return max(min(s.options.BacklogBudgetBytes, logBytes+int64(usage.AvailBytes)-reservedBytes), 0), nil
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
func (r *replica) estimateBacklogBytes() int64 {
	first, end := r.getFirstIndex(), r.committed.Load().GetIndex()+1
	if first >= end {
		return 0
	}
	unarchivedCount := end - max(r.retention.archivedIndex+1, first)
	return int64(float64(r.raft.LogBytes()) * float64(unarchivedCount) / float64(end-first))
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
