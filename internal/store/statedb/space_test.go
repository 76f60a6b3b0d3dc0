package statedb

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/store/storepb"
)

type adjustableDisk struct {
	vfs.FS
	freeBytes atomic.Uint64
}

func (d *adjustableDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.freeBytes.Load()}, nil
}

func TestCompactionThatDoesNotFitIsDeferred(t *testing.T) {
	disk := &adjustableDisk{FS: vfs.NewMem()}
	disk.freeBytes.Store(minRemainingBytes)
	db := openDB(t, disk)
	importIndex(t, db, 1, 10)
	writeIndex(t, db, 1, 11)
	require.ErrorIs(t, db.ReclaimDocuments(t.Context()), errCompactionDeferred)
	writeIndex(t, db, 1, 12)
	require.NoError(t, db.Flush())

	disk.freeBytes.Store(2 * minRemainingBytes)
	require.NoError(t, db.ReclaimDocuments(t.Context()))
	require.Zero(t, db.pebble.Metrics().Levels[0].TablesCount)
	require.EqualValues(t, 12, readConsistentIndex(t, openView(t, db, 1)))
}

func TestRewritesThatFreeNothingStopInTheReserve(t *testing.T) {
	guard := &spaceGuard{reserveBytes: 1 << 30}
	require.True(t, guard.admitOutput(blobRewriteCategory, 400<<20))
	require.False(t, guard.admitOutput(blobRewriteCategory, 350<<20))
	require.True(t, guard.admitOutput(blobRewriteCategory, 410<<20))
}

// The two shards share one table and one blob file, so removing one leaves a virtual table.
func TestRemovedShardCausesNoRewriteLoop(t *testing.T) {
	db := openDB(t, vfs.NewMem())
	for index := uint64(1); index <= 10; index++ {
		writeIndex(t, db, 1, index)
		writeIndex(t, db, 2, index)
	}
	require.NoError(t, compactShard(t, db, 1))
	originalBytes := db.pebble.Metrics().BlobFiles.ValueSize
	require.NoError(t, db.RemoveShard(2))
	require.Eventually(t, func() bool {
		return db.ResumeBlobRewrites(t.Context()) == nil && db.pebble.Metrics().BlobFiles.ValueSize == originalBytes/2
	}, time.Minute, 50*time.Millisecond)
	require.LessOrEqual(t, db.pebble.Metrics().Compact.BlobFileRewriteCount, int64(2))
	require.EqualValues(t, 10, readConsistentIndex(t, openView(t, db, 1)))
}

func TestImportLeavesHalfOfTheReserve(t *testing.T) {
	disk := &adjustableDisk{FS: vfs.NewMem()}
	disk.freeBytes.Store(60 << 20)
	options := buildOptions(disk)
	options.ReserveBytes = 100 << 20
	db, err := Open(options)
	require.NoError(t, err)
	defer func() { require.NoError(t, db.Close()) }()
	staged, err := db.NewImport(1, &storepb.AppliedState{Index: 1})
	require.NoError(t, err)
	defer func() { require.NoError(t, staged.Close()) }()
	value := make([]byte, 1<<20)
	require.NoError(t, staged.Add([]byte("a"), value))

	disk.freeBytes.Store(40 << 20)
	require.ErrorContains(t, staged.Add([]byte("b"), value), "free_bytes")
}

func TestSmallImportPassesOnALowDisk(t *testing.T) {
	disk := &adjustableDisk{FS: vfs.NewMem()}
	disk.freeBytes.Store(200 << 20)
	options := buildOptions(disk)
	options.ReserveBytes = 1 << 30
	db, err := Open(options)
	require.NoError(t, err)
	defer func() { require.NoError(t, db.Close()) }()
	staged, err := db.NewImport(1, &storepb.AppliedState{Index: 1})
	require.NoError(t, err)
	defer func() { require.NoError(t, staged.Close()) }()
	require.NoError(t, staged.Add([]byte("a"), make([]byte, 4<<20)))
}
