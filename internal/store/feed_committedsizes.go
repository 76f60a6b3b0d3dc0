package store

import (
	"cmp"
	"slices"
	"sync"
)

const (
	// minSizeMarkBytes of entries lie between two marks.
	minSizeMarkBytes = 16 << 10
	// At maxSizeMarks, every second mark of the older half is removed.
	maxSizeMarks = 512
)

// committedSizes relates sequences to the size of the entries that a replica has committed since it was opened. It is precise
// for recent entries, and interpolates among old ones. The zero value is ready to use, and it is safe for concurrent use.
type committedSizes struct {
	mutex sync.Mutex
	// marks is ascending, and ends with the newest entry.
	marks []sizeMark
}

// sizeMark has the size of the recorded entries through sequence.
type sizeMark struct {
	sequence   uint64
	totalBytes int64
}

func (c *committedSizes) recordRun(run sequenceRun, byteCount int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.marks) == 0 {
		c.marks = []sizeMark{{sequence: run.first - 1}}
	}
	last := len(c.marks) - 1
	added := sizeMark{run.end - 1, c.marks[last].totalBytes + byteCount}
	if last > 0 && added.totalBytes-c.marks[last-1].totalBytes < minSizeMarkBytes {
		c.marks[last] = added
		return
	}
	if c.marks = append(c.marks, added); len(c.marks) == maxSizeMarks {
		for index := range maxSizeMarks / 4 {
			c.marks[index] = c.marks[2*index]
		}
		c.marks = slices.Delete(c.marks, maxSizeMarks/4, maxSizeMarks/2)
	}
}

// countBytesAfter returns the size of the recorded entries after sequence. isComplete is false if unrecorded ones may precede them.
func (c *committedSizes) countBytesAfter(sequence uint64) (byteCount int64, isComplete bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index, _ := slices.BinarySearchFunc(c.marks, sequence, func(mark sizeMark, sequence uint64) int { return cmp.Compare(mark.sequence, sequence) })
	if index == len(c.marks) {
		return 0, index > 0
	}
	next := c.marks[index]
	byteCount = c.marks[len(c.marks)-1].totalBytes - next.totalBytes
	if index == 0 {
		return byteCount, sequence == next.sequence
	}
	previous := c.marks[index-1]
	share := float64(next.sequence-sequence) / float64(next.sequence-previous.sequence)
	return byteCount + int64(share*float64(next.totalBytes-previous.totalBytes)), true
}

// countBytesAfter estimates the size of the committed entries after sequence.
func (r *replica) countBytesAfter(sequence uint64) int64 {
	if sequence >= r.committed.Load().GetPosition().GetSequence() {
		return 0
	}
	byteCount, isComplete := r.retention.sizes.countBytesAfter(sequence)
	if !isComplete {
		return max(byteCount, r.retention.backlogBytes.Load())
	}
	return byteCount
}
