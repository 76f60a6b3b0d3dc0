package setup

import (
	"fmt"
	"math"

	"golang.org/x/sys/unix"
)

// A volume keeps maxReservedInodes free, and that of the objects also minimum_free_space. Each reserve is at most a
// reserveDivisor-th of its volume. Expiry writes a manifest before it deletes anything, and a start creates files.
const maxReservedInodes, reserveDivisor = 4096, 4

// statVolume is a variable for the tests.
var statVolume = unix.Statfs

func (c *Config) computeObjectReserve(totalBytes uint64) uint64 {
	return min(uint64(c.MinimumFreeSpace), totalBytes/reserveDivisor)
}

// countUsableInodes returns the maximum for a file system without a fixed number.
func countUsableInodes(volume *unix.Statfs_t) uint64 {
	if volume.Files == 0 {
		return math.MaxUint64
	}
	return volume.Ffree - min(volume.Ffree, maxReservedInodes, volume.Files/reserveDivisor)
}

// CheckVolumes is history.Options.CheckVolumes. A volume that cannot report its usage fails when it is full.
func (c *Config) CheckVolumes(writingBytes uint64) error {
	for _, directory := range []string{c.DataDirectory, c.Storage.Directory} {
		var volume unix.Statfs_t
		if directory == "" || statVolume(directory, &volume) != nil {
			continue
		} else if countUsableInodes(&volume) == 0 {
			return fmt.Errorf("directory=%s has free_inodes=%d, which expiry needs", directory, volume.Ffree)
		}
		freeBytes, reservedBytes := volume.Bavail*uint64(volume.Bsize), c.computeObjectReserve(volume.Blocks*uint64(volume.Bsize))
		if directory == c.Storage.Directory && volume.Blocks > 0 && freeBytes < reservedBytes+writingBytes {
			return fmt.Errorf("storage.directory has free_bytes=%d, minimum %d, and %d for the writes in progress", freeBytes, reservedBytes, writingBytes)
		}
	}
	return nil
}

// CountUsableObjectInodes returns the objects that can be added before ingest stops, or the maximum if no limit is known.
func (c *Config) CountUsableObjectInodes() uint64 {
	var volume unix.Statfs_t
	if c.Storage.S3 != (S3Storage{}) || statVolume(c.getObjectDirectory(), &volume) != nil {
		return math.MaxUint64
	}
	return countUsableInodes(&volume)
}
