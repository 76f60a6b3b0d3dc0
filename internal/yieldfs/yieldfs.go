// Package yieldfs keeps Pebble's flushes and compactions from starving the other goroutines of a process.
//
// Pebble builds a table on one goroutine and writes it on another. The two wake each other for every block, so one
// of them is always in their processor's local run queue. The Go scheduler then takes a goroutine from the global
// queue only once per 61 time slices, and that queue is where network readers wait while no processor is idle. On one
// core they waited up to 490 ms each, which caused elections (journal/separate-machines.md). A writer that yields
// joins the global queue behind them.
package yieldfs

import (
	"runtime"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// yieldInterval is the shortest time between two yields of one file's writer.
const yieldInterval = time.Millisecond

// Wrap returns a file system on which the writers of new table and blob files yield the processor regularly.
func Wrap(inner vfs.FS) vfs.FS { return fileSystem{inner} }

type fileSystem struct{ vfs.FS }

func (s fileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	created, err := s.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") && !strings.HasSuffix(name, ".blob") {
		return created, err
	}
	return &file{File: created, lastYieldTime: time.Now()}, nil
}

func (s fileSystem) Unwrap() vfs.FS { return s.FS }

type file struct {
	vfs.File
	lastYieldTime time.Time
}

func (f *file) Write(data []byte) (int, error) {
	if time.Since(f.lastYieldTime) >= yieldInterval {
		runtime.Gosched()
		f.lastYieldTime = time.Now()
	}
	return f.File.Write(data)
}
