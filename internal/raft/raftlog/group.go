package raftlog

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"
)

// slot is the in-memory index of one entry. It holds no pointer, so the garbage collector skips it.
type slot struct {
	term    uint64
	segment uint32
	offset  uint32
	// size is that of the whole record. It is zero while recovery has not seen the entry.
	size      uint32
	entryType uint8
}

func (s slot) getDataSize() int { return int(s.size) - entryOverhead }

// Group is the log of one Raft group. Its getters never wait for I/O.
type Group struct {
	log *Log
	id  uint32

	// mutex guards the durable state below. It is never held during I/O.
	mutex    sync.RWMutex
	state    groupState
	metadata []byte
	// slots[i] describes index state.truncated.Index + 1 + i.
	slots     []slot
	liveBytes int64
	// cache is a suffix of the entries.
	cache []*raftpb.Entry
	// generation counts the writes that replaced or dropped the newest entries.
	generation uint64

	// pending belongs to the writer goroutine.
	pending pendingState
}

// ID returns the group ID.
func (g *Group) ID() uint32 { return g.id }

// HardState returns the durable hard state.
func (g *Group) HardState() HardState {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	return g.state.hardState
}

// Metadata returns the durable metadata, which must not be modified.
func (g *Group) Metadata() []byte {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	return g.metadata
}

// FirstIndex returns the index that follows the truncated prefix.
func (g *Group) FirstIndex() uint64 {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	return g.state.truncated.Index + 1
}

// LastPosition returns the last entry's position, or the truncated position if there is no entry.
func (g *Group) LastPosition() Position {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	if len(g.slots) == 0 {
		return g.state.truncated
	}
	return Position{Index: g.state.lastIndex, Term: g.slots[len(g.slots)-1].term}
}

// Term returns the term of an index from FirstIndex()-1 on, or ErrCompacted or ErrUnavailable.
func (g *Group) Term(index uint64) (uint64, error) {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	if index == g.state.truncated.Index {
		return g.state.truncated.Term, nil
	}
	s, err := g.findSlot(index)
	return s.term, err
}

// Contains reports whether the log has, or was truncated exactly at, the given position.
func (g *Group) Contains(position Position) bool {
	term, err := g.Term(position.Index)
	return err == nil && term == position.Term
}

// LiveBytes returns the size of the group's entries on disk.
func (g *Group) LiveBytes() int64 {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	return g.liveBytes
}

// FindConfigurationIndexes returns the indexes of the configuration changes after afterIndex.
func (g *Group) FindConfigurationIndexes(afterIndex uint64) []uint64 {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	var indexes []uint64
	for index := max(afterIndex, g.state.truncated.Index) + 1; index <= g.state.lastIndex; index++ {
		if s, _ := g.findSlot(index); raftpb.EntryType(s.entryType) != raftpb.EntryNormal {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// findSlot requires g.mutex.
func (g *Group) findSlot(index uint64) (slot, error) {
	switch {
	case index <= g.state.truncated.Index:
		return slot{}, ErrCompacted
	case index > g.state.lastIndex:
		return slot{}, ErrUnavailable
	}
	return g.slots[index-g.state.truncated.Index-1], nil
}

// applyRecord updates the index with a durable record. The caller holds g.mutex, or is recovery.
func (g *Group) applyRecord(r *record, segmentNumber uint32) error {
	switch r.kind {
	case kindState:
		g.setState(r.state)
	case kindMetadata:
		g.metadata = bytes.Clone(r.data)
	case kindEntry:
		previous, err := g.findSlot(r.position.Index)
		if err != nil {
			return fmt.Errorf("%w: group=%d has an entry at index=%d, expected %d to %d",
				ErrCorrupt, g.id, r.position.Index, g.state.truncated.Index+1, g.state.lastIndex)
		}
		g.liveBytes += int64(r.size) - int64(previous.size)
		g.slots[r.position.Index-g.state.truncated.Index-1] = slot{
			term: r.position.Term, segment: segmentNumber, offset: r.offset, size: r.size, entryType: uint8(r.entryType),
		}
	}
	return nil
}

// setState fits the slots to the new index range. Added slots are empty until their records follow.
func (g *Group) setState(next groupState) {
	start, end := len(g.slots), len(g.slots)
	if offset := g.state.truncated.Index; next.truncated.Index >= offset {
		start = int(min(next.truncated.Index-offset, uint64(end)))
		end = int(min(next.lastIndex-offset, uint64(end)))
	}
	g.liveBytes -= sumSizes(g.slots[:start]) + sumSizes(g.slots[end:])
	g.slots = g.slots[start:end]
	if start > len(g.slots) {
		g.slots = append([]slot(nil), g.slots...) // Frees the mostly unused array.
	}
	g.slots = append(g.slots, make([]slot, int(next.lastIndex-next.truncated.Index)-len(g.slots))...)
	g.state = next
}

func sumSizes(slots []slot) int64 {
	var total int64
	for _, s := range slots {
		total += int64(s.size)
	}
	return total
}

// updateCache follows a write that has been applied to the index. It requires g.mutex.
func (g *Group) updateCache(write *Write) {
	if write.Reset != nil {
		g.cache = nil
	}
	if len(write.Entries) > 0 && len(g.cache) > 0 {
		firstCached := g.cache[0].GetIndex()
		keptCount := max(write.Entries[0].GetIndex(), firstCached) - firstCached
		g.cache = slices.Delete(g.cache, int(keptCount), len(g.cache))
	}
	g.cache = append(g.cache, write.Entries...)
	g.evictThrough(g.state.truncated.Index)
}

// evictThrough requires g.mutex.
func (g *Group) evictThrough(index uint64) {
	for len(g.cache) > 0 && g.cache[0].GetIndex() <= index {
		g.cache[0] = nil
		g.cache = g.cache[1:]
	}
}
