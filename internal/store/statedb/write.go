package statedb

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/store/storepb"
)

// maxRetainedBatchBytes bounds the batch buffers that Pebble reuses. Its default of 1 MiB is just below the size
// of a restore's entry, each of which would then allocate a buffer.
const maxRetainedBatchBytes = 4 << 20

// minLargeWriteBytes is the size from which a write takes about half a millisecond. The shards' writes are due together, and
// would otherwise occupy every processor during a restore or an import.
const minLargeWriteBytes = 64 << 10

// Write applies the entries' mutations in order and records applied, all atomically. The change is
// visible on return and durable after the next flush. It blocks while Pebble stalls writes.
func (db *DB) Write(shard uint32, entries []*logentry.Entry, applied *storepb.AppliedState) error {
	db.spans.addShard(shard)
	mutations, byteCount := collectMutations(entries)
	if byteCount >= minLargeWriteBytes {
		db.largeWrites.Acquire()
		defer db.largeWrites.Release()
	}
	batch := db.pebble.NewBatchWithSize(byteCount, pebble.WithMaxRetainedSizeBytes(maxRetainedBatchBytes))
	mutations = sortMutations(mutations)
	err := fillBatch(batch, shard, mutations, applied)
	if err == nil {
		db.unflushedBytes.Add(int64(batch.Len()))
		db.idle.writtenBytes.Add(int64(batch.Len()))
		db.flushPacer.RecordCommit(batch.Len())
		err = batch.Commit(pebble.NoSync)
	}
	if err := errors.Join(err, batch.Close()); err != nil {
		return fmt.Errorf("write state: shard=%d index=%d: %w", shard, applied.GetIndex(), err)
	}
	if slices.ContainsFunc(mutations, changesDocument) {
		db.isReclaimed.Store(false)
	}
	return nil
}

// indexedMutation is a mutation with its index in the order of commits.
type indexedMutation struct {
	*logentry.Mutation
	index int
}

// collectMutations returns the entries' mutations, and an upper estimate of their size in a batch.
func collectMutations(entries []*logentry.Entry) (mutations []indexedMutation, byteCount int) {
	const appliedStateBytes, recordOverheadBytes = 256, 16
	count := 0
	for _, entry := range entries {
		count += len(entry.GetMutations())
	}
	mutations, byteCount = make([]indexedMutation, 0, count), appliedStateBytes
	for _, entry := range entries {
		for _, mutation := range entry.GetMutations() {
			mutations = append(mutations, indexedMutation{mutation, len(mutations)})
			byteCount += len(mutation.GetKey()) + len(mutation.GetValue()) + recordOverheadBytes
		}
	}
	return mutations, byteCount
}

// sortMutations returns mutations with the same effect, in the memory of its argument. Between range deletes
// they are in key order, with only the last of each key. Consecutive insertions into the memtable then
// follow the same skiplist nodes, which are in the CPU cache.
func sortMutations(mutations []indexedMutation) []indexedMutation {
	sorted := mutations[:0]
	for len(mutations) > 0 {
		count := slices.IndexFunc(mutations, func(mutation indexedMutation) bool {
			return mutation.GetType() == logentry.MutationType_MUTATION_TYPE_DELETE_RANGE
		})
		if count < 0 {
			count = len(mutations)
		}
		run := mutations[:max(count, 1)]
		mutations = mutations[len(run):]
		slices.SortFunc(run, func(left, right indexedMutation) int {
			return cmp.Or(bytes.Compare(left.GetKey(), right.GetKey()), right.index-left.index)
		})
		sorted = append(sorted, slices.CompactFunc(run, func(left, right indexedMutation) bool { return bytes.Equal(left.GetKey(), right.GetKey()) })...)
	}
	return sorted
}

func fillBatch(batch *pebble.Batch, shard uint32, mutations []indexedMutation, applied *storepb.AppliedState) error {
	encoded, err := applied.MarshalVT()
	if err != nil {
		return err
	}
	key := appendKey(nil, shard, appliedStateKey)
	err = batch.Set(key, encoded, nil)
	for _, mutation := range mutations {
		if err != nil {
			break
		}
		key = appendKey(key[:0], shard, mutation.GetKey())
		switch mutation.GetType() {
		case logentry.MutationType_MUTATION_TYPE_PUT:
			err = batch.Set(key, mutation.GetValue(), nil)
		case logentry.MutationType_MUTATION_TYPE_DELETE:
			err = batch.Delete(key, nil)
		case logentry.MutationType_MUTATION_TYPE_DELETE_RANGE:
			err = batch.DeleteRange(key, appendKey(nil, shard, mutation.GetValue()), nil)
		default:
			err = fmt.Errorf("unknown mutation_type=%d", mutation.GetType())
		}
	}
	return err
}
