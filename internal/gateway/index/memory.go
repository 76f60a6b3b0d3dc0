package index

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

// mapArray returns a zeroed array outside the Go heap. T must contain no pointer. Inside the heap, the
// garbage collector would let the process grow to twice the size of the index.
func mapArray[T any](length int) []T {
	size := length * int(unsafe.Sizeof(*new(T)))
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic(fmt.Sprintf("map index memory: size=%d: %v", size, err))
	}
	return unsafe.Slice((*T)(unsafe.Pointer(unsafe.SliceData(memory))), length)
}

// unmapArray frees an array from mapArray. An empty array is ignored.
func unmapArray[T any](array []T) {
	if len(array) == 0 {
		return
	}
	if err := unix.Munmap(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(array))), sizeOf(array))); err != nil {
		panic(fmt.Sprintf("unmap index memory: size=%d: %v", sizeOf(array), err))
	}
}

func sizeOf[T any](array []T) int { return len(array) * int(unsafe.Sizeof(*new(T))) }
