package history

import (
	"context"
	"errors"
	"fmt"
	"path"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// damagedIndexDirectory is the name under which a damaged index is removed, so that a crash leaves no part of it in use.
	damagedIndexDirectory = "index.damaged"
	spacePollInterval     = 100 * time.Millisecond
)

// ErrIndexDamaged reports a damaged file of the index. Close then removes the index, and the next Open rebuilds it.
var ErrIndexDamaged = errors.New("the index is damaged")

// WaitForFailure returns why the archive must be closed, or nil when ctx ends.
func (a *Archive) WaitForFailure(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return nil
	case <-a.index.usable.Done():
		return context.Cause(a.index.usable)
	}
}

// newFailureListener ends x.usable where Pebble would panic, or repeat a flush or compaction for ever.
func (x *index) newFailureListener() *pebble.EventListener {
	return &pebble.EventListener{
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			x.fail(fmt.Errorf("%w: file=%s: %w", ErrIndexDamaged, info.Path, info.Details))
		},
		BackgroundError: func(err error) {
			if x.usable.Err() == nil {
				x.options.Logger.Error("index", "error", err)
			}
			x.failIfUnreadable(err)
			if isOutOfSpace(err) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EFBIG) {
				x.fail(fmt.Errorf("write index: %w", err))
			}
		},
	}
}

// failIfUnreadable ends x.usable if err, an error of the database, reports damage.
func (x *index) failIfUnreadable(err error) {
	if pebble.IsCorruptionError(err) || errors.Is(err, syscall.EIO) {
		x.fail(fmt.Errorf("%w: %w", ErrIndexDamaged, err))
	}
}

// checkWritable refuses a batch while no flush can finish. Pebble would block it once the memtables are full.
func (x *index) checkWritable() error {
	if x.disk.waiterCount.Load() > 0 {
		return fmt.Errorf("%w: the index is waiting for space", ErrDiskFull)
	}
	return context.Cause(x.usable)
}

// flushIfWritable gives up on a failed index or a full disk. The next Open replays what is lost.
func (x *index) flushIfWritable() error {
	if x.checkWritable() != nil {
		return nil //nolint:nilerr // There is nothing to flush to.
	}
	defer x.flushPacer.Suspend()()
	flushed, err := x.database.AsyncFlush()
	for ticks := time.Tick(spacePollInterval); err == nil && x.checkWritable() == nil; {
		select {
		case <-flushed:
			return nil
		case <-ticks:
		}
	}
	return err
}

// removeIfDamaged removes the closed index if it is damaged, and then returns an error that wraps ErrIndexDamaged.
func (x *index) removeIfDamaged() error {
	cause := context.Cause(x.usable)
	if !errors.Is(cause, ErrIndexDamaged) {
		return nil
	}
	fileSystem, removed := x.options.FS, path.Join(x.options.Directory, damagedIndexDirectory)
	return errors.Join(cause, fileSystem.RemoveAll(removed), fileSystem.Rename(path.Join(x.options.Directory, indexDirectory), removed), fileSystem.RemoveAll(removed))
}

func isOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// spaceWaitingFS makes the index's flushes and compactions wait for free space. Pebble cannot survive a failed write of
// its manifest, and reads must continue on a full disk.
type spaceWaitingFS struct {
	vfs.FS
	// isEnabled is false while the database opens or closes, which must not wait.
	isEnabled   atomic.Bool
	waiterCount atomic.Int32
}

func (s *spaceWaitingFS) retryWhileFull(attempt func() error) error {
	err := attempt()
	if isOutOfSpace(err) {
		s.waiterCount.Add(1)
		defer s.waiterCount.Add(-1)
	}
	for ; isOutOfSpace(err) && s.isEnabled.Load(); err = attempt() {
		time.Sleep(spacePollInterval)
	}
	return err
}

func (s *spaceWaitingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	created := spaceWaitingFile{fileSystem: s}
	if err := s.retryWhileFull(func() (err error) {
		created.File, err = s.FS.Create(name, category)
		return err
	}); err != nil {
		return nil, err
	}
	return created, nil
}

func (s *spaceWaitingFS) Unwrap() vfs.FS { return s.FS }

type spaceWaitingFile struct {
	vfs.File
	fileSystem *spaceWaitingFS
}

func (f spaceWaitingFile) Write(data []byte) (writtenBytes int, err error) {
	err = f.fileSystem.retryWhileFull(func() error {
		count, err := f.File.Write(data[writtenBytes:])
		writtenBytes += count
		return err
	})
	return writtenBytes, err
}
