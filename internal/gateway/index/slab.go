package index

import (
	"math/bits"
	"unsafe"
)

const maxPageLength = 128

// slab stores values of one type, which never move, in pages. It frees a page as soon as that is empty. Reference zero
// is never allocated. The zero value is ready.
type slab[Value any] struct {
	// pages holds the first value of each page.
	pages []*Value
	// usedBits has one bit for each value of each page.
	usedBits [][2]uint64
	// vacantPages is a stack of the pages that have an unused value, including those that are nil.
	vacantPages []uint32
	pageCount   int
	valueCount  int
	// isOffHeap takes the pages from tokenBlocks. Value must then have no pointer, and its pages must fill a block.
	isOffHeap bool
}

// getPageLength returns the number of values in a page, which is at most as large as a tokenBlock.
func (*slab[Value]) getPageLength() uint32 {
	return uint32(min(unsafe.Sizeof(tokenBlock{})/unsafe.Sizeof(*new(Value)), maxPageLength))
}

func (s *slab[Value]) isPageFull(page uint32) bool {
	return bits.OnesCount64(s.usedBits[page][0])+bits.OnesCount64(s.usedBits[page][1]) == int(s.getPageLength())
}

func (s *slab[Value]) get(reference uint32) *Value {
	pageLength := s.getPageLength()
	return getElement(s.pages[reference/pageLength], uint(reference%pageLength))
}

// iterateValues yields the values of the allocated pages in memory order, including the unused ones, which are zero.
func (s *slab[Value]) iterateValues(yield func(uint32, *Value) bool) {
	for reference := range uint32(len(s.pages)) * s.getPageLength() {
		if s.pages[reference/s.getPageLength()] != nil && !yield(reference, s.get(reference)) {
			return
		}
	}
}

// allocate returns a zero value and its reference.
func (s *slab[Value]) allocate() (uint32, *Value) {
	if len(s.vacantPages) == 0 {
		s.vacantPages = append(s.vacantPages, uint32(len(s.pages)))
		s.pages, s.usedBits = append(s.pages, nil), append(s.usedBits, [2]uint64{})
		s.usedBits[0][0] |= 1
	}
	page := s.vacantPages[len(s.vacantPages)-1]
	if s.pages[page] == nil {
		s.allocatePage(page)
	}
	used, word := &s.usedBits[page], 0
	if ^used[0] == 0 {
		word = 1
	}
	bit := bits.TrailingZeros64(^used[word])
	if used[word] |= 1 << bit; s.isPageFull(page) {
		s.vacantPages = s.vacantPages[:len(s.vacantPages)-1]
	}
	s.valueCount++
	reference := page*s.getPageLength() + uint32(word*64+bit)
	return reference, s.get(reference)
}

func (s *slab[Value]) deallocate(reference uint32) {
	*s.get(reference) = *new(Value)
	page, offset := reference/s.getPageLength(), reference%s.getPageLength()
	used := &s.usedBits[page]
	if s.isPageFull(page) {
		s.vacantPages = append(s.vacantPages, page)
	}
	if used[offset/64] &^= 1 << (offset % 64); used[0]|used[1] == 0 {
		s.freePage(int(page))
	}
	s.valueCount--
}

func (s *slab[Value]) allocatePage(page uint32) {
	if s.isOffHeap {
		s.pages[page] = (*Value)(unsafe.Pointer(tokenBlocks.allocate()))
	} else {
		s.pages[page] = &make([]Value, s.getPageLength())[0]
	}
	s.pageCount++
}

func (s *slab[Value]) freePage(page int) {
	if s.isOffHeap {
		tokenBlocks.recycle([]*tokenBlock{(*tokenBlock)(unsafe.Pointer(s.pages[page]))})
	}
	s.pages[page] = nil
	s.pageCount--
}

func (s *slab[Value]) computeFootprint() footprint {
	valueSize, pageLength := int(unsafe.Sizeof(*new(Value))), int(s.getPageLength())
	pageBytes, vacantBytes := s.pageCount*pageLength*valueSize, (s.pageCount*pageLength-s.valueCount)*valueSize
	directory := measureHeap(sizeOf(s.pages) + sizeOf(s.usedBits) + sizeOf(s.vacantPages))
	// Unused values count half. So the few records that keep a page after a mass deletion cannot keep a shard near its
	// limit, and the memory is still at most twice the charge.
	if s.isOffHeap {
		return directory.add(footprint{pageBytes, pageBytes - vacantBytes/2})
	}
	return directory.add(footprint{pageBytes, 2*pageBytes - vacantBytes})
}

func (s *slab[Value]) free() {
	for page := range s.pages {
		if s.pages[page] != nil {
			s.freePage(page)
		}
	}
	*s = slab[Value]{isOffHeap: s.isOffHeap}
}
