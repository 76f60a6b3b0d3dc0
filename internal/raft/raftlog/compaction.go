package raftlog

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

const (
	// maxSpaceAmplification is the ratio of disk space to live entries above which the oldest
	// segment's live entries are copied forward. It also bounds the copying: less than half of the
	// log is live when it starts.
	maxSpaceAmplification = 2
	// slackSegmentCount segments are allowed beyond that ratio.
	slackSegmentCount = 2
	// maxRelocationBytes bounds the copies that one frame adds to the foreground writes.
	maxRelocationBytes = 512 << 10
	// maxRelocatedSegments bounds the copying of one Compact call.
	maxRelocatedSegments = 8
)

// FindRetentionIndex returns the index through which the group must be truncated for its entries to
// lie in the newest budgetBytes of the log, or zero if they already do. It works in whole segments,
// and never counts the newest segment as over the budget.
func (g *Group) FindRetentionIndex(budgetBytes int64) uint64 {
	l := g.log
	var index uint64
	var newerBytes int64
	l.mutex.RLock()
	for _, s := range slices.Backward(l.segments) {
		if newerBytes > 0 && newerBytes >= budgetBytes {
			index = max(index, s.ranges[g.id].last)
		}
		newerBytes += l.getAllocatedBytes(s)
	}
	l.mutex.RUnlock()
	if index = min(index, g.LastPosition().Index); index < g.FirstIndex() {
		return 0
	}
	return index
}

// Compact deletes the oldest segments while they hold no live entry. If the log is mostly dead
// space, it first copies the live entries out of them. Segments go strictly oldest first, so that
// recovery never sees a record without the later records that supersede it. An error fails the log.
func (l *Log) Compact() error {
	l.compactionMutex.Lock()
	defer l.compactionMutex.Unlock()
	if err := l.compactSegments(); err != nil {
		l.queue.fail(fmt.Errorf("compact raft log: %w", err))
	}
	return l.Err()
}

func (l *Log) compactSegments() error {
	for relocatedCount := 0; l.Err() == nil; {
		segments := l.listSegments()
		if len(segments) < 2 {
			return nil
		}
		oldest := segments[0]
		if l.findLiveEntries(oldest) == nil {
			l.mutex.Lock()
			l.segments = slices.Delete(l.segments, 0, 1)
			l.mutex.Unlock()
			if err := l.allocator.releaseSegment(oldest); err != nil {
				return err
			}
			continue
		}
		allowedBytes := maxSpaceAmplification*l.LiveBytes() + slackSegmentCount*l.options.SegmentSize
		if relocatedCount == maxRelocatedSegments || l.DiskBytes() <= allowedBytes {
			return nil
		}
		for live := l.findLiveEntries(oldest); live != nil; live = l.findLiveEntries(oldest) {
			if err := l.relocateEntries(live); err != nil {
				return err
			}
		}
		relocatedCount++
	}
	return nil
}

// liveEntries lists entries of one group as of a generation.
type liveEntries struct {
	group      *Group
	generation uint64
	positions  []Position
}

// findLiveEntries returns up to maxRelocationBytes of a full segment's live entries, or nil.
func (l *Log) findLiveEntries(s *segment) *liveEntries {
	l.mutex.RLock()
	ranges := maps.Clone(s.ranges)
	l.mutex.RUnlock()
	for id, indexes := range ranges {
		if live := l.Group(id).findLiveEntries(s.number, indexes); len(live.positions) > 0 {
			return live
		}
	}
	return nil
}

func (g *Group) findLiveEntries(segmentNumber uint32, indexes indexRange) *liveEntries {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	live := &liveEntries{group: g, generation: g.generation}
	index, last := max(indexes.first, g.state.truncated.Index+1), min(indexes.last, g.state.lastIndex)
	for bytes := uint32(0); index <= last && bytes < maxRelocationBytes; index++ {
		if s, _ := g.findSlot(index); s.segment == segmentNumber {
			live.positions = append(live.positions, Position{Index: index, Term: s.term})
			bytes += s.size
		}
	}
	return live
}

func (l *Log) relocateEntries(live *liveEntries) error {
	r := &request{group: live.group, relocatedGeneration: live.generation}
	for _, position := range live.positions {
		entry, err := live.group.readEntry(position)
		if errors.Is(err, ErrCompacted) || errors.Is(err, ErrUnavailable) {
			continue
		} else if err != nil {
			return err
		}
		r.relocated = append(r.relocated, entry)
		l.metrics.relocatedBytes.Add(float64(entryOverhead + len(entry.Data)))
	}
	return l.commitRequests(r)
}
