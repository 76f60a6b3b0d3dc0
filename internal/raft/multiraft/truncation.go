package multiraft

import (
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tessaly/registry/internal/raft/raftlog"
)

// catchUpRetentionFactor times Options.RetainedLogBytes is the log that a leader keeps for a follower
// that is catching up. See logPins for one that has needed a snapshot.
const catchUpRetentionFactor = 8

func (h *Host) runMaintenance() {
	h.repeatTask(h.options.ElectionTimeout, nil, func() {
		err := h.truncateLogs()
		if err == nil {
			err = h.log.Compact()
		}
		// Without writes, a disk that was slow once would count as slow forever.
		if err == nil && h.health.Load().syncLatency > minSlowLatency && !h.options.IsDiskFull() {
			err = h.log.Probe()
		}
		if err != nil {
			h.fail(err)
		}
	})
}

func (h *Host) truncateLogs() error {
	indexes := map[*raftlog.Group]uint64{}
	for _, r := range h.getReplicaMap() {
		if index := r.chooseTruncationIndex(); index >= r.log.FirstIndex() {
			indexes[r.log] = index
		}
	}
	return h.log.Truncate(indexes)
}

// chooseTruncationIndex returns the highest index that is outside the retained log, and that neither
// the state machine nor an active follower needs.
func (r *Replica) chooseTruncationIndex() uint64 {
	retainedBytes := r.host.options.RetainedLogBytes
	index := r.log.FindRetentionIndex(retainedBytes)
	maxHeldBytes := max(r.host.options.GetMaxHeldLogBytes(), retainedBytes)
	catchUpLimit := r.log.FindRetentionIndex(min(catchUpRetentionFactor*min(retainedBytes, math.MaxInt64/catchUpRetentionFactor), maxHeldBytes))
	pinLimit := catchUpLimit
	if !r.host.options.IsLowOnSpace() {
		pinLimit = r.log.FindRetentionIndex(maxHeldBytes)
	}

	r.mutex.Lock()
	if r.node == nil {
		r.mutex.Unlock()
		return 0
	}
	if index = min(index, max(r.findPinnedIndex(index), pinLimit)); index == 0 {
		r.mutex.Unlock()
		return 0
	}
	index = min(index, r.applied.Index, max(r.findFollowerHold(), catchUpLimit))
	r.tasks.Add(1)
	r.mutex.Unlock()
	defer r.tasks.Done()
	return min(index, r.machine.TruncatableIndex())
}

// findFollowerHold returns the lowest index after which an active follower needs the log. It requires
// r.mutex.
func (r *Replica) findFollowerHold() uint64 {
	neededIndex := uint64(math.MaxUint64)
	if !r.leadership.IsLeader {
		return neededIndex
	}
	followers := r.listFollowers()
	r.node.WithProgress(func(storeID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if !findFollower(followers, storeID).Active {
			return
		}
		if progress.State == tracker.StateReplicate {
			neededIndex = min(neededIndex, progress.Match)
		} else {
			neededIndex = min(neededIndex, progress.Next-1)
		}
	})
	return neededIndex
}
