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

	"github.com/tessaly/registry/internal/admission/budget"
	"github.com/tessaly/registry/internal/nodepb"
)

const (
	// A file has fileMagic, 4 zero bytes, and then records. Its state file has the start time.
	fileMagic = "tessaly-use2"
	// A file of version 1 has its start time in those 4 bytes, as a Unix second, and no state file.
	version1FileMagic = "tessaly-use1"
	stateFileSuffix   = ".state"
	// recentBudgetBytes bounds the uses that all tables have in memory, each of which takes up to bytesPerRecentUse.
	recentBudgetBytes = 24 << 20
	bytesPerRecentUse = 40
)

// table holds one shard's last uses. The recent ones are in memory, and are appended to a file without syncing it. The others are
// in runs on the disk.
type table struct {
	fileSystem vfs.FS
	path       string
	shardCount int
	readTime   func() time.Time

	mutex    sync.Mutex
	coverage coverage
	// isClosed makes the table refuse reports.
	isClosed bool
	uses     map[uint64]use
	older    *runSet
	// minExpiry is the argument of maintain.
	minExpiry uint32
	// file is nil while the file lacks some of uses.
	file vfs.File
	// appendedCount is the number of records since the last rewrite.
	appendedCount int
}

// openTable starts the tracking at the present time, unless path has a table that was closed in order.
func openTable(fileSystem vfs.FS, path string, shardCount int, readTime func() time.Time) *table {
	t := &table{
		fileSystem: fileSystem, path: path, shardCount: shardCount, readTime: readTime, uses: map[uint64]use{},
		older: openRunSet(fileSystem, path+runDirectorySuffix), coverage: coverage{reporters: map[string]*nodepb.UseReporter{}},
	}
	state, runSize := new(nodepb.UseTableState), t.older.getSize()
	stateErr := takeState(fileSystem, path+stateFileSuffix, state)
	switch header, size, err := t.loadFile(); {
	case err == nil && bytes.HasPrefix(header, []byte(version1FileMagic)):
		t.coverage.recordLoss(time.Unix(int64(binary.BigEndian.Uint32(header[len(version1FileMagic):])), 0).UnixNano())
	case err == nil && stateErr == nil && size+runSize == state.FileSize:
		t.coverage.recordLoss(state.StartTime)
		t.coverage.maxReplicaCount = int(state.MaxReplicaCount)
		maps.Copy(t.coverage.reporters, state.Reporters)
	default:
		t.coverage.recordLoss(readTime().UnixNano())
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
	reader, header, buffer := bufio.NewReaderSize(file, ioBufferSize), make([]byte, recordSize), make([]byte, recordSize)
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
		if t.addRecord(decodeRecord(buffer)); len(t.uses) >= t.getRecentLimit() {
			_ = t.spillLocked() // It has recorded the loss.
		}
	}
}

// getRecentLimit returns the number of records at which they leave the memory.
func (t *table) getRecentLimit() int {
	return int(budget.ScaleLimit(recentBudgetBytes)) / bytesPerRecentUse / t.shardCount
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
	if t.appendedCount += len(encoded) / recordSize; max(t.appendedCount, len(t.uses)) >= t.getRecentLimit() {
		_ = t.rewriteLocked() // The next call of maintain repeats it.
		return
	}
	if t.file != nil {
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
	_ = t.fileSystem.Remove(t.path)
}

// readUseTimesLocked takes whole records. A run that cannot be read counts as a loss.
func (t *table) readUseTimesLocked(encoded []byte) (useTimes []uint32) {
	var keys []uint64
	for each := range slices.Chunk(encoded, recordSize) {
		key := decodeRecord(each).key
		keys, useTimes = append(keys, key), append(useTimes, t.uses[key].time)
	}
	if t.older.raiseUseTimes(keys, useTimes) != nil {
		t.coverage.recordLoss(t.readTime().UnixNano())
	}
	return useTimes
}

// spillLocked moves the recent uses to a run. After an error they stay only while they are within their limit.
func (t *table) spillLocked() error {
	err := t.older.addUses(t.uses, t.minExpiry)
	if err != nil {
		if errors.Is(err, errUnreadableRun) {
			t.coverage.recordLoss(t.readTime().UnixNano())
		}
		if len(t.uses) < t.getRecentLimit() {
			return err
		}
		for _, dropped := range t.uses {
			// A gateway reports no further use within the resolution.
			t.coverage.recordLoss(time.Unix(int64(dropped.time), 0).Add(Resolution).UnixNano())
		}
	}
	t.uses = map[uint64]use{}
	return err
}

// rewriteLocked moves the recent uses to a run, and starts an empty file.
func (t *table) rewriteLocked() (err error) {
	t.closeFileLocked()
	t.appendedCount = 0
	if err = t.spillLocked(); err == nil {
		err = t.createFileLocked()
	}
	if err != nil {
		t.discardFileLocked()
		return fmt.Errorf("rewrite path=%s: %w", t.path, err)
	}
	return nil
}

func (t *table) createFileLocked() error {
	file, err := t.fileSystem.Create(t.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	t.file = file
	_, err = file.Write(binary.BigEndian.AppendUint32([]byte(fileMagic), 0))
	return err
}

// maintain replaces a missing file. From now on, merges drop the tokens that expired before the Unix second minExpiry.
func (t *table) maintain(minExpiry uint32) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.minExpiry = minExpiry; t.file != nil {
		return nil
	}
	return t.rewriteLocked()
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
		StartTime: t.coverage.startTime, Reporters: t.coverage.reporters, FileSize: info.Size() + t.older.getSize(),
		MaxReplicaCount: uint32(t.coverage.maxReplicaCount),
	})
}

func (t *table) closeFileLocked() {
	if t.file != nil {
		_ = t.file.Close() // The data may be lost.
		t.file = nil
	}
}
