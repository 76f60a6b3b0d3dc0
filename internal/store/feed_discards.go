package store

import (
	"maps"
	"slices"
	"sync"

	"github.com/tessaly/registry/internal/nodepb"
)

// discardTable tracks the entries that a store has given up for lack of space before any vault copy had them. The zero
// value is ready to use, and it is safe for concurrent use.
type discardTable struct {
	mutex  sync.Mutex
	shards map[uint32]shardDiscards
}

type shardDiscards struct {
	// run spans the discarded entries, and may include kept ones.
	run sequenceRun
	// entryCount is the result of countEntries.
	entryCount uint64
}

func (t *discardTable) recordRun(shard uint32, run sequenceRun) {
	if run.countEntries() == 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.shards == nil {
		t.shards = map[uint32]shardDiscards{}
	}
	discards, found := t.shards[shard]
	if found {
		run = sequenceRun{min(run.first, discards.run.first), max(run.end, discards.run.end)}
	}
	t.shards[shard] = shardDiscards{run, discards.entryCount}
}

func (t *discardTable) listRuns() map[uint32]sequenceRun {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	runs := map[uint32]sequenceRun{}
	for shard, discards := range t.shards {
		runs[shard] = discards.run
	}
	return runs
}

// countEntries returns how many of a shard's discarded entries no vault copy has passed, and fewer than backlogZoneCount zones keep.
func (t *discardTable) countEntries(shard uint32) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.shards[shard].entryCount
}

// updateShard forgets the entries through archivedSequence, and counts those of the rest that securedRuns lack.
func (t *discardTable) updateShard(shard uint32, archivedSequence uint64, securedRuns []sequenceRun) (updated shardDiscards, isFirst bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := t.shards[shard]
	updated.run = sequenceRun{max(previous.run.first, archivedSequence+1), previous.run.end}
	updated.entryCount = updated.run.countEntriesOutside(securedRuns)
	if t.shards[shard] = updated; updated.run.countEntries() == 0 {
		delete(t.shards, shard)
	}
	return updated, previous.entryCount == 0 && updated.entryCount > 0
}

// recordLogDiscard notes that the Raft log is about to lose its entries before endSequence.
func (r *replica) recordLogDiscard(endSequence uint64) error {
	first, err := r.findFirstSequence()
	if err == nil {
		first = max(first, r.retention.savedSequence.Load()+1, r.store.archive.findArchivedSequence(r.shard, 1)+1)
		r.store.backlog.discards.recordRun(r.shard, sequenceRun{first, endSequence})
	}
	return err
}

// judgeDiscards compares the discarded entries with what the vault and the other stores have, and logs each shard's first loss.
func (s *Store) judgeDiscards(peers *peerBacklogs, own *nodepb.BacklogReport) {
	// A store that has just started does not know what the vault has.
	if _, hasHeardVault := s.ListReachableCopies(); !hasHeardVault {
		return
	}
	for _, shard := range slices.Sorted(maps.Keys(s.backlog.discards.listRuns())) {
		discards, isFirst := s.backlog.discards.updateShard(shard, s.archive.findArchivedSequence(shard, 1), peers.listSecuredRuns(shard, own))
		if isFirst {
			s.options.Logger.Error("the backlog is full, so the store has discarded entries that the vault lacks, and fewer than two zones keep them",
				"shard", shard, "first_sequence", discards.run.first, "entry_count", discards.entryCount,
				"backlog_budget_bytes", s.backlogBudgetBytes.Load(), "free_bytes", s.GetFreeBytes())
		}
	}
}

// ListDiscardingShards returns the shards with entries that this store has discarded, that no vault copy has passed, and that
// fewer than two zones keep.
func (s *Store) ListDiscardingShards() (shards []uint32) {
	for _, shard := range slices.Sorted(maps.Keys(s.backlog.discards.listRuns())) {
		if s.backlog.discards.countEntries(shard) > 0 {
			shards = append(shards, shard)
		}
	}
	return shards
}
