package index

import (
	"unsafe"

	"github.com/tessaly/registry/internal/core/registry"
)

const (
	// The sizes of the chunks that Detach allocates: 4 KiB each, which serve dozens of typical look-ups.
	nameChunkLength = 4096
	textChunkLength = 255
	// minDetachedTexts is more than most look-ups need.
	minDetachedTexts = 32
)

// Storage is the memory to which look-ups copy names and lists. They stay valid until Reset, whatever happens to
// the index. The zero value is ready.
type Storage struct {
	names []byte
	texts []string
}

// Reset lets later look-ups overwrite the results since the last Detach.
func (s *Storage) Reset() { s.names, s.texts = s.names[:0], s.texts[:0] }

// MeasureBytes bounds the memory that the storage and the results since Reset keep from the garbage collector. The chunks that it has
// outgrown are together smaller than the present ones.
func (s *Storage) MeasureBytes() int { return 2 * (cap(s.names) + cap(s.texts)*int(unsafe.Sizeof(""))) }

// Detach leaves the results so far to the garbage collector, and reserves memory for later ones.
func (s *Storage) Detach() {
	if s.names = s.names[len(s.names):]; cap(s.names) < registry.MaxNameLength {
		s.names = make([]byte, 0, nameChunkLength)
	}
	if s.texts = s.texts[len(s.texts):]; cap(s.texts) < minDetachedTexts {
		s.texts = make([]string, 0, textChunkLength)
	}
}

// CopyText returns a copy of text, which is valid as long as the results of a look-up.
func (s *Storage) CopyText(text []byte) string {
	copied := takeElements(&s.names, len(text))
	return unsafe.String(unsafe.SliceData(copied), copy(copied, text))
}

// takeElements returns the next count elements of chunk, which it replaces with a larger one if they do not fit.
func takeElements[Element any](chunk *[]Element, count int) []Element {
	if cap(*chunk)-len(*chunk) < count {
		*chunk = make([]Element, 0, 2*cap(*chunk)+count)
	}
	start, end := len(*chunk), len(*chunk)+count
	*chunk = (*chunk)[:end]
	return (*chunk)[start:end:end]
}
