package setup

import (
	"cmp"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessaly/registry/internal/nodepb"
)

// entryBytesPerIndexByte is the ratio of the standard load, from docs/sizing.md.
const entryBytesPerIndexByte = 8

// MeasureSpace returns the bytes of entries for which both the index and the objects have space, or nil if that is
// unknown. A bucket is unlimited.
func (c *Config) MeasureSpace() *nodepb.ArchiveSpace {
	data, err := vfs.Default.GetDiskUsage(c.DataDirectory)
	if err != nil {
		return nil
	}
	usableBytes := data.AvailBytes - min(data.AvailBytes, uint64(c.MinimumFreeSpace))
	space := &nodepb.ArchiveSpace{UsableBytes: usableBytes * entryBytesPerIndexByte, TotalBytes: data.TotalBytes * entryBytesPerIndexByte}
	if c.Storage.S3 != (S3Storage{}) {
		return space
	}
	objects, err := vfs.Default.GetDiskUsage(c.getObjectDirectory())
	if err != nil {
		return nil
	}
	// minimum_free_space applies only to the file system of the data directory.
	if !areOnSameDevice(c.DataDirectory, c.getObjectDirectory()) {
		usableBytes = objects.AvailBytes
	}
	return &nodepb.ArchiveSpace{UsableBytes: min(space.GetUsableBytes(), usableBytes), TotalBytes: min(space.GetTotalBytes(), objects.TotalBytes)}
}

func (c *Config) getObjectDirectory() string {
	return cmp.Or(c.Storage.Directory, filepath.Join(c.DataDirectory, "objects"))
}

func areOnSameDevice(firstPath, secondPath string) bool {
	first, firstErr := vfs.Default.Stat(firstPath)
	second, secondErr := vfs.Default.Stat(secondPath)
	return firstErr == nil && secondErr == nil && first.DeviceID() == second.DeviceID()
}
