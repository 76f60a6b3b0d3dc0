package memory

import (
	"math"
	"runtime/metrics"
	"unsafe"
)

const (
	// A process maps reservedHeadroomCount times its headroom in advance, but at most 1/reservedLimitDivisor of its memory limit,
	// because a limit on data or address space counts untouched pages too.
	reservedHeadroomCount = 3
	reservedLimitDivisor  = 8
)

// heapPages keeps huge pages on the part of the heap that the runtime retains. In a virtual machine they halve the time of
// a cache miss. The rest has none, because the kernel makes a huge page resident again after the runtime has returned a part of it.
type heapPages struct {
	// start is the heap's address. It is no pointer, because the runtime reuses that memory.
	start                       uintptr
	reservedBytes, advisedBytes int
}

func computeReservedBytes(headroomBytes int, limitBytes int64) int {
	return max(headroomBytes, int(min(reservedHeadroomCount*int64(headroomBytes), limitBytes/reservedLimitDivisor)))
}

// reserveHeapPages makes the runtime map byteCount bytes now, because a new mapping has no advice. The allocations are never touched,
// and the next collection frees them. The runtime does not unmap its heap, and reuses low addresses first.
func reserveHeapPages(byteCount int) *heapPages {
	// The runtime clears the whole of an allocation that starts in a page which it has used before, and that maps small pages.
	const chunkBytes = 4 << 20
	chunks := make([][]byte, max(byteCount/chunkBytes, 1))
	for index := range chunks {
		chunks[index] = make([]byte, chunkBytes)
	}
	return &heapPages{start: uintptr(unsafe.Pointer(unsafe.SliceData(chunks[0]))), reservedBytes: len(chunks) * chunkBytes} //nolint:gosec // Only the address is read.
}

// readHeapBytes returns the memory that the runtime retains for its heap and stacks, or will before the next collection.
func readHeapBytes() int {
	samples := []metrics.Sample{
		{Name: "/gc/heap/goal:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"},
		{Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
	}
	metrics.Read(samples)
	var retainedBytes uint64
	for _, sample := range samples[1:] {
		retainedBytes += sample.Value.Uint64()
	}
	return int(min(max(samples[0].Value.Uint64(), retainedBytes), math.MaxInt/2))
}

// followSize advises an eighth more than heapBytes, so that growth finds huge pages. It ignores a small decrease.
func (h *heapPages) followSize(heapBytes int) {
	byteCount := min(heapBytes+heapBytes/8, h.reservedBytes) &^ (HugePageBytes - 1)
	switch {
	case byteCount > h.advisedBytes:
		adviseRange(h.start+uintptr(h.advisedBytes), byteCount-h.advisedBytes, true)
	case byteCount < h.advisedBytes/8*7:
		adviseRange(h.start+uintptr(byteCount), h.advisedBytes-byteCount, false)
	default:
		return
	}
	h.advisedBytes = byteCount
}
