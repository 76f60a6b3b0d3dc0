package directio

import (
	"cmp"
	"context"
	"io"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// minDirectReadSize is the size from which a read bypasses the page cache. Go aligns such buffers to a page.
const minDirectReadSize = 64 << 10

// maxReadDelay bounds the wait of a bulk read for the others, one of which may have stalled.
const maxReadDelay = time.Second

var bulkReads requestQueue

type bulkReaderKey struct{}

// bulkReader keeps the file of its last read open, because opening it costs half as much as a small read.
type bulkReader struct {
	mutex    sync.Mutex
	path     string
	file     vfs.File
	isClosed bool
}

// StartBulkReads marks the reads of one of many parallel workers, which have already joined neighboring ranges. They get no
// read-ahead, with which a restore's first reads fetched whole segments at the disk's full rate. The worker calls finish after
// its last read. See journal/bulk-disk-bursts.md.
func StartBulkReads(ctx context.Context) (_ context.Context, finish func()) {
	reader := new(bulkReader)
	return context.WithValue(ctx, bulkReaderKey{}, reader), func() {
		reader.mutex.Lock()
		defer reader.mutex.Unlock()
		reader.isClosed = true
		reader.closeFile()
	}
}

// ReadFileAt fills buffer from offset on. It returns io.EOF if the file ends earlier.
func ReadFileAt(ctx context.Context, fileSystem vfs.FS, path string, buffer []byte, offset int64) error {
	reader, isBulk := ctx.Value(bulkReaderKey{}).(*bulkReader)
	if isBulk {
		defer bulkReads.release(bulkReads.acquire(len(buffer), maxReadDelay))
		if len(buffer) < minDirectReadSize {
			return reader.readAt(fileSystem, path, buffer, offset)
		}
	}
	opened, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = opened.Close() }()
	if len(buffer) >= minDirectReadSize {
		return readFull(Wrap(opened), buffer, offset)
	}
	return readFull(opened, buffer, offset)
}

func (r *bulkReader) readAt(fileSystem vfs.FS, path string, buffer []byte, offset int64) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.file == nil || r.path != path {
		r.closeFile()
		opened, err := fileSystem.Open(path, vfs.RandomReadsOption)
		if err != nil {
			return err
		}
		r.file, r.path = opened, path
	}
	err := readFull(r.file, buffer, offset)
	if err != nil || r.isClosed {
		r.closeFile()
	}
	return err
}

// closeFile requires r.mutex.
func (r *bulkReader) closeFile() {
	if r.file != nil {
		_ = r.file.Close() // The file was only read.
		r.file = nil
	}
}

func readFull(opened vfs.File, buffer []byte, offset int64) error {
	if count, err := opened.ReadAt(buffer, offset); count < len(buffer) {
		return cmp.Or(err, io.EOF)
	}
	return nil
}
