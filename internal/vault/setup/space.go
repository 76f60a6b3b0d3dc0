package setup

import (
	"cmp"
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessaly/registry/internal/nodepb"
)

// EntryBytesPerLocalIndexByte relates the history to the space that the local index needs. The standard load's index is an
// eighth of its entries, and the local part has room for one day of 14 that no index file has yet.
const EntryBytesPerLocalIndexByte = 8 * 14

// maxIndexCacheBytes bounds the local copies of a bucket's index files.
const maxIndexCacheBytes = 32 << 30

// MeasureSpace returns the bytes of entries for which both the index and the objects have space, or nil if that is
// unknown. A bucket is unlimited. Ingest stops at requiredFreeBytes in the data directory.
func (c *Config) MeasureSpace(requiredFreeBytes uint64) *nodepb.ArchiveSpace {
	data, err := vfs.Default.GetDiskUsage(c.DataDirectory)
	if err != nil {
		return nil
	}
	usableBytes := data.AvailBytes - min(data.AvailBytes, requiredFreeBytes)
	space := &nodepb.ArchiveSpace{UsableBytes: usableBytes * EntryBytesPerLocalIndexByte, TotalBytes: data.TotalBytes * EntryBytesPerLocalIndexByte}
	if c.Storage.S3 != (S3Storage{}) {
		return space
	}
	objects, err := vfs.Default.GetDiskUsage(c.getObjectDirectory())
	if err != nil {
		return nil
	}
	if !areOnSameDevice(c.DataDirectory, c.getObjectDirectory()) {
		usableBytes = objects.AvailBytes - min(objects.AvailBytes, c.computeObjectReserve(objects.TotalBytes))
	}
	return &nodepb.ArchiveSpace{UsableBytes: min(space.GetUsableBytes(), usableBytes), TotalBytes: min(space.GetTotalBytes(), objects.TotalBytes)}
}

// GetIndexCacheBytes returns zero for a directory, whose index files are local already.
func (c *Config) GetIndexCacheBytes() int64 {
	if c.Storage.S3 == (S3Storage{}) {
		return 0
	}
	return maxIndexCacheBytes
}

// FormatStoreLocation returns a text that differs between any two object stores of a copy.
func (c *Config) FormatStoreLocation() string {
	if bucket := c.Storage.S3; bucket != (S3Storage{}) {
		return fmt.Sprintf("%s %s %s", bucket.Endpoint, bucket.Bucket, bucket.Prefix)
	}
	return c.getObjectDirectory()
}

func (c *Config) getObjectDirectory() string {
	return cmp.Or(c.Storage.Directory, filepath.Join(c.DataDirectory, "objects"))
}

func areOnSameDevice(firstPath, secondPath string) bool {
	first, firstErr := vfs.Default.Stat(firstPath)
	second, secondErr := vfs.Default.Stat(secondPath)
	return firstErr == nil && secondErr == nil && first.DeviceID() == second.DeviceID()
}
