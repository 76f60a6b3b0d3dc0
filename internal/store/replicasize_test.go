package store

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// sizedDisk reports freeBytes as its free space.
type sizedDisk struct {
	vfs.FS
	freeBytes *atomic.Uint64
}

func (d sizedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: d.freeBytes.Load()}, nil
}

func TestSnapshotLeavesAQuarterOfTheReserve(t *testing.T) {
	t.Parallel()
	const reserveBytes = 1 << 30
	var freeBytes atomic.Uint64
	freeBytes.Store(100 * reserveBytes)
	cluster := startCluster(t, func(options *Options) {
		options.FS, options.ReserveBytes = sizedDisk{options.FS, &freeBytes}, reserveBytes
	})
	source := cluster.waitForLeader(0)
	target := cluster.listOtherNodes(source)[0]
	freeBytes.Store(reserveBytes / 2)
	require.NoError(t, stageSnapshot(t, source, target))
	freeBytes.Store(reserveBytes / 4)
	require.ErrorContains(t, stageSnapshot(t, source, target), "add disk space")
}
