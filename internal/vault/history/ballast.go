package history

import (
	"errors"
	"path"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// ballastName is a file that only takes space. Opening the index writes, so a node on a full disk could otherwise serve no restore.
	ballastName = "ballast"
	// A start flushes the memtables that it replays. So the ballast has maxBallastBytes, or a ballastDivisor-th of Options.MinimumFreeBytes if that is less.
	maxBallastBytes, ballastDivisor = maxMemTableCount * memTableSize, 8
)

func (o *Options) computeBallastBytes() uint64 {
	return min(o.MinimumFreeBytes/ballastDivisor, maxBallastBytes)
}

// releaseBallastIfFull must precede the opening of the index.
func (o *Options) releaseBallastIfFull() error {
	if usage, err := o.FS.GetDiskUsage(o.Directory); err == nil && usage.AvailBytes < o.computeBallastBytes() {
		return o.FS.RemoveAll(path.Join(o.Directory, ballastName))
	}
	return nil
}

// allocateBallast acts once, as soon as spareBytes, the free space that ingest does not need, has room for the ballast.
func (a *Archive) allocateBallast(spareBytes uint64) {
	size := a.options.computeBallastBytes()
	if size == 0 || spareBytes < size || a.hasBallast.Swap(true) {
		return
	}
	file, err := a.options.FS.OpenReadWrite(path.Join(a.options.Directory, ballastName), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(file.Preallocate(0, int64(size)), file.Close())
	}
	if err != nil {
		a.options.Logger.Warn("the space for a start on a full disk is not reserved", "error", err)
	}
}
