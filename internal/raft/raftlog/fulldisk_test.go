package raftlog

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestWriteThatAFullDiskRefusesIsRepeated(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpFileWriteAt, errorfs.OpFileSyncData, errorfs.OpFilePreallocate} {
		var isFull, hasWaited atomic.Bool
		fs := vfs.NewCrashableMem()
		options := getTestOptions(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if isFull.Load() && op.Kind == kind {
				return syscall.ENOSPC
			}
			return nil
		})))
		options.WaitForSpace = func() bool {
			hasWaited.Store(true)
			isFull.Store(false)
			return true
		}
		l, err := Open(options)
		require.NoError(t, err)
		isFull.Store(true)
		appendEntries(t, l.Group(1), 100)
		require.True(t, hasWaited.Load(), kind)
		requireEntries(t, openTestLog(t, fs.CrashClone(vfs.CrashCloneCfg{})).Group(1), 1, 100)
		require.NoError(t, l.Close())
	}
}

type lowDisk struct{ vfs.FS }

func (lowDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: testSegmentSize}, nil
}

func TestSegmentIsNotPreallocatedInTheLastFreeSpace(t *testing.T) {
	l := openTestLog(t, lowDisk{errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFilePreallocate {
			return syscall.ENOSPC
		}
		return nil
	}))})
	appendEntries(t, l.Group(1), 100)
	requireEntries(t, l.Group(1), 1, 100)
}
