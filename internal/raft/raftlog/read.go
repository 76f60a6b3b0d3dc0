package raftlog

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// placeholderData backs the data of every deferred entry, so that the entry has its true size. It is
// never written, and so occupies no physical memory.
var placeholderData [MaxEntrySize]byte

func isDeferred(entry *raftpb.Entry) bool {
	return len(entry.Data) > 0 && &entry.Data[0] == &placeholderData[0]
}

// NeedsLoad reports whether Load could have to read the disk for entries.
func NeedsLoad(entries []*raftpb.Entry) bool { return slices.ContainsFunc(entries, isDeferred) }

// DeferredEntries implements raft.Storage.Entries without I/O. It returns entries from [first, end):
// at least one, and otherwise at most maxBytes including a fixed overhead for each. An entry that is
// not cached has the right index, term, type and size, but its data is valid only after Load.
func (g *Group) DeferredEntries(first, end, maxBytes uint64) ([]*raftpb.Entry, error) {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	var entries []*raftpb.Entry
	var totalBytes uint64
	firstCached := g.state.lastIndex + 1 - uint64(len(g.cache))
	for index := first; index < end; index++ {
		s, err := g.findSlot(index)
		if err != nil {
			return nil, err
		}
		if totalBytes += uint64(s.size); totalBytes > maxBytes && index > first {
			break
		}
		if index >= firstCached {
			entries = append(entries, g.cache[index-firstCached])
			continue
		}
		entries = append(entries, &raftpb.Entry{
			Index: new(index), Term: new(s.term), Type: raftpb.EntryType(s.entryType).Enum(),
			Data: placeholderData[:s.getDataSize():s.getDataSize()],
		})
	}
	return entries, nil
}

// Load returns entries with each deferred one read from disk; it does not modify its argument. It
// fails with ErrCompacted or ErrUnavailable if one of them has since been truncated or replaced.
func (g *Group) Load(entries []*raftpb.Entry) ([]*raftpb.Entry, error) {
	if !NeedsLoad(entries) {
		return entries, nil
	}
	loaded := slices.Clone(entries)
	for i, entry := range entries {
		if !isDeferred(entry) {
			continue
		}
		var err error
		if loaded[i], err = g.readEntry(Position{Index: entry.GetIndex(), Term: entry.GetTerm()}); err != nil {
			return nil, err
		}
	}
	return loaded, nil
}

// ReadEntries is DeferredEntries followed by Load. The entries must not be modified.
func (g *Group) ReadEntries(first, end, maxBytes uint64) ([]*raftpb.Entry, error) {
	entries, err := g.DeferredEntries(first, end, maxBytes)
	if err != nil {
		return nil, err
	}
	return g.Load(entries)
}

// readEntry retries if compaction moves the entry between the look-up and the read.
func (g *Group) readEntry(position Position) (*raftpb.Entry, error) {
	var previous slot
	for {
		g.mutex.RLock()
		s, err := g.findSlot(position.Index)
		g.mutex.RUnlock()
		switch {
		case err != nil:
			return nil, err
		case s.term != position.Term:
			return nil, ErrUnavailable
		case s == previous:
			return nil, ErrClosed // Only Close releases a segment that still has a live entry.
		}
		entry, err := g.readSlot(position, s)
		if !errors.Is(err, errSegmentDeleted) {
			return entry, err
		}
		previous = s
	}
}

// readSlot fails the whole log if the disk does not return what was written.
func (g *Group) readSlot(position Position, s slot) (*raftpb.Entry, error) {
	source := g.log.findSegment(s.segment)
	if source == nil {
		return nil, errSegmentDeleted
	}
	buffer := make([]byte, s.size)
	if !g.log.ring.read(buffer, source.ringOrigin+int64(s.offset)) {
		if err := source.readAt(buffer, s.offset); err != nil {
			if !errors.Is(err, errSegmentDeleted) {
				g.log.queue.fail(err)
			}
			return nil, err
		}
		g.log.metrics.readBytes.Add(float64(s.size))
	}
	r, err := parseRecord(buffer, source.salt)
	if err != nil || r.kind != kindEntry || r.group != g.id || r.position != position {
		err = fmt.Errorf("%w: group=%d index=%d is damaged at segment=%d offset=%d", ErrCorrupt, g.id, position.Index, s.segment, s.offset)
		g.log.queue.fail(err)
		return nil, err
	}
	return &raftpb.Entry{Index: new(position.Index), Term: new(position.Term), Type: r.entryType.Enum(), Data: r.data}, nil
}
