package multiraft

import (
	"maps"
	"math"
	"time"
)

// A copy of the state is useless without the entries that follow it, and may take longer than any fixed amount of log lasts.
// So the log is held for as long as the copy and the catch-up make progress, unless the disk is low on space.

// readerHoldDuration is how long a call of HoldLog lasts.
const readerHoldDuration = 10 * time.Second

// followerHold keeps the log that follows a snapshot.
type followerHold struct {
	snapshotIndex uint64
	// maxLag is the number of entries by which the follower may fall behind. It is unlimited until the snapshot is installed.
	maxLag uint64
	// installDeadline is set from the last chunk until the snapshot is installed.
	installDeadline time.Time
}

// logHolds is guarded by the replica's mutex.
type logHolds struct {
	byFollower map[uint64]*followerHold
	// readerDeadlines holds the end of each call of HoldLog, by its index.
	readerDeadlines map[uint64]time.Time
}

// HoldLog keeps the entries after index for some seconds. A reader repeats the call while it makes progress.
func (r *Replica) HoldLog(index uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.holds.expireReaders()
	r.holds.readerDeadlines[index] = time.Now().Add(readerHoldDuration)
}

func (l *logHolds) expireReaders() {
	now := time.Now()
	maps.DeleteFunc(l.readerDeadlines, func(_ uint64, deadline time.Time) bool { return now.After(deadline) })
}

// findHeldIndex ends the holds that are over, and returns the lowest index after which another keeps the log. A follower
// that has retentionIndex needs no hold. It requires r.mutex and a running replica.
func (r *Replica) findHeldIndex(retentionIndex uint64) uint64 {
	heldIndex := uint64(math.MaxUint64)
	r.holds.expireReaders()
	for index := range r.holds.readerDeadlines {
		heldIndex = min(heldIndex, index)
	}
	for storeID, hold := range r.holds.byFollower {
		follower := findFollower(r.listFollowers(), storeID)
		index := max(hold.snapshotIndex, follower.MatchIndex)
		hasCaughtUp := follower.CaughtUp && follower.MatchIndex >= retentionIndex
		isStalled := follower.SinceResponse > r.host.getSnapshotTimeout() || !hold.installDeadline.IsZero() && time.Now().After(hold.installDeadline)
		if follower.StoreID == 0 || hasCaughtUp || isStalled || r.lastIndex-index > hold.maxLag {
			delete(r.holds.byFollower, storeID)
		} else {
			heldIndex = min(heldIndex, index)
		}
	}
	return heldIndex
}
