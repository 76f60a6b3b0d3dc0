package pacedfs

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	writebackBytes = 128 << 10
	pageBytes      = 4 << 10
)

// output is a new table or blob file. It sends its content to the disk in parts of writebackBytes, each after the previous
// one has arrived. Pebble alone sends 512 KiB at a time, and up to 1.5 MiB with the final sync.
type output struct {
	vfs.File
	pacer          *Pacer
	isFlush        bool
	size, sentSize int64
}

func (f *output) Write(data []byte) (writtenCount int, err error) {
	for part := range slices.Chunk(data, writebackBytes) {
		count, err := f.writePart(part)
		if writtenCount += count; err != nil {
			return writtenCount, err
		}
	}
	return writtenCount, nil
}

func (f *output) writePart(data []byte) (int, error) {
	if f.isFlush {
		if delay := f.pacer.reserveDelay(len(data)); delay >= minWriteDelay {
			time.Sleep(delay)
		}
	}
	count, err := f.File.Write(data)
	f.size += int64(count)
	end := f.size - f.size%pageBytes
	if err != nil || end-f.sentSize < writebackBytes || f.pacer.lacksWriteback.Load() || f.pacer.isFlushBehind() {
		return count, err
	}
	_, err = f.SyncTo(end)
	return count, err
}

// SyncTo skips a range that has been sent, because a repeat would wait for the part in progress.
func (f *output) SyncTo(length int64) (fullSync bool, err error) {
	if length <= f.sentSize {
		return false, nil
	}
	f.sentSize = length
	if fullSync, err = f.File.SyncTo(length); fullSync {
		f.pacer.lacksWriteback.Store(true)
	}
	return fullSync, err
}
