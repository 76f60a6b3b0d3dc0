package history_test

import (
	"errors"
	"io/fs"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/history/historytest"
)

func TestIngestLeavesTheMinimumAndTheSpaceForACompactionOfTheIndex(t *testing.T) {
	const minimumBytes = 1 << 30
	disk := &limitedDisk{FS: vfs.NewMem()}
	disk.freeBytes.Store(2 * minimumBytes)
	f := newFixture(t, 1, useFileSystem(disk), func(options *history.Options) { options.MinimumFreeBytes = minimumBytes })
	f.write(2000)
	_, indexBytes, err := f.archive.CompactIndex(t.Context())
	require.NoError(t, err)

	disk.freeBytes.Store(minimumBytes + uint64(indexBytes) - 1)
	require.Eventually(t, func() bool { return errors.Is(f.shard.Append(t.Context(), nil), history.ErrDiskFull) }, time.Minute, time.Millisecond)
	disk.freeBytes.Store(2 * minimumBytes)
	f.write(1)
}

func TestShardsReserveTheSpaceOfTheirFrames(t *testing.T) {
	const minimumBytes, documentBytes = 1 << 30, 16 << 20
	var duringSync atomic.Pointer[func()]
	disk := &limitedDisk{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData && strings.HasSuffix(operation.Path, "head") {
			if hook := duringSync.Swap(nil); hook != nil {
				(*hook)()
			}
		}
		return nil
	}))}
	disk.freeBytes.Store(2 * minimumBytes)
	options := historytest.NewOptions(t)
	useFileSystem(disk)(&options)
	options.MinimumFreeBytes = minimumBytes
	archive := historytest.OpenArchive(t, options, 2)
	appendDocument := func(shard uint32) error {
		entry := &logentry.Entry{Mutations: []*logentry.Mutation{{
			Type: logentry.MutationType_MUTATION_TYPE_PUT, Key: logentry.OwnerKey(logentry.KindAccountDocument, "app", 1), Value: make([]byte, documentBytes),
		}}}
		return archive.ListShards()[shard].Append(t.Context(), [][]byte{historytest.NewLog(shard).Add(entry)})
	}

	disk.freeBytes.Store(archive.ComputeRequiredFreeBytes() + documentBytes*7/4)
	var concurrentErr error
	duringSync.Store(new(func() { concurrentErr = appendDocument(1) }))
	require.NoError(t, appendDocument(0))
	require.ErrorIs(t, concurrentErr, history.ErrDiskFull)
	require.NoError(t, appendDocument(1))
}

func TestIngestStopsWhileAnotherVolumeIsFull(t *testing.T) {
	var isFull atomic.Bool
	f := newFixture(t, 1, func(options *history.Options) {
		options.CheckVolumes = func(uint64) error {
			if isFull.Load() {
				return errors.New("free_inodes=0")
			}
			return nil
		}
	})
	f.write(1)
	isFull.Store(true)
	require.ErrorIs(t, f.shard.Append(t.Context(), nil), history.ErrDiskFull)
	isFull.Store(false)
	f.write(1)
}

func TestBallastReturnsWithTheFreeSpace(t *testing.T) {
	const minimumBytes = 1 << 30
	disk := &limitedDisk{FS: vfs.NewMem()}
	options := historytest.NewOptions(t)
	useFileSystem(disk)(&options)
	options.MinimumFreeBytes = minimumBytes
	archive := historytest.OpenArchive(t, options, 1)
	ballastPath := disk.PathJoin(options.Directory, "ballast")
	_, err := disk.Stat(ballastPath)
	require.ErrorIs(t, err, fs.ErrNotExist)

	disk.freeBytes.Store(2 * minimumBytes)
	require.NoError(t, archive.ListShards()[0].Append(t.Context(), [][]byte{historytest.NewLog(0).Add(new(logentry.Entry))}))
	_, err = disk.Stat(ballastPath)
	require.NoError(t, err)
}
