package statedb

import (
	"context"
	"fmt"
	"slices"

	"github.com/tessaly/registry/internal/core/logentry"
)

func changesDocument(mutation indexedMutation) bool {
	kind := logentry.KindOf(mutation.GetKey())
	return kind == logentry.KindAccountDocument || kind == logentry.KindTokenDocument
}

// ReclaimDocuments compacts every table file down to the last level, unless no document has changed since it last did. Pebble
// then deletes or rewrites the blob files with deleted documents.
func (db *DB) ReclaimDocuments(ctx context.Context) error {
	if db.isReclaimed.Swap(true) {
		return nil
	}
	if err := db.compactToLastLevel(ctx); err != nil {
		db.isReclaimed.Store(false)
		return fmt.Errorf("compact documents: %w", err)
	}
	return nil
}

// compactToLastLevel compacts around one key at a time, so that it needs no more temporary space than Pebble's own compactions.
func (db *DB) compactToLastLevel(ctx context.Context) error {
	if err := db.Flush(); err != nil {
		return err
	}
	for level := range len(db.pebbleOptions.Levels) - 1 {
		levels, err := db.pebble.SSTables()
		if err != nil {
			return err
		}
		for _, table := range levels[level] {
			key := table.Smallest.UserKey
			if err := db.pebble.Compact(ctx, key, append(slices.Clip(key), 0), false); err != nil {
				return err
			}
		}
	}
	return nil
}
