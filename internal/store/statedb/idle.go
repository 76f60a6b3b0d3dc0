package statedb

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tessaly/registry/internal/base/wakeup"
)

// IdleCheckInterval is the time between two calls of CompactIfIdle.
const IdleCheckInterval = 250 * time.Millisecond

const (
	// maxIdleLevelZeroBytes is the size of the tables that an idle database leaves in level 0. A load of tokens leaves up to
	// compactedSublevelCount whole memtables there, which would be compacted during later writes, and slow their look-ups until then.
	maxIdleLevelZeroBytes = 16 << 20
	// A database is idle until maxIdleWriteBytes have been written since the last call of CompactIfIdle.
	maxIdleWriteBytes      = 32 << 10
	compactionPollInterval = 20 * time.Millisecond
)

// idleCompactor is the state of CompactIfIdle.
type idleCompactor struct {
	maxLevelZeroBytes uint64
	writtenBytes      atomic.Int64
	// onBegin, if set, is called when a compaction of level 0 begins.
	onBegin atomic.Pointer[context.CancelFunc]
}

func (db *DB) watchCompactions() {
	db.idle.maxLevelZeroBytes = maxIdleLevelZeroBytes
	previous := db.pebbleOptions.EventListener.CompactionBegin
	db.pebbleOptions.EventListener.CompactionBegin = func(info pebble.CompactionInfo) {
		previous(info)
		if onBegin := db.idle.onBegin.Load(); onBegin != nil && len(info.Input) > 0 && info.Input[0].Level == 0 {
			(*onBegin)()
		}
	}
}

// CompactIfIdle moves the tables of level 0 down while almost nothing is written. One goroutine calls it every IdleCheckInterval.
func (db *DB) CompactIfIdle(ctx context.Context) error {
	defer db.idle.writtenBytes.Store(0)
	for previousBytes := ^uint64(0); db.idle.writtenBytes.Load() < maxIdleWriteBytes; {
		metrics := db.pebble.Metrics()
		byteCount := uint64(metrics.Levels[0].TablesSize)
		switch {
		case byteCount <= db.idle.maxLevelZeroBytes:
			return nil
		case metrics.Compact.NumInProgress > 0:
			// Pebble first makes room in the levels below. A compaction that waits for disk space may never do that.
			if !wakeup.Sleep(ctx, compactionPollInterval) || db.space.hasDeferredCompaction() {
				return nil
			}
		case byteCount >= previousBytes:
			return nil
		default:
			if err := db.startLevelZeroCompaction(ctx); err != nil {
				return fmt.Errorf("compact level 0: table_bytes=%d: %w", byteCount, err)
			}
			previousBytes = byteCount
		}
	}
	return nil
}

// startLevelZeroCompaction compacts the largest table of level 0, and those that overlap it. Pebble's Compact would continue through
// all levels, unless its context ends once the first compaction has begun, which does not stop that one.
func (db *DB) startLevelZeroCompaction(ctx context.Context) error {
	levels, err := db.pebble.SSTables()
	if err != nil || len(levels[0]) == 0 {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	db.idle.onBegin.Store(&cancel)
	defer db.idle.onBegin.Store(nil)
	defer db.flushPacer.Suspend()() // A compaction waits for the memtables that overlap it.
	// The first key may be the shard's applied state, which every memtable has.
	key := slices.MaxFunc(levels[0], func(left, right pebble.SSTableInfo) int { return cmp.Compare(left.Size, right.Size) }).Largest.UserKey
	if err := db.pebble.Compact(ctx, key, append(slices.Clip(key), 0), false); ctx.Err() == nil {
		return err
	}
	return nil
}
