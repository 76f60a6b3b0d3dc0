package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessaly/registry/internal/base/durable"
	"github.com/tessaly/registry/internal/nodepb"
)

// A saved file is savedFormatVersion, a nodepb.EntryBatch, and the CRC-32 of both.
const (
	savedFormatVersion = 1
	savedNameFormat    = "shard-%04d-%020d-%020d"
)

// errDamagedFile reports a saved file whose content differs from what was written.
var errDamagedFile = errors.New("saved entries are damaged")

// savedFile describes the consecutive entries of one shard in one file. Its bounds are inclusive.
type savedFile struct {
	shard                       uint32
	firstSequence, lastSequence uint64
	size                        int64
}

func (f savedFile) formatName() string {
	return fmt.Sprintf(savedNameFormat, f.shard, f.firstSequence, f.lastSequence)
}

func (f savedFile) getRun() sequenceRun { return sequenceRun{f.firstSequence, f.lastSequence + 1} }

// savedLog holds the committed entries that the vault lacked when they left the Raft log. It is safe for concurrent use.
type savedLog struct {
	fs                       vfs.FS
	dataDirectory, directory string

	// addMutex serializes add.
	addMutex sync.Mutex
	// mutex is never held during I/O. Each shard's files are disjoint, in sequence order, and never modified in place.
	mutex     sync.Mutex
	files     map[uint32][]savedFile
	byteCount int64
}

// openSavedLog lists the saved files, and removes those that a crash left incomplete.
func openSavedLog(fileSystem vfs.FS, dataDirectory string) (*savedLog, error) {
	l := &savedLog{fs: fileSystem, dataDirectory: dataDirectory, directory: fileSystem.PathJoin(dataDirectory, savedDirectoryName), files: map[uint32][]savedFile{}}
	names, err := fileSystem.List(l.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("list saved entries: %w", err)
	}
	slices.Sort(names)
	for _, name := range names {
		if err := l.recoverFile(name); err != nil {
			return nil, fmt.Errorf("recover saved entries: name=%s: %w", name, err)
		}
	}
	return l, nil
}

func (l *savedLog) recoverFile(name string) error {
	var file savedFile
	path := l.fs.PathJoin(l.directory, name)
	if _, err := fmt.Sscanf(name, savedNameFormat, &file.shard, &file.firstSequence, &file.lastSequence); err != nil || name != file.formatName() {
		return l.fs.RemoveAll(path)
	}
	info, err := l.fs.Stat(path)
	if err != nil {
		return err
	}
	file.size = info.Size()
	l.publishFile(file)
	return nil
}

func (l *savedLog) publishFile(file savedFile) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.files[file.shard], l.byteCount = append(l.files[file.shard], file), l.byteCount+file.size
}

// listFiles returns the shard's files in sequence order. The caller must not modify the slice.
func (l *savedLog) listFiles(shard uint32) []savedFile {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.files[shard]
}

// listShards returns, in order, the shards that have or had files.
func (l *savedLog) listShards() []uint32 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Sorted(maps.Keys(l.files))
}

func (l *savedLog) countBytes() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.byteCount
}

// countBytesAfter returns the size of the shard's files that end after sequence.
func (l *savedLog) countBytesAfter(shard uint32, sequence uint64) (byteCount int64) {
	for _, file := range l.listFiles(shard) {
		if file.lastSequence > sequence {
			byteCount += file.size
		}
	}
	return byteCount
}

// listRuns returns the shard's oldest maxRunCount runs of consecutive entries.
func (l *savedLog) listRuns(shard uint32, maxRunCount int) (runs []sequenceRun) {
	for _, file := range l.listFiles(shard) {
		if last := len(runs) - 1; last >= 0 && runs[last].end == file.firstSequence {
			runs[last].end = file.lastSequence + 1
		} else if len(runs) < maxRunCount {
			runs = append(runs, file.getRun())
		}
	}
	return runs
}

// getLastSequence returns the shard's newest saved entry, or zero.
func (l *savedLog) getLastSequence(shard uint32) uint64 {
	if files := l.listFiles(shard); len(files) > 0 {
		return files[len(files)-1].lastSequence
	}
	return 0
}

// add durably saves those of the entries that follow getLastSequence. If they need more than maxBytes, it saves nothing
// and returns false.
func (l *savedLog) add(shard uint32, firstSequence uint64, entries [][]byte, maxBytes int64) (isSaved bool, err error) {
	l.addMutex.Lock()
	defer l.addMutex.Unlock()
	savedCount := min(max(l.getLastSequence(shard)+1, firstSequence)-firstSequence, uint64(len(entries)))
	if firstSequence, entries = firstSequence+savedCount, entries[savedCount:]; len(entries) == 0 {
		return true, nil
	}
	content := encodeVersioned(nil, savedFormatVersion, &nodepb.EntryBatch{Entries: entries})
	content = binary.BigEndian.AppendUint32(content, crc32.ChecksumIEEE(content))
	file := savedFile{shard: shard, firstSequence: firstSequence, lastSequence: firstSequence + uint64(len(entries)) - 1, size: int64(len(content))}
	if file.size > maxBytes {
		return false, nil
	}
	if len(l.listFiles(shard)) == 0 {
		err = errors.Join(l.fs.MkdirAll(l.directory, 0o700), durable.SyncDirectory(l.fs, l.dataDirectory))
	}
	if err == nil {
		err = writeFileDurably(l.fs, l.fs.PathJoin(l.directory, file.formatName()), content)
	}
	if err != nil {
		return false, fmt.Errorf("save entries: name=%s: %w", file.formatName(), err)
	}
	l.publishFile(file)
	return true, nil
}

// readEntries returns consecutive encoded entries from sequence on, or none if that one is not saved. It removes a
// damaged file, so that the vault gets a final answer when it asks again.
func (l *savedLog) readEntries(shard uint32, sequence uint64) ([][]byte, error) {
	files := l.listFiles(shard)
	index, _ := slices.BinarySearchFunc(files, sequence, func(file savedFile, sequence uint64) int { return cmp.Compare(file.lastSequence, sequence) })
	if index == len(files) || files[index].firstSequence > sequence {
		return nil, nil
	}
	file := files[index]
	entries, err := l.readFile(file)
	if errors.Is(err, fs.ErrNotExist) && !slices.Contains(l.listFiles(shard), file) {
		return nil, nil // It has just been removed.
	} else if errors.Is(err, errDamagedFile) || errors.Is(err, fs.ErrNotExist) {
		err = errors.Join(err, l.removeFiles(shard, func(other savedFile) bool { return other == file }))
	}
	if err != nil {
		return nil, fmt.Errorf("read saved entries: name=%s: %w", file.formatName(), err)
	}
	return entries[sequence-file.firstSequence:], nil
}

func (l *savedLog) readFile(file savedFile) ([][]byte, error) {
	opened, err := l.fs.Open(l.fs.PathJoin(l.directory, file.formatName()))
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(opened)
	if err := errors.Join(err, opened.Close()); err != nil {
		return nil, err
	}
	var batch nodepb.EntryBatch
	end := len(content) - crc32.Size
	if end < 0 || crc32.ChecksumIEEE(content[:end]) != binary.BigEndian.Uint32(content[end:]) {
		return nil, fmt.Errorf("%w: checksum mismatch", errDamagedFile)
	} else if err := decodeVersioned(content[:end], savedFormatVersion, &batch); err != nil {
		return nil, err
	}
	if count, expected := uint64(len(batch.GetEntries())), file.lastSequence-file.firstSequence+1; count != expected {
		return nil, fmt.Errorf("%w: entry_count=%d, expected %d", errDamagedFile, count, expected)
	}
	return batch.GetEntries(), nil
}

// removeFiles deletes the shard's files that isObsolete selects, which it calls in sequence order. A file that
// survives a crash or an error is found again by openSavedLog.
func (l *savedLog) removeFiles(shard uint32, isObsolete func(savedFile) bool) (err error) {
	var removed []savedFile
	l.mutex.Lock()
	for _, file := range l.files[shard] {
		if isObsolete(file) {
			removed, l.byteCount = append(removed, file), l.byteCount-file.size
		}
	}
	if len(removed) > 0 {
		l.files[shard] = slices.DeleteFunc(slices.Clone(l.files[shard]), func(file savedFile) bool {
			_, isRemoved := slices.BinarySearchFunc(removed, file, func(left, right savedFile) int { return cmp.Compare(left.firstSequence, right.firstSequence) })
			return isRemoved
		})
	}
	l.mutex.Unlock()
	for _, file := range removed {
		err = errors.Join(err, l.fs.RemoveAll(l.fs.PathJoin(l.directory, file.formatName())))
	}
	return err
}
