package multiraft

import (
	"maps"
	"math"
	"time"
)

// A copy of the state is useless without the entries that follow it, and may take longer than any fixed amount of log lasts.
// So the log is pinned for as long as the copy and the catch-up make progress, unless the disk is low on space.

// readerPinDuration is how long a call of PinLog lasts.
const readerPinDuration = 10 * time.Second

// followerPin keeps the log that follows a snapshot.
type followerPin struct {
	snapshotIndex uint64
	// maxLag is the number of entries by which the follower may fall behind. It is unlimited until the snapshot is installed.
	maxLag uint64
	// installDeadline is set from the last chunk until the snapshot is installed.
	installDeadline time.Time
}

// logPins is guarded by the replica's mutex.
type logPins struct {
	byFollower map[uint64]*followerPin
	// readerDeadlines holds the end of each call of PinLog, by its index.
	readerDeadlines map[uint64]time.Time
}

// PinLog keeps the entries after index for some seconds. A reader repeats the call while it makes progress.
func (r *Replica) PinLog(index uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pins.expireReaders()
	r.pins.readerDeadlines[index] = time.Now().Add(readerPinDuration)
}

func (l *logPins) expireReaders() {
	now := time.Now()
	maps.DeleteFunc(l.readerDeadlines, func(_ uint64, deadline time.Time) bool { return now.After(deadline) })
}

// findPinnedIndex ends the pins that are over, and returns the lowest index after which another keeps the log. A follower
// that has retentionIndex needs no pin. It requires r.mutex and a running replica.
func (r *Replica) findPinnedIndex(retentionIndex uint64) uint64 {
	pinnedIndex := uint64(math.MaxUint64)
	r.pins.expireReaders()
	for index := range r.pins.readerDeadlines {
		pinnedIndex = min(pinnedIndex, index)
	}
	for storeID, pin := range r.pins.byFollower {
		follower := findFollower(r.listFollowers(), storeID)
		index := max(pin.snapshotIndex, follower.MatchIndex)
		hasCaughtUp := follower.CaughtUp && follower.MatchIndex >= retentionIndex
		isStalled := follower.SinceResponse > r.host.getSnapshotTimeout() || !pin.installDeadline.IsZero() && time.Now().After(pin.installDeadline)
		if follower.StoreID == 0 || hasCaughtUp || isStalled || r.lastIndex-index > pin.maxLag {
			delete(r.pins.byFollower, storeID)
		} else {
			pinnedIndex = min(pinnedIndex, index)
		}
	}
	return pinnedIndex
}
