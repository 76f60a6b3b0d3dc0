package statedb

import (
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessaly/registry/internal/base/diskwait"
)

// waitingFS makes Pebble's writes wait on a full disk, because Pebble cannot continue after it has failed to write a blob file or its
// manifest. The tables of compactions and imports fail instead, so that they are deleted and free their space.
type waitingFS struct {
	vfs.FS
	wait             diskwait.Func
	stagingDirectory string
}

func (f waitingFS) Unwrap() vfs.FS { return f.FS }

func (f waitingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasPrefix(path, f.stagingDirectory) {
		return f.FS.Create(path, category)
	}
	file := waitingFile{runWrite: f.wait.Repeat}
	if category == compactionCategory && strings.HasSuffix(path, tableSuffix) {
		file.runWrite = f.deferIfFull
	}
	err := file.runWrite(func() (err error) {
		file.File, err = f.FS.Create(path, category)
		return err
	})
	if err != nil {
		return nil, err
	}
	return file, nil
}

func (f waitingFS) deferIfFull(write func() error) error {
	err := write()
	if diskwait.IsFull(err) && f.wait() {
		return fmt.Errorf("%w: %s", errCompactionDeferred, err.Error())
	}
	return err
}

type waitingFile struct {
	vfs.File
	runWrite func(write func() error) error
}

func (f waitingFile) Write(data []byte) (writtenCount int, err error) {
	err = f.runWrite(func() error {
		count, err := f.File.Write(data[writtenCount:])
		writtenCount += count
		return err
	})
	return writtenCount, err
}
