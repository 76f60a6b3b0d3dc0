package statedb

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// blobOutput is a blob file that a flush or compaction writes. Pebble v2.1.7 panics if the last write, the sync or the
// close of a blob file fails. A blobOutput therefore fails the database and reports success. Pebble next syncs the
// table that references the file, where tableOutput returns the error, so neither file enters the manifest.
type blobOutput struct {
	vfs.File
	guard *blobGuard
	path  string
	// isRewrite means that no table follows. The process then ends as it does after a failed write of the manifest.
	isRewrite bool
}

func (f blobOutput) recordError(err error) {
	if err != nil {
		err = fmt.Errorf("write state database: file=%s: %w", f.path, err)
		if f.isRewrite {
			f.guard.db.pebbleOptions.Logger.Fatalf("%v", err)
		}
		f.guard.blobWriteError.CompareAndSwap(nil, &err)
		f.guard.db.fail(err)
	}
}

func (f blobOutput) Write(data []byte) (int, error) {
	_, err := f.File.Write(data)
	f.recordError(err)
	return len(data), nil
}

func (f blobOutput) Sync() error {
	f.recordError(f.File.Sync())
	return nil
}

func (f blobOutput) SyncData() error {
	f.recordError(f.File.SyncData())
	return nil
}

func (f blobOutput) SyncTo(length int64) (bool, error) {
	fullSync, err := f.File.SyncTo(length)
	f.recordError(err)
	return fullSync, nil
}

func (f blobOutput) Close() error {
	f.recordError(f.File.Close())
	return nil
}

// tableOutput is a new table file. Its syncs fail once any blobOutput of the database has failed.
type tableOutput struct {
	vfs.File
	guard *blobGuard
}

func (f tableOutput) Sync() error {
	if err := f.guard.blobWriteError.Load(); err != nil {
		return *err
	}
	return f.File.Sync()
}

func (f tableOutput) SyncData() error {
	if err := f.guard.blobWriteError.Load(); err != nil {
		return *err
	}
	return f.File.SyncData()
}
