package index

import "bytes"

// cellDataSize gives a cell the size of a tokenEntry.
const cellDataSize = 28

// cell is one link of a byte string. Cells of one size cannot fragment, whatever the order of the strings' lengths.
type cell struct {
	data [cellDataSize]byte
	next uint32
}

// cellStore holds byte strings outside the Go heap. It pads them with zeros to whole cells, and keeps no length.
// Reference zero is the empty string.
type cellStore struct{ slab[cell] }

func newCellStore() cellStore { return cellStore{slab[cell]{isOffHeap: true}} }

func (s *cellStore) addString(data []byte) (first uint32) {
	for link := &first; len(data) > 0; {
		var added *cell
		*link, added = s.allocate()
		data, link = data[copy(added.data[:], data):], &added.next
	}
	return first
}

func (s *cellStore) freeString(reference uint32) {
	for reference != 0 {
		next := s.get(reference).next
		s.deallocate(reference)
		reference = next
	}
}

// copyString fills destination, which is at most as long as the padded string.
func (s *cellStore) copyString(destination []byte, reference uint32) {
	for len(destination) > 0 {
		source := s.get(reference)
		destination, reference = destination[copy(destination, source.data[:]):], source.next
	}
}

// appendString appends the string with its padding.
func (s *cellStore) appendString(buffer []byte, reference uint32) []byte {
	for ; reference != 0; reference = s.get(reference).next {
		buffer = append(buffer, s.get(reference).data[:]...)
	}
	return buffer
}

// hasPrefix requires a prefix that is at most as long as the padded string.
func (s *cellStore) hasPrefix(reference uint32, prefix []byte) bool {
	for len(prefix) > 0 {
		compared, length := s.get(reference), min(len(prefix), cellDataSize)
		if !bytes.Equal(compared.data[:length], prefix[:length]) {
			return false
		}
		prefix, reference = prefix[length:], compared.next
	}
	return true
}

// cellReader decodes a string of unsigned varints. Past its end it reads zeros.
type cellReader struct {
	store   *cellStore
	current cell
	offset  uint
}

// open copies the string's first cell, so that the cache misses of several readers overlap.
func (r *cellReader) open(store *cellStore, reference uint32, offset uint) {
	if r.store, r.offset = store, offset; reference != 0 {
		r.current = *store.get(reference)
	}
}

func (r *cellReader) readUvarint() (value uint64) {
	for shift := uint(0); ; shift += 7 {
		if r.offset >= cellDataSize {
			if r.current.next == 0 {
				return value
			}
			r.current, r.offset = *r.store.get(r.current.next), 0
		}
		next := r.current.data[r.offset]
		r.offset++
		if value |= uint64(next&0x7f) << (shift & 63); next < 0x80 {
			return value
		}
	}
}
