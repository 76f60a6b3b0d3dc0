package history

import (
	"context"
	"slices"

	"github.com/tessaly/registry/internal/vault/segment"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

const (
	// readAheadChunkSize is the size of one request. It takes about as long to transfer as a request's latency.
	readAheadChunkSize = 512 << 10
	// The shards divide totalReadAheadChunks among their cursors, within the bounds of one cursor.
	minReadAheadChunks, maxReadAheadChunks, totalReadAheadChunks = 4, 32, 512
)

// EntryCursor reads entries in ascending order. From a remote object store it reads ahead, by up to 16 MiB for as long as
// the reads follow each other. It is not safe for concurrent use, and needs no closing. See journal/bug-bucket-reads-were-sequential.md.
type EntryCursor struct{ frames frameReader }

// NewEntryCursor reads nothing.
func (r *Reader) NewEntryCursor() *EntryCursor {
	return &EntryCursor{frameReader{shard: r, findNext: r.findNextSegment}}
}

// ReadEntries is Reader.ReadEntries.
func (c *EntryCursor) ReadEntries(ctx context.Context, firstSequence uint64) ([][]byte, error) {
	return c.frames.shard.readEntries(ctx, firstSequence, c.frames.readFrame)
}

// findNextSegment returns the segment with the entry that follows those of descriptor, or nil.
func (r *Reader) findNextSegment(ctx context.Context, descriptor *vaultpb.Segment) *vaultpb.Segment {
	sequence := descriptor.GetLast().GetSequence() + 1
	if !hasEntry(r.GetState(), sequence) {
		return nil
	}
	frame, err := r.findFrame(ctx, sequence)
	if err != nil {
		return nil
	}
	next, _ := r.segments.getDescriptor(ctx, frame.segmentID) // The read that needs the segment reports the error.
	return next
}

// frameReader reads the frames of a series of segments in their order.
type frameReader struct {
	shard *Reader
	// findNext returns the segment that follows one in the series, or nil.
	findNext func(context.Context, *vaultpb.Segment) *vaultpb.Segment
	// chunks is the last window that was downloaded, and next is the chunk that follows it.
	chunks []storedChunk
	next   storedChunk
}

// storedChunk is a range of a finalized segment's stored bytes.
type storedChunk struct {
	descriptor *vaultpb.Segment
	offset     int64
	// content is nil if it has not been downloaded.
	content []byte
}

func (c storedChunk) getEnd() int64 { return min(c.offset+readAheadChunkSize, c.descriptor.GetSize()) }

func (c storedChunk) contains(segmentID uint64, offset int64) bool {
	return c.descriptor.GetHeader().GetId() == segmentID && c.offset <= offset && offset < c.getEnd()
}

func (f *frameReader) readFrame(ctx context.Context, segmentID uint64, offset uint32) (segment.Frame, error) {
	reader, err := f.shard.segments.getReader(ctx, segmentID)
	if err != nil {
		return segment.Frame{}, err
	}
	if f.shard.options.Store.IsRemote() {
		reader = reader.InterceptReads(func(ctx context.Context, buffer []byte, offset int64) int {
			return f.copyBytes(ctx, segmentID, buffer, offset)
		})
	}
	return reader.ReadFrame(ctx, offset)
}

// copyBytes fills a prefix of buffer, and returns its length. The caller reads the rest itself, so that only an error
// within the requested bytes is reported.
func (f *frameReader) copyBytes(ctx context.Context, segmentID uint64, buffer []byte, offset int64) (copiedCount int) {
	for copiedCount < len(buffer) {
		index := slices.IndexFunc(f.chunks, func(chunk storedChunk) bool { return chunk.contains(segmentID, offset) })
		if index < 0 {
			if index = 0; !f.downloadWindow(ctx, segmentID, offset, len(buffer)-copiedCount) {
				break
			}
		}
		chunk := f.chunks[index]
		if chunk.content == nil {
			break
		}
		count := copy(buffer[copiedCount:], chunk.content[offset-chunk.offset:])
		copiedCount, offset = copiedCount+count, offset+int64(count)
	}
	return copiedCount
}

// downloadWindow replaces chunks with those from offset on, enough for neededBytes. It doubles the window if that continues the
// previous one. It returns false if no finalized segment has offset.
func (f *frameReader) downloadWindow(ctx context.Context, segmentID uint64, offset int64, neededBytes int) bool {
	descriptor, err := f.shard.segments.getDescriptor(ctx, segmentID)
	if err != nil || offset >= descriptor.GetSize() {
		return false
	}
	count := (neededBytes + readAheadChunkSize - 1) / readAheadChunkSize
	if f.next.contains(segmentID, offset) {
		count = max(count, 2*len(f.chunks))
	}
	count = min(count, max(min(totalReadAheadChunks/int(f.shard.GetState().GetShardCount()), maxReadAheadChunks), minReadAheadChunks))
	f.chunks, f.next = nil, storedChunk{descriptor: descriptor, offset: offset}
	for len(f.chunks) < count && f.next.descriptor.GetSize() > 0 {
		f.chunks = append(f.chunks, f.next)
		if f.next.offset = f.next.getEnd(); f.next.offset == f.next.descriptor.GetSize() {
			f.next = storedChunk{descriptor: f.findNext(ctx, f.next.descriptor)}
		}
	}
	_ = visitInParallel(f.chunks, func(index int, chunk storedChunk) error {
		content := make([]byte, chunk.getEnd()-chunk.offset)
		if f.shard.segments.readSegment(ctx, chunk.descriptor, content, chunk.offset) == nil {
			f.chunks[index].content = content
		}
		return nil
	})
	return true
}
