package lastuse

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"
)

// A state file exists only between an orderly stop and the next start, so its absence shows a crash.

// saveState needs no sync of the directory: without the file, uses are only unknown.
func saveState(fileSystem vfs.FS, path string, state proto.Message) error {
	data, err := proto.Marshal(state)
	if err != nil {
		return err
	}
	file, err := fileSystem.Create(path+".tmp", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return fileSystem.Rename(path+".tmp", path)
}

// takeState reads the file into state, and durably removes it.
func takeState(fileSystem vfs.FS, path string, state proto.Message) error {
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	data, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close(), fileSystem.Remove(path)); err != nil {
		return err
	}
	directory, err := fileSystem.OpenDir(fileSystem.PathDir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close(), proto.Unmarshal(data, state))
}
