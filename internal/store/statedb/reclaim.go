package statedb

import (
	"context"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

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
	defer db.flushPacer.Suspend()() // A compaction waits for the memtables that overlap it.
	if err := db.Flush(); err != nil {
		return err
	}
	for level := range len(db.pebbleOptions.Levels) - 1 {
		levels, err := db.pebble.SSTables()
		if err != nil {
			return err
		}
		for _, table := range levels[level] {
			start, end := getFirstKeySpan(table)
			if err := db.pebble.Compact(ctx, start, end, false); err != nil {
				return err
			}
		}
	}
	return nil
}

func getFirstKeySpan(table pebble.SSTableInfo) (start, end []byte) {
	return table.Smallest.UserKey, append(slices.Clip(table.Smallest.UserKey), 0)
}

// ResumeBlobRewrites compacts the virtual tables, which remain of a removed or replaced shard, if a blob rewrite has removed nothing.
// Pebble counts that shard's documents as garbage, but a rewrite keeps every document of a virtual table's file.
func (db *DB) ResumeBlobRewrites(ctx context.Context) error {
	if !db.space.areRewritesPaused() {
		return nil
	}
	levels, err := db.pebble.SSTables()
	tables := slices.DeleteFunc(slices.Concat(levels...), func(table pebble.SSTableInfo) bool { return !table.Virtual })
	if len(tables) == 0 {
		return err
	}
	// Pebble compacts a table of the last level only with a newer key. The database has no range keys, so these delete nothing.
	for _, table := range tables {
		start, end := getFirstKeySpan(table)
		if err := db.pebble.RangeKeyDelete(start, end, pebble.NoSync); err != nil {
			return err
		}
	}
	if err := db.Flush(); err != nil {
		return err
	}
	for _, table := range tables {
		start, end := getFirstKeySpan(table)
		if err := db.pebble.Compact(ctx, start, end, false); err != nil {
			return fmt.Errorf("compact virtual table: %w", err)
		}
	}
	db.space.pauseRewrites(0)
	// Pebble looks for a compaction after each flush.
	return db.Flush()
}
