package directio

import (
	"cmp"
	"context"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// minDirectReadSize is the size from which a read bypasses the page cache. Go aligns such buffers to a page.
const minDirectReadSize = 64 << 10

var bulkReads requestQueue

type bulkReadsKey struct{}

// WithBulkReads marks the reads of a caller that makes many in parallel, and has already joined neighboring ranges. They get no
// read-ahead, with which a restore's first reads fetched whole segments at the disk's full rate. See journal/bulk-disk-bursts.md.
func WithBulkReads(ctx context.Context) context.Context {
	return context.WithValue(ctx, bulkReadsKey{}, true)
}

// ReadFileAt fills buffer from offset on. It returns io.EOF if the file ends earlier.
func ReadFileAt(ctx context.Context, fileSystem vfs.FS, path string, buffer []byte, offset int64) error {
	var options []vfs.OpenOption
	if ctx.Value(bulkReadsKey{}) != nil {
		bulkReads.acquire(len(buffer))
		defer bulkReads.release(len(buffer))
		options = append(options, vfs.RandomReadsOption)
	}
	opened, err := fileSystem.Open(path, options...)
	if err != nil {
		return err
	}
	defer func() { _ = opened.Close() }()
	reader := opened
	if len(buffer) >= minDirectReadSize {
		reader = Wrap(opened)
	}
	if count, err := reader.ReadAt(buffer, offset); count < len(buffer) {
		return cmp.Or(err, io.EOF)
	}
	return nil
}
