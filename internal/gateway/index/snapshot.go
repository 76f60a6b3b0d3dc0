package index

import (
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
)

// ApplySnapshotRow is Apply for a long run of rows, after which the caller must call FinishSnapshot before any other
// method but Free. It only appends new tokens to their partitions. Inserting each would miss the cache, and move
// it about six times as the partition grows. It skips the rows at or below the horizon.
func (x *Index) ApplySnapshotRow(change *Change) {
	if x.skipIfExpired(change) {
		return
	}
	if change.key.Kind != logentry.KindToken || change.isDelete {
		x.FinishSnapshot()
	} else if entry := x.tokens.stage(&change.key.TokenID); entry != nil {
		x.fillToken(entry, change)
		return
	}
	x.Apply(change)
}

// FinishSnapshot builds each partition's table once, at its final size.
func (x *Index) FinishSnapshot() {
	staged := x.tokens.staged
	x.tokens.staged = nil
	for index := range staged {
		if staged[index].count == 0 {
			continue
		}
		partition := &x.tokens.partitions[index]
		partition.blocks, partition.count = append(partition.blocks, staged[index].blocks...), partition.count+staged[index].count
		partition.earliestPeriod = 0
		for _, replaced := range x.tokens.resize(partition) {
			x.unrefToken(&replaced)
		}
	}
}

// stage returns a new entry with flagExists that is not yet in the table, or nil if the table has one for id.
func (t *tokenTable) stage(id *token.ID) *tokenEntry {
	key, hash := t.encodeID(id)
	if t.find(&key, hash) != nil {
		return nil
	}
	if t.staged == nil {
		t.staged = make([]tokenPartition, len(t.partitions))
	}
	staged := &t.staged[t.computePartitionIndex(hash)]
	if staged.count == staged.capacity() {
		staged.blocks, t.blockCount = append(staged.blocks, tokenBlocks.allocate()), t.blockCount+1
	}
	entry := staged.getEntry(staged.count)
	*entry = tokenEntry{key: key, expiryTag: t.horizon.assignTag(id.Expiry()), flags: flagExists}
	staged.count++
	return entry
}
