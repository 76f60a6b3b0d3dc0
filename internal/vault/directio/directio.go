// Package directio lets a file bypass the page cache where the system allows it.
//
// History is written once and seldom read. Caching it costs more CPU than encrypting it, and evicts the pages of
// the index and of other processes. See journal/vault-ingest.md.
package directio

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// maxWriteBytes is the size of one request to the disk, which no fsync can overtake.
	maxWriteBytes = 128 << 10
	// maxWriteDelay bounds the time for which a file's writes between two syncs wait for those of other files. It adds to the vault's lag.
	maxWriteDelay = 100 * time.Millisecond
)

var writes requestQueue

// file is not safe for concurrent use.
type file struct {
	vfs.File
	isDirect bool
	// writeDelay is how long the writes since the last SyncData have waited.
	writeDelay time.Duration
}

// Wrap returns a file whose Write and ReadAt bypass the page cache, until the kernel refuses one for the alignment
// of its buffer, offset or length. That call and all later ones use the cache. Writes still need a sync.
func Wrap(opened vfs.File) vfs.File {
	if opened.Fd() == vfs.InvalidFd || setDirect(opened.Fd(), true) != nil {
		return opened
	}
	return &file{File: opened, isDirect: true}
}

func (f *file) Write(data []byte) (writtenCount int, err error) {
	for part := range slices.Chunk(data, maxWriteBytes) {
		count, err := f.writePart(part)
		if writtenCount += count; err != nil {
			return writtenCount, err
		}
	}
	return writtenCount, nil
}

func (f *file) writePart(data []byte) (int, error) {
	startTime := time.Now()
	defer writes.release(writes.acquire(len(data), maxWriteDelay-f.writeDelay))
	f.writeDelay += time.Since(startTime)
	count, err := f.File.Write(data)
	if !f.fallBack(err) {
		return count, err
	}
	remainingCount, err := f.File.Write(data[count:])
	return count + remainingCount, err
}

func (f *file) SyncData() error {
	f.writeDelay = 0
	return f.File.SyncData()
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	if !f.fallBack(err) {
		return count, err
	}
	return f.File.ReadAt(buffer, offset)
}

// fallBack reports whether a call that failed with err can be repeated through the cache.
func (f *file) fallBack(err error) bool {
	if !f.isDirect || !errors.Is(err, syscall.EINVAL) {
		return false
	}
	f.isDirect = false
	return setDirect(f.Fd(), false) == nil
}
