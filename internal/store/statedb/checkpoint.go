package statedb

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// Checkpoint durably creates a database in directory, which must not exist, that has at least the given shard as
// it is now. Its files are hard links where possible. Its rows of other shards are incomplete.
func (db *DB) Checkpoint(shard uint32, directory string) error {
	if err := db.Flush(); err != nil {
		return err
	}
	span := getShardSpan(shard)
	spans := []pebble.CheckpointSpan{{Start: span.Start, End: span.End}, {Start: formatVersionKey, End: []byte("\xff\xff\xff")}}
	if err := db.pebble.Checkpoint(directory, pebble.WithRestrictToSpans(spans)); err != nil {
		return fmt.Errorf("checkpoint state: shard=%d directory=%s: %w", shard, directory, err)
	}
	return nil
}
