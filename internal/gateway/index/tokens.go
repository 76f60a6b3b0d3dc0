package index

import (
	"fmt"
	"slices"
	"unsafe"

	"github.com/tessaly/registry/internal/core/token"
)

const (
	// A partition grows when its load would pass maxLoadPercent, to resizedLoadPercent. The small step keeps
	// a token below 44 bytes at every size.
	maxLoadPercent     = 86
	resizedLoadPercent = 74
	// A partition shrinks when its load falls below minLoadPercent.
	minLoadPercent = 60
	blockLength    = 128

	flagExists   = 1 << 15
	flagRevoked  = 1 << 14
	flagMask     = flagExists | flagRevoked
	sequenceBits = 32 + 14
)

// tokenEntry holds the token row and the revocation of one ID in 32 bytes, so two share a cache line.
// It is free if it has neither.
type tokenEntry struct {
	key tokenKey
	// expiryTag is the result of horizon.assignTag.
	expiryTag uint16
	// flags holds flagExists, flagRevoked and the high bits of the created sequence.
	flags       uint16
	sequenceLow uint32
	account     accountReference
	profile     profileReference
}

func (e *tokenEntry) isFree() bool { return e.flags&flagMask == 0 }

func (e *tokenEntry) createdSequence() uint64 {
	return uint64(e.flags&^flagMask)<<32 | uint64(e.sequenceLow)
}

func (e *tokenEntry) setCreatedSequence(sequence uint64) {
	if sequence>>sequenceBits != 0 {
		panic(fmt.Sprintf("created_sequence=%d exceeds %d bits", sequence, sequenceBits))
	}
	e.flags, e.sequenceLow = e.flags&flagMask|uint16(sequence>>32), uint32(sequence)
}

// tokenTable is a hash table with linear probing. It is split into partitions that are resized one at a
// time, so that no resize blocks checks for long or doubles the memory in use.
type tokenTable struct {
	keyEncoder
	partitions []tokenPartition
	// staged is nil, or holds for each partition a list of the entries that FinishSnapshot will add.
	staged     []tokenPartition
	blockCount int
	horizon    horizon
	// evictionPartition and evictionIndex are where EvictExpired continues.
	evictionPartition, evictionIndex int
}

type tokenBlock [blockLength]tokenEntry

var tokenBlocks blockPool[tokenBlock]

// tokenPartition is one array of entries, stored in blocks.
type tokenPartition struct {
	blocks []*tokenBlock
	count  int
	// earliestPeriod is a lower bound of the entries' tags.
	earliestPeriod period
}

func (p *tokenPartition) capacity() int { return len(p.blocks) * blockLength }

func (p *tokenPartition) getEntry(index int) *tokenEntry {
	return getElement((*tokenEntry)(unsafe.Pointer(p.blocks[uint(index)/blockLength])), uint(index)%blockLength)
}

func (t *tokenTable) computePartitionIndex(hash uint64) uint64 {
	return uint64(uint32(hash)) * uint64(len(t.partitions)) >> 32
}

func (t *tokenTable) selectPartition(hash uint64) *tokenPartition {
	return &t.partitions[t.computePartitionIndex(hash)]
}

// computeInitialIndex is monotonic in the hash, so a resize reads and writes almost sequentially.
func (p *tokenPartition) computeInitialIndex(hash uint64) int {
	return int(hash >> 32 * uint64(p.capacity()) >> 32)
}

func (p *tokenPartition) nextIndex(index int) int {
	if index++; index < p.capacity() {
		return index
	}
	return 0
}

// probe returns the index of the entry for key, or of the free entry where it belongs.
func (p *tokenPartition) probe(key *tokenKey, hash uint64) int {
	index := p.computeInitialIndex(hash)
	for entry := p.getEntry(index); !entry.isFree() && entry.key != *key; entry = p.getEntry(index) {
		index = p.nextIndex(index)
	}
	return index
}

// find returns the entry for key, or nil.
func (t *tokenTable) find(key *tokenKey, hash uint64) *tokenEntry {
	partition := t.selectPartition(hash)
	if partition.count == 0 {
		return nil
	}
	if entry := partition.getEntry(partition.probe(key, hash)); !entry.isFree() {
		return entry
	}
	return nil
}

// setFlag sets one flag of the entry for id, which it creates with that expiry if necessary, and reports whether the
// flag was already set. The entry is valid until the table's next change.
func (t *tokenTable) setFlag(id token.ID, flag uint16, expiry token.Expiry) (entry *tokenEntry, wasSet bool) {
	key, hash := t.encodeID(&id)
	partition := t.selectPartition(hash)
	if (partition.count+1)*100 > partition.capacity()*maxLoadPercent {
		t.resize(partition)
	}
	entry = partition.getEntry(partition.probe(&key, hash))
	if entry.isFree() {
		entry.key, entry.expiryTag = key, t.horizon.assignTag(expiry)
		partition.earliestPeriod = min(partition.earliestPeriod, computePeriod(expiry))
		partition.count++
	}
	wasSet = entry.flags&flag != 0
	entry.flags |= flag
	return entry, wasSet
}

// clearFlag clears one flag of the entry for id and removes an entry that has none left. It returns the
// entry's previous value and whether the flag was set.
func (t *tokenTable) clearFlag(id token.ID, flag uint16) (previous tokenEntry, wasSet bool) {
	key, hash := t.encodeID(&id)
	entry := t.find(&key, hash)
	if entry == nil || entry.flags&flag == 0 {
		return tokenEntry{}, false
	}
	previous = *entry
	if entry.flags&flagMask != flag {
		entry.flags &^= flag
		return previous, true
	}
	partition := t.selectPartition(hash)
	t.removeAt(partition, partition.probe(&key, hash))
	t.shrinkIfSparse(partition)
	return previous, true
}

func (t *tokenTable) shrinkIfSparse(partition *tokenPartition) {
	if partition.count*100 < partition.capacity()*minLoadPercent && computeBlockCount(partition.count) < len(partition.blocks) {
		t.resize(partition)
	}
}

// removeAt frees an entry and moves later entries of its probe run back, so no tombstone is needed.
func (t *tokenTable) removeAt(partition *tokenPartition, hole int) {
	capacity := partition.capacity()
	for index := partition.nextIndex(hole); !partition.getEntry(index).isFree(); index = partition.nextIndex(index) {
		initial := partition.computeInitialIndex(t.hashKey(&partition.getEntry(index).key))
		if (index-initial+capacity)%capacity >= (index-hole+capacity)%capacity {
			*partition.getEntry(hole), hole = *partition.getEntry(index), index
		}
	}
	*partition.getEntry(hole) = tokenEntry{}
	partition.count--
}

// resize builds a partition's table from the entries in its blocks. Of those with one key, it keeps the last and
// returns the others.
func (t *tokenTable) resize(partition *tokenPartition) (replaced []tokenEntry) {
	previous := partition.blocks
	partition.blocks = make([]*tokenBlock, computeBlockCount(partition.count))
	tokenBlocks.allocateAll(partition.blocks)
	for _, block := range previous {
		for index := range block {
			if entry := &block[index]; !entry.isFree() {
				target := partition.getEntry(partition.probe(&entry.key, t.hashKey(&entry.key)))
				if !target.isFree() {
					replaced = append(replaced, *target)
				}
				*target = *entry
			}
		}
	}
	t.blockCount += len(partition.blocks) - len(previous)
	partition.count -= len(replaced)
	tokenBlocks.recycle(previous)
	return replaced
}

func computeBlockCount(entryCount int) int { return entryCount*100/resizedLoadPercent/blockLength + 1 }

func (t *tokenTable) computeSize() int {
	return sizeOf(t.partitions) + sizeOfBlocks[tokenBlock](t.blockCount)
}

func (t *tokenTable) free() {
	for _, partition := range slices.Concat(t.partitions, t.staged) {
		tokenBlocks.recycle(partition.blocks)
	}
	clear(t.partitions)
	t.staged, t.blockCount = nil, 0
}
