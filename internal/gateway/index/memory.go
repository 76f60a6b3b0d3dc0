package index

import (
	"fmt"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tessaly/registry/internal/base/memory"
)

// regionSize is how much address space a blockPool maps at a time. Only its used part is resident.
const regionSize = 64 << 20

// blockPool hands out zeroed blocks outside the Go heap, where the garbage collector would let the process
// grow to twice the size of the index. Block must contain no pointer.
//
// All blocks have one size, so they can be reused without fragmentation and can lie on huge pages. A
// look-up then rarely misses the TLB, and a resize makes no system call. Memory is never returned to the
// operating system. The zero value is ready, and is safe for concurrent use.
type blockPool[Block any] struct {
	mutex  sync.Mutex
	unused []Block
	free   []*Block
}

func (p *blockPool[Block]) allocate() *Block {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.allocateLocked()
}

// allocateAll fills blocks. New ones are adjacent, so parallel loads rarely fault on the same huge page.
func (p *blockPool[Block]) allocateAll(blocks []*Block) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index := range blocks {
		blocks[index] = p.allocateLocked()
	}
}

func (p *blockPool[Block]) allocateLocked() *Block {
	if last := len(p.free) - 1; last >= 0 {
		block := p.free[last]
		p.free = p.free[:last]
		return block
	}
	if len(p.unused) == 0 {
		region, err := unix.Mmap(-1, 0, regionSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
		if err != nil {
			panic(fmt.Sprintf("map index memory: size=%d: %v", regionSize, err))
		}
		memory.AdviseHugePages(region)
		p.unused = unsafe.Slice((*Block)(unsafe.Pointer(unsafe.SliceData(region))), regionSize/unsafe.Sizeof(*new(Block)))
	}
	block := &p.unused[0]
	p.unused = p.unused[1:]
	return block
}

func (p *blockPool[Block]) recycle(blocks []*Block) {
	for _, block := range blocks {
		clear(unsafe.Slice(block, 1))
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.free = append(p.free, blocks...)
}

// getElement indexes the array that begins at first. Indexing through an array pointer would test it for nil by loading
// the array's first byte, which is a second cache miss, and in the same cache set for every block.
func getElement[Element any](first *Element, index uint) *Element {
	return (*Element)(unsafe.Add(unsafe.Pointer(first), uintptr(index)*unsafe.Sizeof(*first)))
}

// footprint is an amount of memory, and what it counts toward gateway.index_memory_limit.
type footprint struct{ byteCount, chargedBytes int }

func (f footprint) add(other footprint) footprint {
	return footprint{f.byteCount + other.byteCount, f.chargedBytes + other.chargedBytes}
}

// measureHeap charges twice, for the garbage collector's headroom.
func measureHeap(byteCount int) footprint { return footprint{byteCount, 2 * byteCount} }

func sizeOf[T any](array []T) int { return cap(array) * int(unsafe.Sizeof(*new(T))) }

// sizeOfBlocks includes a pointer to each block.
func sizeOfBlocks[Block any](count int) int {
	return count * int(unsafe.Sizeof(new(Block))+unsafe.Sizeof(*new(Block)))
}
