package setup

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tessaly/registry/internal/config"
)

func TestIngestLeavesInodesAndSpaceForExpiryOnEachVolume(t *testing.T) {
	const blockBytes, reservedBlocks = 4096, uint64(config.GiB) / 4096
	empty := unix.Statfs_t{Bsize: blockBytes, Blocks: 1 << 30, Bavail: 1 << 30, Files: 1 << 20, Ffree: 1 << 20}
	data, objects := empty, empty
	t.Cleanup(func() { statVolume = unix.Statfs })
	statVolume = func(path string, volume *unix.Statfs_t) error {
		*volume = map[string]unix.Statfs_t{"data": data, "objects": objects}[path]
		return nil
	}
	c := &Config{DataDirectory: "data", Storage: Storage{Directory: "objects"}, MinimumFreeSpace: config.GiB}
	require.NoError(t, c.CheckVolumes(blockBytes))

	objects.Bavail = reservedBlocks + 1
	require.NoError(t, c.CheckVolumes(blockBytes))
	require.ErrorContains(t, c.CheckVolumes(blockBytes+1), "storage.directory has free_bytes=")

	objects = empty
	objects.Ffree = maxReservedInodes + 1
	require.NoError(t, c.CheckVolumes(0))
	require.EqualValues(t, 1, c.CountUsableObjectInodes())
	objects.Ffree--
	require.ErrorContains(t, c.CheckVolumes(0), "directory=objects has free_inodes=4096")

	objects.Files, objects.Ffree = 0, 0
	require.NoError(t, c.CheckVolumes(0))
	require.Equal(t, uint64(math.MaxUint64), c.CountUsableObjectInodes())
	data.Ffree = maxReservedInodes
	require.ErrorContains(t, c.CheckVolumes(0), "directory=data has free_inodes=4096")
}
