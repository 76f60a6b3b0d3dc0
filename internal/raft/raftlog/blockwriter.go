package raftlog

import (
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessaly/registry/internal/base/memory"
)

// blockSize is the alignment of the offset, size and memory of every write to a segment.
const blockSize = 4096

// minHugeBufferSize is the capacity from which a buffer is made of huge pages, from which direct writes are faster.
const minHugeBufferSize = 256 << 10

// blockWriter writes whole blocks of one segment file.
type blockWriter interface {
	// writeBlocks returns once the blocks are durable.
	writeBlocks(blocks []byte, offset int64) error
	Close() error
}

// bufferedWriter writes through the page cache. It serves the file systems without direct I/O.
type bufferedWriter struct{ file vfs.File }

func (w bufferedWriter) writeBlocks(blocks []byte, offset int64) error {
	if _, err := w.file.WriteAt(blocks, offset); err != nil {
		return err
	}
	return w.file.SyncData()
}

// Close leaves the file open, because the segment reads through it.
func (bufferedWriter) Close() error { return nil }

func roundUpToBlock(size int) int { return (size + blockSize - 1) / blockSize * blockSize }

// allocateBlocks returns an empty slice at an aligned address, with at least the given capacity.
func allocateBlocks(capacity int) []byte {
	if capacity >= minHugeBufferSize {
		return memory.AllocateHugePages((capacity + memory.HugePageBytes - 1) / memory.HugePageBytes)[:0]
	}
	capacity = roundUpToBlock(capacity)
	allocation := make([]byte, capacity+blockSize)
	start := int(-uintptr(unsafe.Pointer(unsafe.SliceData(allocation))) % blockSize) //nolint:gosec // Only the address is read.
	return allocation[start : start : start+capacity]
}

// growBlocks is slices.Grow for a slice from allocateBlocks.
func growBlocks(blocks []byte, count int) []byte {
	if len(blocks)+count <= cap(blocks) {
		return blocks
	}
	return append(allocateBlocks(max(2*cap(blocks), len(blocks)+count)), blocks...)
}

// padBlocks appends zeros to a slice from allocateBlocks, up to a whole number of blocks.
func padBlocks(blocks []byte) []byte {
	padded := blocks[:roundUpToBlock(len(blocks))]
	clear(padded[len(blocks):])
	return padded
}
