package history

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"sync"
	"time"

	"github.com/tessaly/registry/internal/core/logentry"
)

const (
	// recentPositionWindow is the range of commit times that recentPositions keeps. The heads of healthy copies differ
	// by less.
	recentPositionWindow = 3 * time.Second
	// maxRecentPositionCount bounds the cache while commit times advance by 1 ns per entry, as they do after the
	// cluster's clocks have stepped back.
	maxRecentPositionCount = 32 << 10
)

// recentPositions caches the positions of the newest appended entries. The copies compare their heads regularly, and
// a position that is not cached costs the read and decryption of a whole frame.
type recentPositions struct {
	mutex sync.Mutex
	// positions is one hash chain, whose last element has lastSequence.
	positions    []compactPosition
	lastSequence uint64
}

// compactPosition has no pointers, so the garbage collector does not scan a slice of them.
type compactPosition struct {
	commitTime int64
	hash       [sha256.Size]byte
}

// addEntries records entries, a verified chain from after to last that is not empty.
func (r *recentPositions) addEntries(after *logentry.Position, entries []*logentry.Entry, last *logentry.Position) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.endsAt(after) {
		r.positions = nil
	}
	for index, entry := range entries {
		hash := last.GetHash()
		if index+1 < len(entries) {
			hash = entries[index+1].GetPreviousHash()
		}
		r.positions = append(r.positions, compactPosition{entry.GetCommitTime(), [sha256.Size]byte(hash)})
	}
	first := slices.IndexFunc(r.positions, func(position compactPosition) bool {
		return time.Duration(last.GetCommitTime()-position.commitTime) <= recentPositionWindow
	})
	r.positions, r.lastSequence = r.positions[max(first, len(r.positions)-maxRecentPositionCount):], last.GetSequence()
}

// findPosition returns the position at sequence in the chain that ends at last, or nil if it is not cached.
func (r *recentPositions) findPosition(last *logentry.Position, sequence uint64) *logentry.Position {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.endsAt(last) || sequence > r.lastSequence || r.lastSequence-sequence >= uint64(len(r.positions)) {
		return nil
	}
	found := r.positions[uint64(len(r.positions)-1)-(r.lastSequence-sequence)]
	return &logentry.Position{Sequence: sequence, CommitTime: found.commitTime, Hash: found.hash[:]}
}

func (r *recentPositions) endsAt(position *logentry.Position) bool {
	return len(r.positions) > 0 && bytes.Equal(r.positions[len(r.positions)-1].hash[:], position.GetHash())
}
