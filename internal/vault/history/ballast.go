package history

import (
	"errors"
	"path"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// ballastName is a file that only takes space. Opening the index writes, so a node on a full disk could otherwise serve no restore.
	ballastName = "ballast"
	// It has maxBallastBytes, or a ballastDivisor-th of Options.MinimumFreeBytes if that is less.
	maxBallastBytes, ballastDivisor = 16 << 20, 8
)

// adjustBallast gives the ballast up if the disk is full, and allocates it if the disk has its minimum.
func (o *Options) adjustBallast() error {
	usage, err := o.FS.GetDiskUsage(o.Directory)
	if err != nil {
		return nil //nolint:nilerr // A disk of unknown size gets none.
	}
	size, ballastPath := min(o.MinimumFreeBytes/ballastDivisor, maxBallastBytes), path.Join(o.Directory, ballastName)
	if usage.AvailBytes < size {
		return o.FS.RemoveAll(ballastPath)
	} else if size == 0 || usage.AvailBytes < o.MinimumFreeBytes+size {
		return nil
	}
	file, err := o.FS.OpenReadWrite(ballastPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Preallocate(0, int64(size)), file.Close())
}
