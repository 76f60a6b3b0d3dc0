package history

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/directio"
)

const (
	// maxParallelReads is the number of reads that one LoadValues call keeps in flight.
	maxParallelReads = 16
	// maxJoinedReadSize keeps a read in a core's cache until it is decrypted.
	maxJoinedReadSize = 256 << 10
	// maxRowBatchSize is the size of keys and values at which ReadAllRows ends a batch.
	maxRowBatchSize = 1 << 20
)

// LoadValues sets Value of each version that lacks it; nil elements are skipped. It reads only the blocks of
// those documents, in parallel, and neighbors together, so pass a megabyte or more at a time for throughput.
func (r *Reader) LoadValues(ctx context.Context, versions []*Version) error {
	reads := planReads(versions)
	var next atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for range min(maxParallelReads, len(reads)) {
		group.Go(func() error {
			ctx, finish := directio.StartBulkReads(ctx)
			defer finish()
			for index := next.Add(1) - 1; index < int64(len(reads)) && continueScan(ctx); index = next.Add(1) - 1 {
				if err := r.loadDocuments(ctx, reads[index]); err != nil {
					return fmt.Errorf("read document: shard=%d sequence=%d: %w", r.number, reads[index].versions[0].Sequence, r.segments.reportReadError(ctx, reads[index].start.segmentID, err))
				}
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

// documentRead is one range of a segment, and the documents in it.
type documentRead struct {
	start    location
	size     uint32
	versions []*Version
}

// planReads joins a document to the previous read if the bytes between them are at most half its size. Those of an
// image, or of one batch of writes, then take few requests.
func planReads(versions []*Version) (reads []documentRead) {
	missing := slices.DeleteFunc(slices.Clone(versions), func(version *Version) bool { return version == nil || len(version.Value) >= version.Size })
	slices.SortFunc(missing, func(left, right *Version) int {
		return cmp.Or(cmp.Compare(left.document.segmentID, right.document.segmentID), cmp.Compare(left.document.offset, right.document.offset))
	})
	for index, version := range missing {
		if len(reads) > 0 {
			read := &reads[len(reads)-1]
			size := int(version.document.offset-read.start.offset) + version.Size
			if version.document.segmentID == read.start.segmentID && size <= min(int(read.size)+version.Size*3/2, maxJoinedReadSize) {
				read.size, read.versions = uint32(size), read.versions[:len(read.versions)+1]
				continue
			}
		}
		reads = append(reads, documentRead{start: version.document, size: uint32(version.Size), versions: missing[index : index+1]})
	}
	return reads
}

func (r *Reader) loadDocuments(ctx context.Context, read documentRead) error {
	reader, err := r.segments.getReader(ctx, read.start.segmentID)
	if err != nil {
		return err
	}
	content, err := reader.ReadRange(ctx, read.start.offset, read.size)
	if err != nil {
		return err
	}
	for _, version := range read.versions {
		version.Value = content[version.document.offset-read.start.offset:][:version.Size:version.Size]
	}
	return nil
}

// ReadAllRows yields the rows of ScanAllRows with their values, in batches of about a megabyte.
func (r *Reader) ReadAllRows(ctx context.Context, sequence uint64) iter.Seq2[[]*logentry.Row, error] {
	return r.loadRows(ctx, r.ScanAllRows(ctx, sequence))
}

func (r *Reader) loadRows(ctx context.Context, scan iter.Seq2[*Version, error]) RowBatches {
	return NewScan(func(emit func([]*logentry.Row) error) error {
		var versions []*Version
		size := 0
		emitBatch := func() error {
			if err := r.LoadValues(ctx, versions); err != nil || len(versions) == 0 {
				return err
			}
			rows := make([]*logentry.Row, len(versions))
			for index, version := range versions {
				rows[index] = &logentry.Row{Key: version.Key, Value: version.Value}
			}
			versions, size = versions[:0], 0
			return emit(rows)
		}
		for version, err := range scan {
			if err == nil {
				if versions, size = append(versions, version), size+len(version.Key)+version.Size; size >= maxRowBatchSize {
					err = emitBatch()
				}
			}
			if err != nil {
				return err
			}
		}
		return emitBatch()
	})
}
