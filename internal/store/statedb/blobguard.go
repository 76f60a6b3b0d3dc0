package statedb

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// blobRewriteCategory marks the file that replaces a blob file with many deleted values.
const blobRewriteCategory vfs.DiskWriteCategory = "pebble-blob-file-rewrite"

// blobGuard is Pebble's file system. Pebble v2.1.7 panics if it cannot open a blob file, or finds a damaged block
// while it rewrites one. The guard finds that damage first, fails the database, and gives Pebble an ordinary error.
// See journal/state-database.md.
type blobGuard struct {
	vfs.FS
	db *DB
	// rewrittenNumber is the input of the running blob rewrite. Pebble runs one at a time.
	rewrittenNumber atomic.Uint64
	// blobWriteError is the first error that a blobOutput did not return to Pebble.
	blobWriteError atomic.Pointer[error]
}

func (db *DB) installBlobGuard() {
	guard := &blobGuard{FS: db.pebbleOptions.FS, db: db}
	db.pebbleOptions.FS = guard
	db.pebbleOptions.EventListener.BlobFileRewriteBegin = func(info pebble.BlobFileRewriteInfo) {
		guard.rewrittenNumber.Store(uint64(info.Input.DiskFileNum))
	}
}

func (g *blobGuard) Unwrap() vfs.FS { return g.FS }

// Open verifies the footer of a blob file.
func (g *blobGuard) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := g.FS.Open(path, options...)
	if !strings.HasSuffix(path, blobSuffix) {
		return file, err
	}
	if err == nil {
		if err = verifyBlobFooter(file); err == nil {
			return file, nil
		}
		err = errors.Join(err, file.Close())
	}
	return nil, g.db.failIfDamaged(path, err)
}

func verifyBlobFooter(file vfs.File) error {
	readable, err := sstable.NewSimpleReadable(file)
	if err == nil {
		_, err = blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	}
	return err
}

// Create verifies the input of a blob rewrite, which creates its output before it reads. It wraps the other
// blob and table files, see blobOutput.
func (g *blobGuard) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == blobRewriteCategory {
		inputPath := g.db.getPath(dataFile{g.rewrittenNumber.Load(), blobSuffix})
		input, err := g.FS.Open(inputPath)
		if err == nil {
			err = g.db.verifyFile(input, blobSuffix)
		}
		if err != nil {
			return nil, g.db.failIfDamaged(inputPath, err)
		}
	}
	file, err := g.FS.Create(path, category)
	switch {
	case err != nil:
		return nil, err
	case strings.HasSuffix(path, blobSuffix):
		return blobOutput{File: file, guard: g, path: path, isRewrite: category == blobRewriteCategory}, nil
	case strings.HasSuffix(path, tableSuffix):
		return tableOutput{File: file, guard: g}, nil
	}
	return file, nil
}

// checkFilesExist finds the blob files that are missing before Pebble starts, which it would never try to open.
// It opens the database read-only, so that no compaction runs.
func (db *DB) checkFilesExist() error {
	options := db.pebbleOptions.Clone()
	options.ReadOnly, options.DisableTableStats = true, true
	if description, err := pebble.Peek(db.directory, options.FS); err != nil || !description.Exists {
		return nil //nolint:nilerr // The database is new, or pebble.Open reports the error.
	}
	database, err := pebble.Open(db.directory, options)
	if err != nil {
		return err
	}
	files, err := listDataFiles(database)
	for _, file := range files {
		if _, statErr := options.FS.Stat(db.getPath(file)); statErr != nil {
			err = fmt.Errorf("find data file: %w", statErr)
			break
		}
	}
	return errors.Join(err, database.Close())
}
