package statedb

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// refusingDisk refuses the next write to a file whose name contains the refusedName, after it has stored half of the data.
type refusingDisk struct {
	vfs.FS
	refusedName atomic.Pointer[string]
	waitCount   atomic.Int64
}

func (d *refusingDisk) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(path, category)
	return refusingFile{File: file, disk: d, path: path}, err
}

type refusingFile struct {
	vfs.File
	disk *refusingDisk
	path string
}

func (f refusingFile) Write(data []byte) (int, error) {
	if name := f.disk.refusedName.Load(); name != nil && strings.Contains(f.path, *name) && f.disk.refusedName.CompareAndSwap(name, nil) {
		count, _ := f.File.Write(data[:len(data)/2])
		return count, syscall.ENOSPC
	}
	return f.File.Write(data)
}

func (d *refusingDisk) openDB(t *testing.T) *DB {
	options := buildOptions(d)
	options.WaitForSpace = func() bool { return d.waitCount.Add(1) > 0 }
	db, err := Open(options)
	require.NoError(t, err)
	return db
}

func TestFlushWaitsForSpace(t *testing.T) {
	for _, name := range []string{tableSuffix, blobSuffix, "MANIFEST"} {
		disk := &refusingDisk{FS: vfs.NewMem()}
		db := disk.openDB(t)
		for index := uint64(1); index <= 10; index++ {
			writeIndex(t, db, 1, index)
		}
		disk.refusedName.Store(&name)
		require.NoError(t, db.Close(), name)
		require.EqualValues(t, 1, disk.waitCount.Load(), name)
		require.EqualValues(t, 10, readConsistentIndex(t, openView(t, openDB(t, disk.FS), 1)))
	}
}

// A compaction that waited would keep the space that the flushes wait for.
func TestCompactionThatAFullDiskRefusesIsDeferred(t *testing.T) {
	disk := &refusingDisk{FS: vfs.NewMem()}
	db := disk.openDB(t)
	importIndex(t, db, 1, 10)
	writeIndex(t, db, 1, 11)
	require.NoError(t, db.Flush())
	disk.refusedName.Store(new(tableSuffix))
	if err := db.ReclaimDocuments(t.Context()); err != nil { // One of Pebble's own compactions may meet the full disk first.
		require.ErrorIs(t, err, errCompactionDeferred)
	}
	require.NoError(t, db.ReclaimDocuments(t.Context()))
	require.EqualValues(t, 1, disk.waitCount.Load())
	require.NoError(t, db.Close())
	require.EqualValues(t, 11, readConsistentIndex(t, openView(t, openDB(t, disk.FS), 1)))
}

func TestCompactionLeavesTheSpaceOfTheMemtables(t *testing.T) {
	disk := &adjustableDisk{FS: vfs.NewMem()}
	disk.freeBytes.Store(minRemainingBytes)
	db := openDB(t, disk)
	writeIndex(t, db, 1, 1)
	_, err := db.space.Create("state/output", compactionCategory)
	require.ErrorIs(t, err, errCompactionDeferred)
}
