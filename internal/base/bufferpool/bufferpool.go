// Package bufferpool reuses the large buffers that a write needs briefly.
//
// A sync.Pool keeps buffers per processor and drops them at collections, so it rarely has one of a size that is needed a few
// times a second. Those are most of the bytes. See journal/write-allocations.md.
package bufferpool

import (
	"math/bits"
	"sync"
)

const (
	// MinBytes and maxBytes are the capacities of the smallest and the largest class. Each power of two between them is a class.
	MinBytes, maxBytes = 1 << minShift, 1 << maxShift
	minShift, maxShift = 11, 22
	// Each class keeps up to maxKeptCount buffers and maxKeptBytes across collections, and all of them together 16 MiB.
	maxKeptCount, maxKeptBytes = 64, 2 << 20
)

type sizeClass struct {
	mutex sync.Mutex
	kept  []*[]byte
	// surplus has the buffers of a burst.
	surplus sync.Pool
}

var classes [maxShift - minShift + 1]sizeClass

// Get returns a buffer of the given length, which has not been cleared. It is safe for concurrent use, as Put is.
func Get(length int) *[]byte {
	if length > maxBytes {
		return new(make([]byte, length))
	}
	shift := bits.Len(uint(max(length, MinBytes) - 1))
	buffer := classes[shift-minShift].takeBuffer()
	if buffer == nil {
		return new(make([]byte, length, 1<<shift))
	}
	*buffer = (*buffer)[:length]
	return buffer
}

func (c *sizeClass) takeBuffer() (buffer *[]byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	last := len(c.kept) - 1
	if last < 0 {
		buffer, _ = c.surplus.Get().(*[]byte)
		return buffer
	}
	buffer, c.kept[last], c.kept = c.kept[last], nil, c.kept[:last]
	return buffer
}

// Put takes a buffer to which nothing else refers. It ignores one whose capacity is not that of a class.
func Put(buffer *[]byte) {
	size := cap(*buffer)
	if size < MinBytes || size > maxBytes || size&(size-1) != 0 {
		return
	}
	class := &classes[bits.TrailingZeros(uint(size))-minShift]
	class.mutex.Lock()
	defer class.mutex.Unlock()
	if len(class.kept) < min(maxKeptCount, maxKeptBytes/size) {
		class.kept = append(class.kept, buffer)
	} else {
		class.surplus.Put(buffer)
	}
}
