// Package yieldfs keeps Pebble's flushes and compactions from starving the other goroutines of a process.
//
// Pebble builds a table on one goroutine and writes it on another. The two wake each other for every block, so one
// of them is always in their processor's local run queue. The Go scheduler then takes a goroutine from the global
// queue only once per 61 time slices, and that queue is where network readers wait while no processor is idle. On one
// core they waited up to 490 ms each, which caused elections (journal/separate-machines.md). A writer that yields
// lets them go first.
//
// It also buffers those files, for which Pebble makes a system call per 4 KiB, and adds the directory syncs that
// make a manifest rotation safe against a power loss.
package yieldfs

import (
	"bufio"
	"errors"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessaly/registry/internal/base/nonblocking"
)

const bufferBytes = 128 << 10

var writers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, bufferBytes) }}

// Wrap returns a file system on which the writers of new table and blob files yield the processor regularly.
func Wrap(inner vfs.FS) vfs.FS { return fileSystem{inner} }

type fileSystem struct{ vfs.FS }

func (s fileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := s.syncDirectoryIfMarker(name); err != nil {
		return nil, err
	}
	created, err := s.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") && !strings.HasSuffix(name, ".blob") {
		return created, err
	}
	writer, _ := writers.Get().(*bufio.Writer)
	writer.Reset(created)
	return &file{File: created, writer: writer}, nil
}

func (s fileSystem) Unwrap() vfs.FS { return s.FS }

// file is written sequentially, and is not read before it is synced or closed.
type file struct {
	vfs.File
	// writer is nil after Close.
	writer  *bufio.Writer
	yielder nonblocking.Yielder
}

func (f *file) Write(data []byte) (int, error) {
	f.yielder.YieldIfDue()
	return f.writer.Write(data)
}

func (f *file) Sync() error {
	if err := f.writer.Flush(); err != nil {
		return err
	}
	return f.File.Sync()
}

func (f *file) SyncData() error {
	if err := f.writer.Flush(); err != nil {
		return err
	}
	return f.File.SyncData()
}

func (f *file) SyncTo(length int64) (fullSync bool, err error) {
	if err := f.writer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}

func (f *file) Close() (err error) {
	if f.writer != nil {
		err = f.writer.Flush()
		f.writer.Reset(nil)
		writers.Put(f.writer)
		f.writer = nil
	}
	return errors.Join(err, f.File.Close())
}
