package overlay

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/tessaly/registry/internal/core/logentry"
)

const (
	// A record is key_size[2] value_size[2] is_found[1] key value, and has at most maxRecordBytes.
	recordHeaderBytes, maxRecordBytes = 5, 4 << 10
	// bytesPerSlot of records have one slot.
	bytesPerSlot = 128
)

// rowCache holds applied rows, and their absence, in a ring of records that overwrites the oldest. A direct-mapped
// table finds a key's newest record. It holds no pointer for the garbage collector to follow.
type rowCache struct {
	ring []byte
	// A position counts the bytes before a record, from the start of the first pass. end follows the newest record. It
	// starts in the third pass, so that the position zero of an empty slot has been overwritten.
	slots []uint64
	end   uint64
}

func newRowCache(byteCount int) *rowCache {
	return &rowCache{ring: make([]byte, byteCount), slots: make([]uint64, byteCount/bytesPerSlot+1), end: 2*uint64(byteCount) + 1}
}

// isShared selects the rows that many requests read: a shard's singletons, and the state of an account.
func isShared(key []byte) bool {
	return len(key) == 1 || len(key) > 1 && (logentry.KindOf(key) == logentry.KindAccount || logentry.KindOf(key) == logentry.KindAccountRevocation)
}

// isCacheable adds a token's rows, which one revocation reads twice. No range delete covers a cacheable row.
func isCacheable(key []byte) bool {
	return isShared(key) || len(key) > 1 && (logentry.KindOf(key) == logentry.KindToken || logentry.KindOf(key) == logentry.KindTokenMarker)
}

func (c *rowCache) findSlot(key []byte) *uint64 {
	return &c.slots[xxhash.Sum64(key)%uint64(len(c.slots))]
}

// getRow returns a copy of the value. It renews a record in the older half of the ring, so that a popular row stays.
func (c *rowCache) getRow(key []byte) (value []byte, isFound, isCached bool) {
	position, size := *c.findSlot(key), uint64(len(c.ring))
	if position+size < c.end {
		return nil, false, false
	}
	record := c.ring[position%size:]
	keySize, valueSize := binary.LittleEndian.Uint16(record), binary.LittleEndian.Uint16(record[2:])
	if !bytes.Equal(record[recordHeaderBytes:][:keySize], key) {
		return nil, false, false
	}
	value, isFound = bytes.Clone(record[recordHeaderBytes+keySize:][:valueSize]), record[4] != 0
	if position+size/2 < c.end {
		c.setRow(key, value, isFound)
	}
	return value, isFound, true
}

// setRow replaces the row of the key's slot, or empties the slot if the new row does not fit.
func (c *rowCache) setRow(key, value []byte, isFound bool) {
	slot, size, recordSize := c.findSlot(key), uint64(len(c.ring)), uint64(recordHeaderBytes+len(key)+len(value))
	if recordSize > min(maxRecordBytes, size) {
		*slot = 0
		return
	}
	if remaining := size - c.end%size; remaining < recordSize {
		c.end += remaining
	}
	record := c.ring[c.end%size:]
	binary.LittleEndian.PutUint16(record, uint16(len(key)))
	binary.LittleEndian.PutUint16(record[2:], uint16(len(value)))
	if record[4] = 0; isFound {
		record[4] = 1
	}
	copy(record[recordHeaderBytes+copy(record[recordHeaderBytes:], key):], value)
	*slot, c.end = c.end, c.end+recordSize
}

// applyMutation keeps a bulk write's tokens out of the cache, so that it evicts few accounts. A token that was written by itself
// is the likeliest to be updated, rotated or revoked.
func (c *rowCache) applyMutation(applied *logentry.Mutation, isBulk bool) {
	if key := applied.GetKey(); isShared(key) || !isBulk && isCacheable(key) {
		c.setRow(key, applied.GetValue(), applied.GetType() == logentry.MutationType_MUTATION_TYPE_PUT)
	} else if isCacheable(key) {
		if _, _, isCached := c.getRow(key); isCached {
			*c.findSlot(key) = 0
		}
	}
}
