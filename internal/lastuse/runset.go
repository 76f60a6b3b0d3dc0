package lastuse

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// runDirectorySuffix extends a table's path to the directory of its runs.
const runDirectorySuffix = ".runs"

var errUnreadableRun = errors.New("dropped a run that cannot be read")

// runSet holds the uses of a shard that have left the memory. Each run has over twice the records of the next, so a look-up
// reads, and a record is rewritten, a logarithmic number of times.
type runSet struct {
	fileSystem vfs.FS
	directory  string
	runs       []*run
}

// openRunSet removes the files that it cannot read, which getSize then shows.
func openRunSet(fileSystem vfs.FS, directory string) *runSet {
	opened := &runSet{fileSystem: fileSystem, directory: directory}
	names, _ := fileSystem.List(directory) // The first run creates the directory.
	for _, name := range names {
		path := fileSystem.PathJoin(directory, name)
		if found, err := openRun(fileSystem, path); err == nil {
			opened.runs = append(opened.runs, found)
		} else {
			_ = fileSystem.Remove(path)
		}
	}
	slices.SortFunc(opened.runs, func(a, b *run) int { return cmp.Compare(b.recordCount, a.recordCount) })
	return opened
}

func (s *runSet) getSize() (size int64) {
	for _, each := range s.runs {
		size += each.getSize()
	}
	return size
}

// addUses merges uses with the runs of a similar size, and drops their tokens that expired before the Unix second minExpiry.
func (s *runSet) addUses(uses map[uint64]use, minExpiry uint32) error {
	if len(uses) == 0 {
		return nil
	}
	readers, keptCount := []recordReader{readSorted(uses)}, len(s.runs)
	for recordCount := len(uses); keptCount > 0 && s.runs[keptCount-1].recordCount <= 2*recordCount; keptCount-- {
		merged := s.runs[keptCount-1]
		file, err := s.fileSystem.Open(merged.path)
		if errors.Is(err, fs.ErrNotExist) {
			return s.dropRun(merged, err)
		} else if err != nil {
			return err
		}
		defer file.Close()
		readers, recordCount = append(readers, s.readOrDrop(merged, file)), recordCount+merged.recordCount
	}
	if err := s.fileSystem.MkdirAll(s.directory, 0o700); err != nil {
		return err
	}
	written, err := writeRun(s.fileSystem, s.fileSystem.PathJoin(s.directory, strconv.FormatUint(rand.Uint64(), 16)), readers, minExpiry)
	if err != nil {
		return err
	}
	for _, merged := range s.runs[keptCount:] {
		_ = s.fileSystem.Remove(merged.path) // The next start would only take it for a crash.
	}
	s.runs = append(s.runs[:keptCount], written)
	return nil
}

// readOrDrop is readRun that drops the run after an error, which would otherwise fail every later merge.
func (s *runSet) readOrDrop(source *run, file io.Reader) recordReader {
	readRecord, remainingCount := readRun(file), source.recordCount
	return func() (record, error) {
		next, err := readRecord()
		if remainingCount--; err != nil && (remainingCount >= 0 || !errors.Is(err, io.EOF)) {
			err = s.dropRun(source, err)
		}
		return next, err
	}
}

func (s *runSet) dropRun(dropped *run, cause error) error {
	s.runs = slices.DeleteFunc(s.runs, func(each *run) bool { return each == dropped })
	_ = s.fileSystem.Remove(dropped.path)                                       // The next start removes it otherwise.
	return fmt.Errorf("%w: path=%s: %v", errUnreadableRun, dropped.path, cause) //nolint:errorlint // io.EOF would end the merge without an error.
}

func readSorted(uses map[uint64]use) recordReader {
	keys := make([]uint64, 0, len(uses))
	for key := range uses {
		keys = append(keys, key)
	}
	slices.Sort(keys)
	return func() (record, error) {
		if len(keys) == 0 {
			return record{}, io.EOF
		}
		key := keys[0]
		keys = keys[1:]
		return record{key, uses[key]}, nil
	}
}

// raiseUseTimes is run.raiseUseTimes for every run.
func (s *runSet) raiseUseTimes(keys []uint64, useTimes []uint32) (err error) {
	for _, each := range s.runs {
		err = errors.Join(err, each.raiseUseTimes(s.fileSystem, keys, useTimes))
	}
	return err
}
