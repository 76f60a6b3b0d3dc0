package statedb

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessaly/registry/internal/store/storepb"
)

const (
	// importFileBytes is the size at which an Import starts its next table file.
	importFileBytes = 128 << 20
	// spaceCheckBytes are staged between two readings of the free space.
	spaceCheckBytes = 1 << 20
)

// Import stages a complete replacement of one shard's state in table files. Nothing is visible before
// Install. It is not safe for concurrent use.
type Import struct {
	db     *DB
	shard  uint32
	paths  []string
	writer *sstable.Writer
	key    []byte
	// uncheckedBytes were staged since the last reading of the free space.
	uncheckedBytes int
	checkedBytes   int64
}

// NewImport starts an import of the rows that belong to applied. The caller must call Close.
func (db *DB) NewImport(shard uint32, applied *storepb.AppliedState) (*Import, error) {
	encoded, err := applied.MarshalVT()
	if err != nil {
		return nil, fmt.Errorf("encode applied state: shard=%d: %w", shard, err)
	}
	// The state travels inside the ingested files, so that no crash separates it from the rows.
	staged := &Import{db: db, shard: shard}
	if err := staged.Add(appliedStateKey, encoded); err != nil {
		return nil, errors.Join(err, staged.Close())
	}
	return staged, nil
}

// Add stages a row. Keys must be strictly ascending.
func (i *Import) Add(key, value []byte) error {
	if i.uncheckedBytes += len(key) + len(value); i.uncheckedBytes >= spaceCheckBytes {
		i.checkedBytes, i.uncheckedBytes = i.checkedBytes+int64(i.uncheckedBytes), 0
		if err := i.db.space.checkStagingSpace(i.checkedBytes); err != nil {
			return fmt.Errorf("stage row: shard=%d: %w", i.shard, err)
		}
	}
	if i.writer == nil {
		if err := i.startFile(); err != nil {
			return err
		}
	}
	i.key = appendKey(i.key[:0], i.shard, key)
	if err := i.writer.Set(i.key, value); err != nil {
		return fmt.Errorf("stage row: shard=%d: %w", i.shard, err)
	}
	if i.writer.Raw().EstimatedSize() >= importFileBytes {
		return i.finishFile()
	}
	return nil
}

func (i *Import) startFile() error {
	options := i.db.pebbleOptions
	path := options.FS.PathJoin(i.db.stagingDirectory, fmt.Sprintf("%06d.sst", i.db.stagedFileCount.Add(1)))
	file, err := options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return fmt.Errorf("create staging file: shard=%d: %w", i.shard, err)
	}
	i.paths = append(i.paths, path)
	// Syncing in small steps keeps one large writeback from delaying the Raft log's fsync.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: options.BytesPerSync})
	writerOptions := options.MakeWriterOptions(len(options.Levels)-1, i.db.pebble.TableFormat())
	i.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file), writerOptions)
	return nil
}

// finishFile syncs and closes the open file, if there is one.
func (i *Import) finishFile() error {
	if i.writer == nil {
		return nil
	}
	err := i.writer.Close()
	i.writer = nil
	if err != nil {
		return fmt.Errorf("finish staging file: shard=%d: %w", i.shard, err)
	}
	return nil
}

// Install atomically and durably replaces the shard's state with the staged one. Open views keep the
// old state.
func (i *Import) Install() error {
	if err := i.finishFile(); err != nil {
		return err
	}
	// An ingestion that overlaps a memtable blocks the writes of every shard until that is flushed.
	// Flushing first leaves no overlap, because nothing else writes this shard.
	if err := i.db.Flush(); err != nil {
		return err
	}
	if _, err := i.db.pebble.IngestAndExcise(context.Background(), i.paths, nil, nil, getShardSpan(i.shard)); err != nil {
		return fmt.Errorf("install state: shard=%d file_count=%d: %w", i.shard, len(i.paths), err)
	}
	i.paths = nil
	return nil
}

// Close deletes the staged files that were not installed.
func (i *Import) Close() error {
	err := i.finishFile()
	for _, path := range i.paths {
		if removeErr := i.db.pebbleOptions.FS.Remove(path); !errors.Is(removeErr, fs.ErrNotExist) {
			err = errors.Join(err, removeErr)
		}
	}
	i.paths = nil
	return err
}
