package history

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"time"
)

// maxSegmentIDSkip bounds the random number of IDs that a restart skips while the system clock is behind them.
const maxSegmentIDSkip = 1 << 40

// allocateSegmentID returns an ID above that of every segment and image with records in the shard's index: the system
// time in nanoseconds, made strictly increasing. Readers tell an image's rows from an aborted one's by that order.
func (s *segmentStore) allocateSegmentID() (uint64, error) {
	archive := s.archive
	archive.segmentIDMutex.Lock()
	defer archive.segmentIDMutex.Unlock()
	archive.lastSegmentID = max(archive.lastSegmentID+1, uint64(time.Now().UnixNano()))
	// A crash loses a suffix of the index's batches, so no record with this ID survives without the counter.
	return archive.lastSegmentID, archive.index.setCounter(s.number, counterLastSegmentID, archive.lastSegmentID)
}

// recoverLastSegmentID keeps IDs increasing across a restart with a backward clock step. The counter covers aborted
// segments, and the descriptors cover those that Open has replayed.
func (s *segmentStore) recoverLastSegmentID() error {
	index := s.archive.index
	last, err := index.getCounter(s.number, counterLastSegmentID)
	if err != nil {
		return err
	}
	iterator, err := index.newIterator(appendTablePrefix(nil, s.number, tableSegments), appendTablePrefix(nil, s.number, tableCounters))
	if err != nil {
		return err
	}
	if last = max(last, s.lastFileID); iterator.Last() {
		last = max(last, binary.BigEndian.Uint64(iterator.Key()[tablePrefixSize:]))
	}
	// The object store may have aborted segments with the next IDs, which a crashed or rebuilt index does not know.
	if last >= uint64(time.Now().UnixNano()) {
		last += rand.Uint64N(maxSegmentIDSkip)
	}
	s.archive.raiseLastSegmentID(last)
	return errors.Join(iterator.Error(), iterator.Close())
}

func (a *Archive) raiseLastSegmentID(id uint64) {
	a.segmentIDMutex.Lock()
	defer a.segmentIDMutex.Unlock()
	a.lastSegmentID = max(a.lastSegmentID, id)
}
