package overlay

import (
	"bytes"

	"github.com/cespare/xxhash/v2"

	"github.com/tessaly/registry/internal/core/logentry"
)

// cacheSlotBytes bounds the key and value of a cached row.
const cacheSlotBytes = 189

// rowCache is a direct-mapped cache of applied rows, and of their absence. It holds no pointer for the garbage
// collector to follow.
type rowCache []cacheSlot

// cacheSlot is empty if keySize is zero.
type cacheSlot struct {
	keySize, valueSize uint8
	isFound            bool
	data               [cacheSlotBytes]byte
}

// isCacheable selects the rows that many requests read: a shard's singletons, and the state of an account.
// No range delete covers them.
func isCacheable(key []byte) bool {
	return len(key) == 1 || len(key) > 1 && (logentry.KindOf(key) == logentry.KindAccount || logentry.KindOf(key) == logentry.KindAccountRevocation)
}

func (c rowCache) findSlot(key []byte) *cacheSlot { return &c[xxhash.Sum64(key)%uint64(len(c))] }

func (s *cacheSlot) hasKey(key []byte) bool { return bytes.Equal(s.data[:s.keySize], key) }

func (s *cacheSlot) copyValue() []byte { return bytes.Clone(s.data[s.keySize:][:s.valueSize]) }

// setRow replaces the slot's row, or empties the slot if the new row does not fit.
func (s *cacheSlot) setRow(key, value []byte, isFound bool) {
	if len(key)+len(value) > cacheSlotBytes {
		s.keySize = 0
		return
	}
	s.keySize, s.valueSize, s.isFound = uint8(len(key)), uint8(len(value)), isFound
	copy(s.data[copy(s.data[:], key):], value)
}
