// Package statedb keeps the rows of all of a store's replicas in one Pebble database.
//
// Pebble's write-ahead log is off, because the Raft log already holds every change. A crash therefore
// returns each shard to an earlier AppliedState with exactly the rows of that state, and the caller
// must keep the Raft log from ReadDurableIndex on.
package statedb

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessaly/registry/internal/admission/cpushare"
	"github.com/tessaly/registry/internal/base/diskwait"
	"github.com/tessaly/registry/internal/base/pacedfs"
	"github.com/tessaly/registry/internal/store/storepb"
)

// A key is the big-endian shard number followed by a row key. No row kind is zero, so the key with a
// single zero byte after the shard number is free for the AppliedState, and sorts before the rows.
const (
	formatVersion   = 1
	shardPrefixSize = 2
)

var (
	formatVersionKey = []byte("\xff\xffformat_version")
	appliedStateKey  = []byte{0}
)

// ErrShardNotFound reports that the database has no state for a shard.
var ErrShardNotFound = errors.New("shard has no state")

// Options configures a DB. Every field but the last two is required.
type Options struct {
	Directory     string
	FS            vfs.FS
	CacheBytes    int64
	MemTableBytes int64
	Logger        *slog.Logger
	// ReserveBytes is the free space below which the store refuses ordinary writes.
	ReserveBytes int64
	// WaitForSpace is called for each write that a full disk has refused. Without it, that write fails the database.
	WaitForSpace diskwait.Func
}

// DB is safe for concurrent use, but the calls that change one shard must not overlap.
type DB struct {
	pebble        *pebble.DB
	pebbleOptions *pebble.Options
	// fs lacks the blobGuard of pebbleOptions.FS.
	fs               vfs.FS
	directory        string
	stagingDirectory string
	stagedFileCount  atomic.Uint64
	largeWrites      cpushare.Share
	space            *spaceGuard
	spans            *spanPolicy
	flushPacer       *pacedfs.Pacer
	idle             idleCompactor
	// isReclaimed means that no document has changed since ReclaimDocuments began.
	isReclaimed atomic.Bool
	// unflushedBytes is the result of CountUnflushedBytes.
	unflushedBytes atomic.Int64
	// usable ends when fail is called.
	usable context.Context
	fail   context.CancelCauseFunc
}

// Open opens or creates the database, and deletes the files of unfinished imports.
func Open(options Options) (*DB, error) { return openPebble(options, buildPebbleOptions(options)) }

func openPebble(options Options, pebbleOptions *pebble.Options) (*DB, error) {
	db := &DB{pebbleOptions: pebbleOptions, fs: options.FS, directory: options.Directory, stagingDirectory: locateStagingDirectory(options)}
	db.flushPacer = pacedfs.NewPacer(pebbleOptions.FS, options.MemTableBytes)
	db.flushPacer.Observe(pebbleOptions.EventListener)
	pebbleOptions.FS = db.flushPacer
	db.watchFailures()
	db.installBlobGuard()
	db.space = installSpaceGuard(options, pebbleOptions, &db.unflushedBytes)
	db.watchFlushes()
	db.watchCompactions()
	db.spans = newSpanPolicy(options.MemTableBytes)
	pebbleOptions.Experimental.SpanPolicyFunc = db.spans.findSpan
	err := db.checkFilesExist()
	if err == nil {
		db.pebble, err = pebble.Open(options.Directory, db.pebbleOptions)
	}
	if err != nil {
		return nil, fmt.Errorf("open state database: directory=%s: %w", options.Directory, markCorruption(err))
	}
	if err := errors.Join(db.checkFormatVersion(), db.resetStagingDirectory(), db.Err()); err != nil {
		return nil, errors.Join(fmt.Errorf("open state database: directory=%s: %w", options.Directory, err), db.pebble.Close())
	}
	return db, nil
}

func locateStagingDirectory(options Options) string {
	return options.FS.PathJoin(options.Directory, "staging")
}

// checkFormatVersion verifies the version marker, and writes it if the database is new.
func (db *DB) checkFormatVersion() error {
	version, closer, err := db.pebble.Get(formatVersionKey)
	if errors.Is(err, pebble.ErrNotFound) {
		if err := db.pebble.Set(formatVersionKey, []byte{formatVersion}, pebble.NoSync); err != nil {
			return fmt.Errorf("write format version: %w", err)
		}
		return db.Flush()
	}
	if err != nil {
		return fmt.Errorf("read format version: %w", err)
	}
	if !bytes.Equal(version, []byte{formatVersion}) {
		err = fmt.Errorf("format_version=%d, expected [%d]", version, formatVersion)
	}
	return errors.Join(err, closer.Close())
}

func (db *DB) resetStagingDirectory() error {
	if err := db.pebbleOptions.FS.RemoveAll(db.stagingDirectory); err != nil {
		return err
	}
	return db.pebbleOptions.FS.MkdirAll(db.stagingDirectory, 0o700)
}

// Close flushes and closes the database. Every View and Import must be closed first.
func (db *DB) Close() error { return errors.Join(db.Flush(), db.pebble.Close()) }

// Flush makes every committed batch durable.
func (db *DB) Flush() error {
	defer db.flushPacer.Suspend()()
	flushed, err := db.pebble.AsyncFlush()
	if err != nil {
		return fmt.Errorf("flush state database: %w", err)
	}
	select {
	case <-flushed:
		return nil
	case <-db.Failed():
		return db.Err()
	}
}

// CountFlushes returns the number of flushes that have begun.
func (db *DB) CountFlushes() int64 { return db.flushPacer.CountFlushes() }

// ReadAppliedState returns the shard's newest AppliedState, or an error that wraps ErrShardNotFound.
func (db *DB) ReadAppliedState(shard uint32) (*storepb.AppliedState, error) {
	view, err := db.NewView(shard)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	return view.ReadAppliedState()
}

// ReadDurableIndex returns a Raft index that the shard will still have applied after a crash.
func (db *DB) ReadDurableIndex(shard uint32) (uint64, error) {
	view, err := db.openView(shard, &pebble.IterOptions{OnlyReadGuaranteedDurable: true})
	if err != nil {
		return 0, err
	}
	defer view.Close()
	applied, err := view.ReadAppliedState()
	if errors.Is(err, ErrShardNotFound) {
		return 0, nil
	}
	return applied.GetIndex(), err
}

// RemoveShard atomically and durably deletes a shard's rows and AppliedState. Open views keep them.
func (db *DB) RemoveShard(shard uint32) error {
	// See Import.Install for the reason to flush.
	if err := db.Flush(); err != nil {
		return err
	}
	if err := db.pebble.Excise(context.Background(), getShardSpan(shard)); err != nil {
		return fmt.Errorf("remove state: shard=%d: %w", shard, err)
	}
	db.spans.removeShard(shard)
	return nil
}

// Statistics describes the database for metrics.
type Statistics struct {
	DiskBytes           uint64
	CompactionDebtBytes uint64
	ReadAmplification   int
}

// GetStatistics returns the current Statistics.
func (db *DB) GetStatistics() Statistics {
	metrics := db.pebble.Metrics()
	return Statistics{
		DiskBytes:           metrics.DiskSpaceUsage(),
		CompactionDebtBytes: metrics.Compact.EstimatedDebt,
		ReadAmplification:   metrics.ReadAmp(),
	}
}

func (db *DB) getPath(file dataFile) string { return db.fs.PathJoin(db.directory, file.getName()) }

func appendKey(buffer []byte, shard uint32, rowKey []byte) []byte {
	return append(binary.BigEndian.AppendUint16(buffer, uint16(shard)), rowKey...)
}

func getShardSpan(shard uint32) pebble.KeyRange {
	return pebble.KeyRange{Start: appendKey(nil, shard, nil), End: appendKey(nil, shard+1, nil)}
}
