package index

import (
	"math/bits"
	"unsafe"
)

const pageLength = 128

// slab stores values of one type, which never move, in pages. It frees a page as soon as that is empty. Reference zero
// is never allocated. The zero value is ready.
type slab[Value any] struct {
	pages []*[pageLength]Value
	// usedBits has one bit for each value of each page.
	usedBits [][2]uint64
	// vacantPages is a stack of the pages that have an unused value, including those that are nil.
	vacantPages []uint32
	pageCount   int
	valueCount  int
	// isOffHeap takes the pages from tokenBlocks. Value must then have a tokenEntry's size and no pointer.
	isOffHeap bool
}

func (s *slab[Value]) get(reference uint32) *Value {
	return getElement((*Value)(unsafe.Pointer(s.pages[reference/pageLength])), uint(reference%pageLength))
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
	if used[word] |= 1 << bit; ^(used[0] & used[1]) == 0 {
		s.vacantPages = s.vacantPages[:len(s.vacantPages)-1]
	}
	s.valueCount++
	reference := page*pageLength + uint32(word*64+bit)
	return reference, s.get(reference)
}

func (s *slab[Value]) release(reference uint32) {
	*s.get(reference) = *new(Value)
	page := reference / pageLength
	used := &s.usedBits[page]
	if ^(used[0] & used[1]) == 0 {
		s.vacantPages = append(s.vacantPages, page)
	}
	if used[reference/64%2] &^= 1 << (reference % 64); used[0]|used[1] == 0 {
		s.releasePage(int(page))
	}
	s.valueCount--
}

func (s *slab[Value]) allocatePage(page uint32) {
	if s.isOffHeap {
		s.pages[page] = (*[pageLength]Value)(unsafe.Pointer(tokenBlocks.allocate()))
	} else {
		s.pages[page] = new([pageLength]Value)
	}
	s.pageCount++
}

func (s *slab[Value]) releasePage(page int) {
	if s.isOffHeap {
		tokenBlocks.release([]*tokenBlock{(*tokenBlock)(unsafe.Pointer(s.pages[page]))})
	}
	s.pages[page] = nil
	s.pageCount--
}

func (s *slab[Value]) computeFootprint() footprint {
	valueSize := int(unsafe.Sizeof(*new(Value)))
	pageBytes, vacantBytes := s.pageCount*pageLength*valueSize, (s.pageCount*pageLength-s.valueCount)*valueSize
	directory := measureHeap(sizeOf(s.pages) + sizeOf(s.usedBits) + sizeOf(s.vacantPages))
	// Unused values count half. So the few records that keep a page after a mass release cannot keep a shard near its
	// limit, and the memory is still at most twice the charge.
	if s.isOffHeap {
		return directory.add(footprint{pageBytes, pageBytes - vacantBytes/2})
	}
	return directory.add(footprint{pageBytes, 2*pageBytes - vacantBytes})
}

func (s *slab[Value]) free() {
	for page := range s.pages {
		if s.pages[page] != nil {
			s.releasePage(page)
		}
	}
	*s = slab[Value]{isOffHeap: s.isOffHeap}
}
