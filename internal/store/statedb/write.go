package statedb

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tessaly/registry/internal/logentry"
	"github.com/tessaly/registry/internal/store/storepb"
)

// maxRetainedBatchBytes bounds the batch buffers that Pebble reuses. Its default of 1 MiB is just below the size
// of a restore's entry, each of which would then allocate a buffer.
const maxRetainedBatchBytes = 4 << 20

// Write applies the entries' mutations in order and records applied, all atomically. The change is
// visible on return and durable after the next flush. It blocks while Pebble stalls writes.
func (db *DB) Write(shard uint32, entries []*logentry.Entry, applied *storepb.AppliedState) error {
	batch := db.pebble.NewBatchWithSize(estimateBatchSize(entries), pebble.WithMaxRetainedSizeBytes(maxRetainedBatchBytes))
	err := fillBatch(batch, shard, entries, applied)
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	if err := errors.Join(err, batch.Close()); err != nil {
		return fmt.Errorf("write state: shard=%d index=%d: %w", shard, applied.GetIndex(), err)
	}
	return nil
}

func estimateBatchSize(entries []*logentry.Entry) int {
	const appliedStateBytes, recordOverheadBytes = 256, 16
	size := appliedStateBytes
	for _, entry := range entries {
		for _, mutation := range entry.GetMutations() {
			size += len(mutation.GetKey()) + len(mutation.GetValue()) + recordOverheadBytes
		}
	}
	return size
}

func fillBatch(batch *pebble.Batch, shard uint32, entries []*logentry.Entry, applied *storepb.AppliedState) error {
	var key []byte
	for _, entry := range entries {
		for _, mutation := range entry.GetMutations() {
			key = appendKey(key[:0], shard, mutation.GetKey())
			var err error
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
			if err != nil {
				return fmt.Errorf("sequence=%d: %w", entry.GetSequence(), err)
			}
		}
	}
	encoded, err := applied.MarshalVT()
	if err != nil {
		return err
	}
	return batch.Set(appendKey(key[:0], shard, appliedStateKey), encoded, nil)
}
