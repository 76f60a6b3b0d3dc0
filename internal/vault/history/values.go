package history

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tessaly/registry/internal/base/parallel"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/directio"
)

const (
	// One LoadValues call keeps maxParallelReads in flight, or maxParallelRemoteReads with a remote object store. A node has at
	// most maxRemoteReads. See journal/bug-bucket-reads-were-sequential.md.
	maxParallelReads, maxParallelRemoteReads, maxRemoteReads = 16, 64, 256
	// maxRemoteGapSize is the distance up to which unneeded bytes cost less than another request to a remote object store.
	maxRemoteGapSize = 32 << 10
	// The shards divide totalLoadingBatches among their readers of a remote object store, within the bounds of one reader.
	minLoadingBatches, maxLoadingBatches, totalLoadingBatches = 2, 8, 96
	// maxJoinedReadSize keeps a read in a core's cache until it is decrypted.
	maxJoinedReadSize = 256 << 10
	// maxRowBatchSize is the size of keys and values at which ReadAllRows ends a batch.
	maxRowBatchSize = 1 << 20
)

// LoadValues sets Value of each version that lacks it; nil elements are skipped. It reads only the blocks of
// those documents, in parallel, and neighbors together, so pass a megabyte or more at a time for throughput.
func (r *Reader) LoadValues(ctx context.Context, versions []*Version) error {
	workerCount, maxGapSize := maxParallelReads, 0
	if r.options.Store.IsRemote() {
		workerCount, maxGapSize = maxParallelRemoteReads, maxRemoteGapSize
	}
	reads := planReads(versions, maxGapSize)
	var next atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for range min(workerCount, len(reads)) {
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

// SelectLoadingBatchCount returns how many LoadValues calls a reader of many batches should keep in flight. With a remote object
// store, the slowest request of each batch would otherwise set the rate.
func (r *Reader) SelectLoadingBatchCount() int {
	if !r.options.Store.IsRemote() {
		return 1
	}
	return max(min(totalLoadingBatches/int(r.GetState().GetShardCount()), maxLoadingBatches), minLoadingBatches)
}

// documentRead is one range of a segment, and the documents in it.
type documentRead struct {
	start    location
	size     uint32
	versions []*Version
}

// planReads joins a document to the previous read if the bytes between them are at most half its size, or maxGapSize. Those
// of an image, or of one batch of writes, then take few requests.
func planReads(versions []*Version, maxGapSize int) (reads []documentRead) {
	missing := slices.DeleteFunc(slices.Clone(versions), func(version *Version) bool { return version == nil || len(version.Value) >= version.Size })
	slices.SortFunc(missing, func(left, right *Version) int {
		return cmp.Or(cmp.Compare(left.document.segmentID, right.document.segmentID), cmp.Compare(left.document.offset, right.document.offset))
	})
	for index, version := range missing {
		if len(reads) > 0 {
			read := &reads[len(reads)-1]
			size := int(version.document.offset-read.start.offset) + version.Size
			if version.document.segmentID == read.start.segmentID && size <= min(int(read.size)+version.Size+max(version.Size/2, maxGapSize), maxJoinedReadSize) {
				read.size, read.versions = uint32(size), read.versions[:len(read.versions)+1]
				continue
			}
		}
		reads = append(reads, documentRead{start: version.document, size: uint32(version.Size), versions: missing[index : index+1]})
	}
	return reads
}

func (r *Reader) loadDocuments(ctx context.Context, read documentRead) error {
	isRemote := r.options.Store.IsRemote()
	if isRemote {
		select {
		case r.archive.remoteReads <- struct{}{}:
			defer func() { <-r.archive.remoteReads }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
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
		// The value would keep the gaps in memory.
		if isRemote && len(read.versions) > 1 {
			version.Value = slices.Clone(version.Value)
		}
	}
	return nil
}

// ReadAllRows yields the rows of ScanAllRows with their values, in batches of about a megabyte.
func (r *Reader) ReadAllRows(ctx context.Context, sequence uint64) iter.Seq2[[]*logentry.Row, error] {
	return r.loadRows(ctx, r.ScanAllRows(ctx, sequence))
}

func (r *Reader) loadRows(ctx context.Context, scan iter.Seq2[*Version, error]) RowBatches {
	batches := NewScan(func(emit func([]*Version) error) error {
		var versions []*Version
		size := 0
		for version, err := range scan {
			if err == nil {
				if versions, size = append(versions, version), size+len(version.Key)+version.Size; size >= maxRowBatchSize {
					err = emit(versions)
					versions, size = make([]*Version, 0, len(versions)), 0
				}
			}
			if err != nil {
				return err
			}
		}
		if len(versions) == 0 {
			return nil
		}
		return emit(versions)
	})
	loaded := parallel.ReadAhead(ctx, batches, parallel.Window[[]*Version]{MaxCount: r.SelectLoadingBatchCount()},
		func(ctx context.Context, versions []*Version) ([]*Version, error) {
			return versions, r.LoadValues(ctx, versions)
		})
	return NewScan(func(emit func([]*logentry.Row) error) error {
		for versions, err := range loaded {
			if err != nil {
				return err
			}
			rows := make([]*logentry.Row, len(versions))
			for index, version := range versions {
				rows[index] = &logentry.Row{Key: version.Key, Value: version.Value}
			}
			if err := emit(rows); err != nil {
				return err
			}
		}
		return nil
	})
}
