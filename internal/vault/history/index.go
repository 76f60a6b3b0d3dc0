package history

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"path"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/tessaly/registry/internal/base/fatal"
	"github.com/tessaly/registry/internal/base/openfiles"
	"github.com/tessaly/registry/internal/base/pacedfs"
	"github.com/tessaly/registry/internal/base/yieldfs"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/segment"
)

// An index key is the shard (2 bytes), one of these tables, and the table's own key.
const (
	// tableAccountVersions is keyed by name, a zero byte, kind, the rest of the row key and a stamp. It holds
	// the restorable kinds, so an account's rows are adjacent.
	tableAccountVersions byte = 1 + iota
	// tableOtherVersions is keyed by kind, key length (2 bytes), row key and stamp.
	tableOtherVersions
	// tableRevocations is keyed by account name, a zero byte, row key and stamp. It has an empty record for each
	// write of a revocation that concerns one account.
	tableRevocations
	// tableFrames and tableActivity are keyed by a frame's last sequence.
	tableFrames
	tableActivity
	// tableSegments maps a segment ID to its vaultpb.Segment.
	tableSegments
	// tableCounters is only in the local index.
	tableCounters
	// tablePrincipalSummaries and tablePrefixSummaries are only in index files. They map the length of a principal, that
	// principal, a prefix and an operation to a vaultpb.ActivitySeries. The first sums all prefixes.
	tablePrincipalSummaries
	tablePrefixSummaries
)

// Keys of tableCounters.
const (
	// counterFullyIndexedManifest is the counterIndexedManifest of the releases without index files. It is deleted, so
	// that such a release rebuilds the local index instead of taking it for complete.
	counterFullyIndexedManifest uint64 = iota
	// counterPrunedSequence is the sequence below which the index has no records.
	counterPrunedSequence
	// counterVerifiedManifest is the last manifest that VerifyNext has checked.
	counterVerifiedManifest
	// counterLastSegmentID is the last ID allocated for a segment or an image of the shard.
	counterLastSegmentID
	// counterIndexedManifest is the last manifest whose segment is indexed. That manifest's hash follows the number.
	counterIndexedManifest
	// counterFiledManifest is the last manifest whose records may have moved to an index file.
	counterFiledManifest
	// The lock cursor of 61c3ceb4, which could pass unlocked objects.
	_
	// counterHoldCursor and counterLockCursor each hold a passCursor.
	counterHoldCursor
	counterLockCursor
)

const (
	indexKeyContext = "tessaly index 2"
	// indexCacheSize includes the memtables, which Pebble charges to the cache.
	indexCacheSize   = 384 << 20
	memTableSize     = 32 << 20
	maxMemTableCount = 4
	// compactedSublevelCount flushes collect in level 0 for each compaction, because the index is written all the
	// time and read seldom.
	compactedSublevelCount = 8
	tablePrefixSize        = 3
	stampSize              = 8
	locationSize           = 12
	tagSize                = 16
	replayFlushInterval    = 2 * time.Second
)

// dataKeyKey holds the wrapped key of the index's values. No shard has its prefix.
var dataKeyKey = []byte{0xff, 0xff}

// index is the local index, which has the records that no index file has yet.
// It is derived data, so it has no write-ahead log: a crash loses a suffix of its batches, and Open
// replays the manifests after counterIndexedManifest. Values that describe history are encrypted and bound to
// their keys, so without the vault's keys they can be neither read nor forged.
type index struct {
	database  *pebble.DB
	cipher    cipher.AEAD
	bytesRead atomic.Int64
	// reservedBytes is the result of computeIndexReserve, at most rateUpdateInterval ago.
	reservedBytes atomic.Uint64
	// replayFlushTime is the monotonic time of the last flush by saveReplayProgress, or of the start.
	replayFlushTime atomic.Int64
	// stopPacing must be called before database is closed.
	stopPacing func()
	flushPacer *pacedfs.Pacer

	options Options
	disk    *spaceWaitingFS
	// usable ends, with the cause that fail was given, when the index is damaged or cannot be written.
	usable context.Context
	fail   context.CancelCauseFunc
}

// location is a byte of a segment. Each record has its own, which is also its nonce.
type location struct {
	segmentID uint64
	offset    uint32
}

// stamp orders the versions of a row, newest first. An image's version precedes the entry's at one sequence.
type stamp uint64

func stampEntry(sequence uint64) stamp { return stamp(^(sequence << 1)) }
func stampImage(sequence uint64) stamp { return stampEntry(sequence) - 1 }
func (s stamp) getSequence() uint64    { return uint64(^s) >> 1 }
func (s stamp) isImage() bool          { return ^s&1 == 1 }

func openIndex(options Options) (*index, error) {
	directory := path.Join(options.Directory, indexDirectory)
	opened := &index{options: options, disk: &spaceWaitingFS{FS: options.FS}}
	opened.usable, opened.fail = context.WithCancelCause(context.Background())
	opened.replayFlushTime.Store(int64(options.Clock.Monotonic()))
	pacer := newCompactionPacer(opened.disk)
	opened.flushPacer = pacedfs.NewPacer(pacer, memTableSize)
	pebbleOptions := &pebble.Options{
		FS: yieldfs.Wrap(opened.flushPacer), DisableWAL: true, CacheSize: indexCacheSize, MemTableSize: memTableSize, MaxOpenFiles: openfiles.ReadShares().Database,
		FormatMajorVersion: pebble.FormatNewest, Logger: pebbleLogger{options.Logger}, EventListener: opened.newFailureListener(),
		L0CompactionThreshold: 2 * compactedSublevelCount, L0StopWritesThreshold: 48, MemTableStopWritesThreshold: maxMemTableCount, LBaseMaxBytes: 256 << 20,
		CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
		BlockPropertyCollectors:    []func() pebble.BlockPropertyCollector{newSequenceCollector},
	}
	opened.flushPacer.Observe(pebbleOptions.EventListener)
	pebbleOptions.TargetFileSizes[0] = 16 << 20
	// Only the names in the keys compress, so only the last level, which has most of them, is worth the CPU.
	compression := pebble.DBCompressionNone
	compression.Levels[len(compression.Levels)-1] = sstable.FastestCompression
	pebbleOptions.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return compression })
	database, err := pebble.Open(directory, pebbleOptions)
	if err == nil {
		opened.database = database
		if opened.cipher, err = loadIndexCipher(database, options); err == nil {
			opened.disk.isEnabled.Store(true)
			opened.startPacing(pacer)
			return opened, nil
		}
		err = errors.Join(err, database.Close())
	}
	return nil, fmt.Errorf("open index: directory=%s (if it is damaged, remove it and it is rebuilt): %w", directory, errors.Join(err, opened.removeIfDamaged()))
}

func loadIndexCipher(database *pebble.DB, options Options) (cipher.AEAD, error) {
	key := make([]byte, 32)
	wrapped, closer, err := database.Get(dataKeyKey)
	if errors.Is(err, pebble.ErrNotFound) {
		_, _ = rand.Read(key) // Never fails.
		if wrapped, err = options.Keys.Encrypt(key, []byte(indexKeyContext)); err == nil {
			err = database.Set(dataKeyKey, wrapped, pebble.NoSync)
		}
	} else if err == nil {
		key, err = options.Keys.Decrypt(wrapped, []byte(indexKeyContext))
		err = errors.Join(err, closer.Close())
	}
	if err != nil {
		return nil, fmt.Errorf("load data key: %w", err)
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

func (x *index) startPacing(pacer *compactionPacer) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		pacer.followBacklog(ctx, func() int {
			metrics := x.database.Metrics()
			x.reservedBytes.Store(computeIndexReserve(metrics))
			return int(metrics.Levels[0].Sublevels)
		})
	})
	x.stopPacing = func() {
		cancel()
		running.Wait()
	}
}

func (x *index) close() error {
	x.disk.isEnabled.Store(false)
	x.stopPacing()
	return errors.Join(x.flushIfWritable(), x.database.Close(), x.removeIfDamaged())
}

// get returns a copy of the value, or nil.
func (x *index) get(key []byte) ([]byte, error) {
	value, closer, err := x.database.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("read index: %w", err)
	}
	return bytes.Clone(value), closer.Close()
}

func (x *index) getCounter(shard uint32, counter uint64) (uint64, error) {
	value, err := x.get(encodeNumberKey(shard, tableCounters, counter))
	count, _ := binary.Uvarint(value)
	return count, err
}

func (x *index) setCounter(shard uint32, counter, value uint64) error {
	return x.database.Set(encodeNumberKey(shard, tableCounters, counter), binary.AppendUvarint(nil, value), pebble.NoSync)
}

// getIndexedManifest returns an empty hash if an earlier release wrote the counter.
func (x *index) getIndexedManifest(shard uint32) (number uint64, hash []byte, err error) {
	value, err := x.get(encodeNumberKey(shard, tableCounters, counterFullyIndexedManifest))
	if value == nil && err == nil {
		value, err = x.get(encodeNumberKey(shard, tableCounters, counterIndexedManifest))
	}
	number, size := binary.Uvarint(value)
	return number, value[max(size, 0):], err
}

func (x *index) setIndexedManifest(manifest *signedManifest) error {
	value := append(binary.AppendUvarint(nil, manifest.GetNumber()), manifest.computeHash()...)
	return errors.Join(
		x.database.Set(encodeNumberKey(manifest.GetShard(), tableCounters, counterIndexedManifest), value, pebble.NoSync),
		x.database.Delete(encodeNumberKey(manifest.GetShard(), tableCounters, counterFullyIndexedManifest), pebble.NoSync))
}

// saveReplayProgress is setIndexedManifest, and bounds the work that a crash loses to about replayFlushInterval.
func (x *index) saveReplayProgress(manifest *signedManifest) error {
	err := x.setIndexedManifest(manifest)
	now, flushTime := int64(x.options.Clock.Monotonic()), x.replayFlushTime.Load()
	if err == nil && now-flushTime >= int64(replayFlushInterval) && x.replayFlushTime.CompareAndSwap(flushTime, now) {
		_, err = x.database.AsyncFlush()
	}
	return err
}

func (x *index) deleteShard(shard uint32) error {
	iterator, err := x.newIterator(appendTablePrefix(nil, shard, 0), appendTablePrefix(nil, shard+1, 0))
	if err != nil {
		return err
	}
	if iterator.First() {
		err = x.database.DeleteRange(appendTablePrefix(nil, shard, 0), appendTablePrefix(nil, shard+1, 0), pebble.NoSync)
	}
	return errors.Join(err, iterator.Close())
}

func (x *index) newIterator(start, end []byte) (*pebble.Iterator, error) {
	return x.database.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
}

// appendValue appends the value for key: its location, then the plaintext, encrypted unless valueCipher is nil.
func appendValue(valueCipher cipher.AEAD, value, key []byte, at location, plaintext []byte) []byte {
	value = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(value, at.segmentID), at.offset)
	if valueCipher == nil {
		return append(value, plaintext...)
	}
	return valueCipher.Seal(value, value[len(value)-locationSize:], plaintext, key)
}

func decodeLocation(value []byte) location {
	return location{binary.BigEndian.Uint64(value), binary.BigEndian.Uint32(value[8:])}
}

func (x *index) openValue(iterator *pebble.Iterator) (at location, plaintext []byte, err error) {
	value, err := iterator.ValueAndErr()
	if err != nil {
		return location{}, nil, fmt.Errorf("read index: %w", err)
	}
	if len(value) >= locationSize {
		if plaintext, err := x.cipher.Open(nil, value[:locationSize], value[locationSize:], iterator.Key()); err == nil {
			return decodeLocation(value), plaintext, nil
		}
	}
	return location{}, nil, fmt.Errorf("%w: index record key=%x fails authentication; run vault verify", segment.ErrCorrupt, iterator.Key())
}

func appendTablePrefix(key []byte, shard uint32, table byte) []byte {
	return append(binary.BigEndian.AppendUint16(key, uint16(shard)), table)
}

func encodeNumberKey(shard uint32, table byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64(appendTablePrefix(nil, shard, table), number)
}

// appendRowPrefix appends the part of an index key that all versions of a row share. No row's prefix starts
// with another's. A malformed key of a restorable kind goes to tableOtherVersions, where no restore reads it.
func appendRowPrefix(key []byte, shard uint32, rowKey []byte) []byte {
	if logentry.KindOf(rowKey).IsRestorable() {
		if parsed, err := logentry.ParseKey(rowKey); err == nil && bytes.IndexByte(parsed.Name, 0) < 0 {
			key = append(appendTablePrefix(key, shard, tableAccountVersions), parsed.Name...)
			return append(append(key, 0, rowKey[0]), rowKey[1+len(parsed.Name):]...)
		}
	}
	key = append(appendTablePrefix(key, shard, tableOtherVersions), rowKey[0])
	return append(binary.BigEndian.AppendUint16(key, uint16(len(rowKey))), rowKey...)
}

// decodeRowPrefix reverses appendRowPrefix for an authenticated key. name aliases rowKey, and is nil for
// tableOtherVersions.
func decodeRowPrefix(prefix []byte) (rowKey, name []byte) {
	if prefix[tablePrefixSize-1] == tableOtherVersions {
		return bytes.Clone(prefix[tablePrefixSize+3:]), nil
	}
	name, rest, _ := bytes.Cut(prefix[tablePrefixSize:], []byte{0})
	rowKey = append(append(append(make([]byte, 0, len(name)+len(rest)), rest[0]), name...), rest[1:]...)
	return rowKey, rowKey[1 : 1+len(name) : 1+len(name)]
}

type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, args ...any) {
	l.logger.Debug("index", "detail", fmt.Sprintf(format, args...))
}
func (l pebbleLogger) Errorf(format string, args ...any) {
	l.logger.Error("index", "detail", fmt.Sprintf(format, args...))
}

// Fatalf must not return: Pebble calls it when it cannot continue safely.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	fatal.Exit(fmt.Errorf("index failed: %s", fmt.Sprintf(format, args...)))
}
