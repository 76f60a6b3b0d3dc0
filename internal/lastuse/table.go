package lastuse

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A file has fileMagic, the 4-byte start time, and then records.
	fileMagic = "tessaly-use1"
	// minRewriteCount is the fewest appended records after which a table rewrites its file.
	minRewriteCount = 1 << 16
)

// table holds one shard's last uses in memory. It appends them to a file without syncing it.
type table struct {
	fileSystem vfs.FS
	path       string

	mutex     sync.Mutex
	startTime uint32
	uses      map[uint64]use
	// file is nil while the file lacks some uses.
	file vfs.File
	// rewriteCountdown is the number of further records after which rewriteIfDue acts.
	rewriteCountdown int
}

// openTable starts an empty table at startTime unless path has a readable one.
func openTable(fileSystem vfs.FS, path string, startTime uint32) *table {
	t := &table{fileSystem: fileSystem, path: path, uses: map[uint64]use{}}
	if t.loadFile() != nil {
		t.startTime = startTime
	}
	return t
}

func (t *table) loadFile() error {
	file, err := t.fileSystem.Open(t.path)
	if err != nil {
		return err
	}
	defer file.Close()
	reader, buffer := bufio.NewReaderSize(file, 1<<16), make([]byte, recordSize)
	if _, err := io.ReadFull(reader, buffer); err != nil || !bytes.HasPrefix(buffer, []byte(fileMagic)) {
		return fmt.Errorf("path=%s has no header", t.path)
	}
	t.startTime = binary.BigEndian.Uint32(buffer[len(fileMagic):])
	for {
		// A power loss can leave a part of the last record.
		if _, err := io.ReadFull(reader, buffer); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		} else if err != nil {
			return err
		}
		t.addRecord(decodeRecord(buffer))
	}
}

func (t *table) addRecord(added record) {
	if added.time > t.uses[added.key].time {
		t.uses[added.key] = added.use
	}
}

// addRecords takes whole records.
func (t *table) addRecords(encoded []byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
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

func (t *table) readUseTimes(encoded []byte) (useTimes []uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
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
	_, _ = writer.Write(binary.BigEndian.AppendUint32([]byte(fileMagic), t.startTime))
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

func (t *table) closeFile() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.closeFileLocked()
}

func (t *table) closeFileLocked() {
	if t.file != nil {
		_ = t.file.Close() // The data may be lost.
		t.file = nil
	}
}
