package statedb

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestFailedBlobWriteFailsTheDatabaseAndIsNotCommitted(t *testing.T) {
	for name, failedKind := range map[string]errorfs.OpKind{"write": errorfs.OpFileWrite, "sync": errorfs.OpFileSyncData} {
		t.Run(name, func(t *testing.T) {
			disk := vfs.NewMem()
			var isFull atomic.Bool
			db, err := Open(buildOptions(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isFull.Load() && operation.Kind == failedKind && strings.HasSuffix(operation.Path, blobSuffix) {
					return syscall.ENOSPC
				}
				return nil
			}))))
			require.NoError(t, err)
			writeIndex(t, db, 1, 1)
			require.NoError(t, db.Flush())

			isFull.Store(true)
			writeIndex(t, db, 1, 2)
			require.ErrorIs(t, db.Flush(), syscall.ENOSPC)
			require.ErrorIs(t, db.Close(), syscall.ENOSPC)

			require.EqualValues(t, 1, readConsistentIndex(t, openView(t, openDB(t, disk), 1)))
		})
	}
}
