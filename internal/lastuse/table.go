package lastuse

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessaly/registry/internal/nodepb"
)

const (
	// A file has fileMagic, 4 zero bytes, and then records. Its state file has the start time.
	fileMagic = "tessaly-use2"
	// A file of version 1 has its start time in those 4 bytes, as a Unix second, and no state file.
	version1FileMagic = "tessaly-use1"
	stateFileSuffix   = ".state"
	// minRewriteCount is the fewest appended records after which a table rewrites its file.
	minRewriteCount = 1 << 16
)

// table holds one shard's last uses in memory. It appends them to a file without syncing it.
type table struct {
	fileSystem vfs.FS
	path       string

	mutex    sync.Mutex
	coverage coverage
	// isClosed makes the table refuse reports.
	isClosed bool
	uses     map[uint64]use
	// file is nil while the file lacks some uses.
	file vfs.File
	// rewriteCountdown is the number of further records after which rewriteIfDue acts.
	rewriteCountdown int
}

// openTable starts the tracking at now, in Unix nanoseconds, unless path has a table that was closed in order.
func openTable(fileSystem vfs.FS, path string, now int64) *table {
	t := &table{fileSystem: fileSystem, path: path, uses: map[uint64]use{}, coverage: coverage{reporters: map[string]*nodepb.UseReporter{}}}
	state := new(nodepb.UseTableState)
	stateErr := takeState(fileSystem, path+stateFileSuffix, state)
	switch header, size, err := t.loadFile(); {
	case err == nil && bytes.HasPrefix(header, []byte(version1FileMagic)):
		t.coverage.startTime = time.Unix(int64(binary.BigEndian.Uint32(header[len(version1FileMagic):])), 0).UnixNano()
	case err == nil && stateErr == nil && size == state.FileSize:
		t.coverage.startTime, t.coverage.maxReplicaCount = state.StartTime, int(state.MaxReplicaCount)
		maps.Copy(t.coverage.reporters, state.Reporters)
	default:
		t.coverage.startTime = now
	}
	return t
}

// loadFile returns the size of the header and the whole records.
func (t *table) loadFile() (header []byte, size int64, err error) {
	file, err := t.fileSystem.Open(t.path)
	if err != nil {
		return nil, 0, err
	}
	defer file.Close()
	reader, header, buffer := bufio.NewReaderSize(file, 1<<16), make([]byte, recordSize), make([]byte, recordSize)
	if _, err := io.ReadFull(reader, header); err != nil || !slices.Contains([]string{fileMagic, version1FileMagic}, string(header[:len(fileMagic)])) {
		return nil, 0, fmt.Errorf("path=%s has no header", t.path)
	}
	for size = recordSize; ; size += recordSize {
		// A power loss can leave a part of the last record.
		if _, err := io.ReadFull(reader, buffer); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return header, size, nil
		} else if err != nil {
			return nil, 0, err
		}
		t.addRecord(decodeRecord(buffer))
	}
}

func (t *table) addRecord(added record) {
	if added.time > t.uses[added.key].time {
		t.uses[added.key] = added.use
	}
}

// addRecordsLocked takes whole records.
func (t *table) addRecordsLocked(encoded []byte) {
	if len(encoded) == 0 {
		return
	}
	for offset := 0; offset < len(encoded); offset += recordSize {
		t.addRecord(decodeRecord(encoded[offset:]))
	}
	if t.rewriteCountdown -= len(encoded) / recordSize; t.file != nil {
		// A vfs.File may change the buffer that it is given.
		if _, err := t.file.Write(bytes.Clone(encoded)); err == nil {
			return
		}
	}
	t.discardFileLocked()
}

// discardFileLocked removes a file that lacks some uses, so that a restart does not report their tokens as unused.
func (t *table) discardFileLocked() {
	t.closeFileLocked()
	_, _ = t.fileSystem.Remove(t.path+".tmp"), t.fileSystem.Remove(t.path)
}

func (t *table) readUseTimesLocked(encoded []byte) (useTimes []uint32) {
	for offset := 0; offset < len(encoded); offset += recordSize {
		useTimes = append(useTimes, t.uses[decodeRecord(encoded[offset:]).key].time)
	}
	return useTimes
}

// rewriteIfDue drops the tokens that expired before the Unix second now, and replaces the file with one record for each other
// token.
func (t *table) rewriteIfDue(now uint32) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.file != nil && t.rewriteCountdown > 0 {
		return nil
	}
	t.closeFileLocked()
	if err := t.rewriteLocked(now); err != nil {
		t.discardFileLocked()
		return fmt.Errorf("rewrite path=%s: %w", t.path, err)
	}
	t.rewriteCountdown = max(len(t.uses), minRewriteCount)
	return nil
}

func (t *table) rewriteLocked(now uint32) (err error) {
	if t.file, err = t.fileSystem.Create(t.path+".tmp", vfs.WriteCategoryUnspecified); err != nil {
		t.file = nil
		return err
	}
	// The writer keeps its first error for Flush.
	writer := bufio.NewWriterSize(t.file, 1<<16)
	_, _ = writer.Write(binary.BigEndian.AppendUint32([]byte(fileMagic), 0))
	for key, last := range t.uses {
		if uint32(last.expiry) < now {
			delete(t.uses, key)
		} else {
			_, _ = writer.Write(record{key, last}.appendTo(writer.AvailableBuffer()))
		}
	}
	if err := errors.Join(writer.Flush(), t.file.Sync()); err != nil {
		return err
	}
	return t.fileSystem.Rename(t.path+".tmp", t.path)
}

// close saves the state, if the file has every use.
func (t *table) close() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	defer t.closeFileLocked()
	if t.isClosed = true; t.file == nil {
		return nil
	}
	info, err := t.file.Stat()
	if err := errors.Join(err, t.file.Sync()); err != nil {
		return err
	}
	return saveState(t.fileSystem, t.path+stateFileSuffix, &nodepb.UseTableState{
		StartTime: t.coverage.startTime, Reporters: t.coverage.reporters, FileSize: info.Size(), MaxReplicaCount: uint32(t.coverage.maxReplicaCount),
	})
}

func (t *table) closeFileLocked() {
	if t.file != nil {
		_ = t.file.Close() // The data may be lost.
		t.file = nil
	}
}
