package lastuse

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// runMagic starts a run's file, whose records follow in the order of their keys. It has the size of a record.
	runMagic = "tessaly-use-run1"
	// blockLength records are read for one look-up.
	blockLength         = 256
	ioBufferSize        = 1 << 16
	temporaryPathSuffix = ".tmp"
)

// run is an immutable file with at most one record for each key.
type run struct {
	path        string
	recordCount int
	// firstKeys has the first key of each block.
	firstKeys []uint64
}

func (r *run) getSize() int64 { return int64(len(runMagic) + r.recordCount*recordSize) }

func (r *run) countRecord(key uint64) {
	if r.recordCount%blockLength == 0 {
		r.firstKeys = append(r.firstKeys, key)
	}
	r.recordCount++
}

// recordReader returns the next record of a sorted sequence, or io.EOF.
type recordReader func() (record, error)

// readRun returns the reader of a run's file. It fails at a key that is out of order.
func readRun(file io.Reader) recordReader {
	reader, buffer := bufio.NewReaderSize(file, ioBufferSize), make([]byte, recordSize)
	_, err := io.ReadFull(reader, buffer)
	hasHeader, minKey := err == nil && string(buffer) == runMagic, uint64(0)
	return func() (record, error) {
		if !hasHeader {
			return record{}, errors.New("the run has no header")
		}
		if _, err := io.ReadFull(reader, buffer); err != nil {
			return record{}, err
		}
		next := decodeRecord(buffer)
		if next.key < minKey {
			return record{}, fmt.Errorf("key=%d, expected at least %d", next.key, minKey)
		}
		minKey = next.key + 1
		return next, nil
	}
}

// mergeRecords yields the latest use of each key of the readers, in order. It ends after an error.
func mergeRecords(readers []recordReader) iter.Seq2[record, error] {
	return func(yield func(record, error) bool) {
		heads := make([]record, len(readers))
		for latest, isFirst := (record{}), true; ; isFirst = false {
			for index := len(readers) - 1; index >= 0; index-- {
				if !isFirst && heads[index].key != latest.key {
					continue
				}
				var err error
				if heads[index], err = readers[index](); errors.Is(err, io.EOF) {
					readers, heads = slices.Delete(readers, index, index+1), slices.Delete(heads, index, index+1)
				} else if err != nil {
					yield(record{}, err)
					return
				}
			}
			if len(heads) == 0 {
				return
			}
			latest = heads[0]
			for _, head := range heads[1:] {
				if head.key < latest.key || head.key == latest.key && head.time > latest.time {
					latest = head
				}
			}
			if !yield(latest, nil) {
				return
			}
		}
	}
}

// openRun reads the whole file.
func openRun(fileSystem vfs.FS, path string) (*run, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	opened := &run{path: path}
	for next, err := range mergeRecords([]recordReader{readRun(file)}) {
		if err != nil {
			return nil, fmt.Errorf("read path=%s: %w", path, err)
		}
		opened.countRecord(next.key)
	}
	return opened, nil
}

// writeRun merges the readers into a durable file. It omits the tokens that expired before the Unix second minExpiry.
func writeRun(fileSystem vfs.FS, path string, readers []recordReader, minExpiry uint32) (*run, error) {
	temporaryPath := path + temporaryPathSuffix
	file, err := fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	// The writer keeps its first error for Flush.
	written, writer := &run{path: path}, bufio.NewWriterSize(file, ioBufferSize)
	_, _ = writer.WriteString(runMagic)
	for next, readErr := range mergeRecords(readers) {
		if err = readErr; err == nil && uint32(next.expiry) >= minExpiry {
			_, _ = writer.Write(next.appendTo(writer.AvailableBuffer()))
			written.countRecord(next.key)
		}
	}
	if err = errors.Join(err, writer.Flush(), file.Sync(), file.Close()); err == nil {
		err = fileSystem.Rename(temporaryPath, path)
	}
	if err != nil {
		_ = fileSystem.Remove(temporaryPath) // The next start removes it otherwise.
		return nil, err
	}
	return written, nil
}

// raiseUseTimes raises each element of useTimes to the run's last use of the key with the same index.
func (r *run) raiseUseTimes(fileSystem vfs.FS, keys []uint64, useTimes []uint32) error {
	file, err := fileSystem.Open(r.path)
	if err != nil {
		return err
	}
	defer file.Close()
	buffer := make([]byte, blockLength*recordSize)
	for keyIndex, key := range keys {
		blockIndex, isFirstKey := slices.BinarySearch(r.firstKeys, key)
		if !isFirstKey {
			blockIndex--
		}
		if blockIndex < 0 {
			continue
		}
		block := buffer[:min(r.recordCount-blockIndex*blockLength, blockLength)*recordSize]
		if count, err := file.ReadAt(block, int64(len(runMagic)+blockIndex*len(buffer))); count < len(block) {
			return fmt.Errorf("read path=%s: %w", r.path, err)
		}
		for encoded := range slices.Chunk(block, recordSize) {
			if found := decodeRecord(encoded); found.key == key {
				useTimes[keyIndex] = max(useTimes[keyIndex], found.time)
			}
		}
	}
	return nil
}
