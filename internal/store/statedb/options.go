package statedb

import (
	"context"
	"fmt"
	"log/slog"
	"runtime"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/tessaly/registry/internal/base/fatal"
	"github.com/tessaly/registry/internal/base/openfiles"
	"github.com/tessaly/registry/internal/base/yieldfs"
)

const (
	// separatedValueBytes is the size from which a value goes to a blob file, where compactions of the
	// keys around it do not rewrite it.
	separatedValueBytes = 512
	bloomBitsPerKey     = 10
	maxCompactionCount  = 8
	// compactedSublevelCount is how many flushes collect in level 0. A flush has few keys but spans every shard, so
	// each compaction of level 0 rewrites the whole level below it. See journal/write-amplification.md.
	compactedSublevelCount = 12
	// Level 0 keeps overwritten documents, so its flushes take at most a levelZeroDiskDivisor-th of the disk, or half as many collect.
	levelZeroDiskDivisor = 10
)

// selectSublevelCount treats a disk of unknown size as large.
func selectSublevelCount(options Options) int {
	usage, err := options.FS.GetDiskUsage(options.FS.PathDir(options.Directory))
	if err == nil && int64(usage.TotalBytes/levelZeroDiskDivisor) < compactedSublevelCount*options.MemTableBytes {
		return compactedSublevelCount / 2
	}
	return compactedSublevelCount
}

func buildPebbleOptions(options Options) *pebble.Options {
	if options.WaitForSpace != nil {
		options.FS = waitingFS{FS: options.FS, wait: options.WaitForSpace, stagingDirectory: locateStagingDirectory(options)}
	}
	result := &pebble.Options{
		FS:                          yieldfs.Wrap(options.FS),
		Logger:                      pebbleLogger{options.Logger},
		FormatMajorVersion:          pebble.FormatValueSeparation,
		DisableWAL:                  true,
		CacheSize:                   options.CacheBytes,
		MemTableSize:                uint64(options.MemTableBytes),
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       2 * selectSublevelCount(options),
		L0CompactionFileThreshold:   100 * compactedSublevelCount,
		L0StopWritesThreshold:       4 * compactedSublevelCount,
		LBaseMaxBytes:               128 << 20,
		MaxOpenFiles:                openfiles.ReadShares().Database,
		CompactionConcurrencyRange: func() (lower, upper int) {
			return 1, min(max(runtime.GOMAXPROCS(0)/2, 1), maxCompactionCount)
		},
	}
	result.TargetFileSizes[0] = 4 << 20
	// Each level-0 sublevel adds a filter probe to every look-up, so compactions run in parallel once they fall behind.
	result.Experimental.L0CompactionConcurrency = compactedSublevelCount + 2
	// The debt counts documents, which no compaction rewrites. It is about 1 GB when one compaction keeps up.
	result.Experimental.CompactionDebtConcurrency = 2 << 30
	for level := range result.Levels {
		result.Levels[level].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
		result.Levels[level].IndexBlockSize = 256 << 10
		result.Levels[level].Compression = func() *sstable.CompressionProfile { return sstable.FastestCompression }
	}
	// Flushes write the blob files, whose documents are already compressed.
	result.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	result.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled:               true,
			MinimumSize:           separatedValueBytes,
			MaxBlobReferenceDepth: 100,
			// Pebble reads the age only at startup, and a low disk cannot wait for it.
			RewriteMinimumAge:  0,
			TargetGarbageRatio: 0.2,
		}
	}
	// Pebble records a flushable ingestion in its write-ahead log only, so a crash would lose it.
	result.Experimental.DisableIngestAsFlushable = func() bool { return true }
	result.EnsureDefaults()
	return result
}

// pebbleLogger adapts slog to pebble.Logger.
type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, args ...any) { l.log(slog.LevelDebug, format, args) }

func (l pebbleLogger) Errorf(format string, args ...any) { l.log(slog.LevelError, format, args) }

// Fatalf must not return: Pebble calls it when it cannot continue safely.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	fatal.Exit(fmt.Errorf("state database failed: %s", fmt.Sprintf(format, args...)))
}

func (l pebbleLogger) log(level slog.Level, format string, args []any) {
	l.logger.Log(context.Background(), level, "state database event", "detail", fmt.Sprintf(format, args...))
}
