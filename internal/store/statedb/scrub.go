package statedb

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

const (
	// minScrubRate is in bytes per second.
	minScrubRate = 1 << 20
	// scrubBurstBytes is read without a wait.
	scrubBurstBytes = 256 << 10
)

// scrubCursorKey holds the number of the last file that the current pass has verified, so that a restart continues it.
var scrubCursorKey = []byte("\xff\xffscrub_cursor")

// Scrub verifies the checksums of the data files that the current pass has not reached, at a rate that makes a whole
// pass take at most period. Damage closes Failed. Otherwise only a read would find it, and by then the other replicas
// of a cold document may be damaged too.
func (db *DB) Scrub(ctx context.Context, period time.Duration) error {
	cursor, err := db.readScrubCursor()
	if err != nil {
		return err
	}
	files, err := listDataFiles(db.pebble)
	if err != nil {
		return fmt.Errorf("scrub: %w", err)
	}
	slices.SortFunc(files, func(left, right dataFile) int { return cmp.Compare(left.number, right.number) })
	limiter := rate.NewLimiter(rate.Limit(max(float64(db.GetStatistics().DiskBytes)/period.Seconds(), minScrubRate)), scrubBurstBytes)
	for _, file := range slices.Compact(files) {
		if file.number <= cursor {
			continue
		}
		if err := db.scrubFile(ctx, limiter, file); err != nil {
			return fmt.Errorf("scrub: %w", err)
		}
		if err := db.pebble.Set(scrubCursorKey, binary.BigEndian.AppendUint64(nil, file.number), pebble.NoSync); err != nil {
			return fmt.Errorf("write scrub cursor: %w", err)
		}
	}
	return db.pebble.Delete(scrubCursorKey, pebble.NoSync)
}

func (db *DB) readScrubCursor() (cursor uint64, err error) {
	value, closer, err := db.pebble.Get(scrubCursorKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, nil
	} else if err != nil {
		return 0, fmt.Errorf("read scrub cursor: %w", err)
	}
	_, err = binary.Decode(value, binary.BigEndian, &cursor)
	return cursor, errors.Join(err, closer.Close())
}

// scrubFile ignores a file that a compaction has made obsolete.
func (db *DB) scrubFile(ctx context.Context, limiter *rate.Limiter, file dataFile) error {
	opened, err := db.fs.Open(db.getPath(file), vfs.SequentialReadsOption)
	if err == nil {
		err = db.verifyFile(pacedFile{opened, ctx, limiter}, file.suffix)
	}
	if err == nil || ctx.Err() != nil {
		return ctx.Err()
	}
	if current, listErr := listDataFiles(db.pebble); listErr != nil || !slices.Contains(current, file) {
		return listErr
	}
	return db.failIfDamaged(db.getPath(file), err)
}

// pacedFile limits the rate of its reads, and fails them once ctx ends.
type pacedFile struct {
	vfs.File
	ctx     context.Context
	limiter *rate.Limiter
}

func (f pacedFile) ReadAt(data []byte, offset int64) (int, error) {
	for chunk := range slices.Chunk(data, scrubBurstBytes) {
		if err := f.limiter.WaitN(f.ctx, len(chunk)); err != nil {
			return 0, err
		}
	}
	return f.File.ReadAt(data, offset)
}
