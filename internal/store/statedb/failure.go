package statedb

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
)

// ErrCorrupt reports that a file of the database is damaged or missing.
var ErrCorrupt = errors.New("state database is corrupt")

// isDiskError reports whether err does not end without an operator, unlike a shortage of descriptors or memory. Pebble would
// repeat a flush or compaction forever, and block every write once its memtables are full.
func isDiskError(err error) bool {
	number, isSystemError := errors.AsType[syscall.Errno](err)
	return isSystemError && !number.Temporary() && number != syscall.ENOMEM
}

// Failed returns a channel that is closed once the database has found corruption or cannot write its disk.
func (db *DB) Failed() <-chan struct{} { return db.usable.Done() }

// Err returns why Failed is closed, or nil.
func (db *DB) Err() error { return context.Cause(db.usable) }

// watchFailures adds the listeners that close Failed.
func (db *DB) watchFailures() {
	db.usable, db.fail = context.WithCancelCause(context.Background())
	listener := db.pebbleOptions.EventListener
	listener.DataCorruption = func(info pebble.DataCorruptionInfo) {
		db.fail(fmt.Errorf("%w: file=%s: %w", ErrCorrupt, info.Path, info.Details))
	}
	logError := listener.BackgroundError
	listener.BackgroundError = func(err error) {
		if db.Err() == nil {
			logError(err)
		}
		db.failIfCorrupt(err)
		db.failIfUnwritable(err)
	}
	// Pebble reports a failed rewrite only here, and repeats it at once.
	listener.BlobFileRewriteEnd = func(info pebble.BlobFileRewriteInfo) { db.failIfUnwritable(info.Err) }
}

func (db *DB) failIfUnwritable(err error) {
	if isDiskError(err) {
		db.fail(fmt.Errorf("write state database: %w", err))
	}
}

// failIfCorrupt closes Failed if err reports damage. Pebble calls the DataCorruption listener for table files, but
// not for the values that a read or a compaction fetches from a blob file.
func (db *DB) failIfCorrupt(err error) {
	if pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) {
		db.fail(fmt.Errorf("%w: %w", ErrCorrupt, err))
	}
}

// failIfDamaged closes Failed if err reports damage of the file at path. Pebble does not take the result for
// corruption, which it could not report without a panic.
func (db *DB) failIfDamaged(path string, err error) error {
	if isDamage(err) {
		err = fmt.Errorf("%w: file=%s: %s", ErrCorrupt, path, err.Error())
		db.fail(err)
	}
	return err
}

// failIfUnreadable closes Failed if a read would fail again, so that another replica serves it. It returns err.
func (db *DB) failIfUnreadable(err error) error {
	if isDamage(err) {
		db.fail(fmt.Errorf("%w: %w", ErrCorrupt, err))
	} else if isDiskError(err) {
		db.fail(err)
	}
	return err
}

// markCorruption adds ErrCorrupt to an error of pebble.Open that no restart can repair.
func markCorruption(err error) error {
	if _, isSystemError := errors.AsType[syscall.Errno](err); isSystemError && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrCorrupt, err)
}
