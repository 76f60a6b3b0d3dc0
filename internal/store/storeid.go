package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessaly/registry/internal/base/durable"
	"github.com/tessaly/registry/internal/raft/multiraft"
)

// The contents of a data directory.
const (
	storeIDFileName    = "store_id"
	raftDirectoryName  = "raft"
	stateDirectoryName = "state"
	// abandonedDirectoryName holds the replicas that a recovery has replaced.
	abandonedDirectoryName = "abandoned"
	// savedDirectoryName holds the unarchived entries of Raft logs that a snapshot has replaced.
	savedDirectoryName = "unarchived"

	storeIDFormat = "v1 %016x\n"
)

// loadStoreID returns the ID of the data directory, and creates one if the directory has no Raft log yet.
func loadStoreID(fileSystem vfs.FS, directory string) (id uint64, isNew bool, err error) {
	path := fileSystem.PathJoin(directory, storeIDFileName)
	file, err := fileSystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		if _, err := fileSystem.Stat(fileSystem.PathJoin(directory, raftDirectoryName)); err == nil {
			return 0, false, fmt.Errorf("%w: %s is missing", multiraft.ErrCorrupt, path)
		}
		// The Raft library reserves zero and the highest values.
		id = 1 + rand.Uint64N(math.MaxInt64)
		if err := writeFileDurably(fileSystem, path, fmt.Appendf(nil, storeIDFormat, id)); err != nil {
			return 0, false, fmt.Errorf("create store ID: %w", err)
		}
		return id, true, nil
	}
	if err != nil {
		return 0, false, fmt.Errorf("read store ID: %w", err)
	}
	content, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return 0, false, fmt.Errorf("read store ID: %w", err)
	}
	if _, err := fmt.Sscanf(string(content), storeIDFormat, &id); err != nil || fmt.Sprintf(storeIDFormat, id) != string(content) {
		return 0, false, fmt.Errorf("%w: %s has content=%.40q, expected the format %q", multiraft.ErrCorrupt, path, content, storeIDFormat)
	}
	return id, false, nil
}

// writeFileDurably is atomicfile.Write on a vfs.FS.
func writeFileDurably(fileSystem vfs.FS, path string, content []byte) error {
	temporaryPath := path + ".tmp"
	file, err := fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fileSystem.Rename(temporaryPath, path); err != nil {
		return err
	}
	return durable.SyncDirectory(fileSystem, fileSystem.PathDir(path))
}
