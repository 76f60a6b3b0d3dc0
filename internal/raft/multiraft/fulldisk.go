package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// A leader admits what fits the disks of a majority, so any other store must protect its own disk. While Options.IsDiskFull, the store
// reports its disk as stalled and drops appends, and so falls behind until it has space. See journal/bug-minority-disk-filled-up.md.

// These keep a follower on an exhausted disk from staying behind only because the others were faster.
const maxSmallAppendBytes, maxSmallLagCount = 64 << 10, 64

// CountLogWriteBytes returns the size of the log writes that were accepted since Open, and of those among them that are not durable yet.
func (h *Host) CountLogWriteBytes() (acceptedBytes, queuedBytes int64) {
	return h.log.AcceptedBytes(), h.log.QueuedBytes()
}

// lacksSpaceForAppend leaves the last space to a group that has no quorum without this store: to the entries that its leader still
// admits, and to the first entry of a term. It requires r.mutex.
func (r *Replica) lacksSpaceForAppend(message *raftpb.Message) bool {
	h := r.host
	if !h.options.IsDiskFull() {
		return false
	}
	leader := h.getHealth(message.GetFrom())
	if (leader == nil || !slices.Contains(leader.blockedGroups, r.group)) && r.configuration.HasQuorum(func(storeID uint64) bool {
		health := h.getHealth(storeID)
		return storeID != h.options.StoreID && health != nil && !h.isStalled(health)
	}) {
		return true
	}
	// Entries that have committed without this store were not charged to its disk. An empty append only makes the leader repeat them.
	missedCount := max(message.GetCommit(), r.lastIndex) - r.lastIndex
	isSmall := outgoing{message: message}.estimateSize() <= maxSmallAppendBytes && (len(message.GetEntries()) > 0 || missedCount <= maxSmallLagCount)
	return missedCount > 0 && !isSmall && h.options.DeferCatchUp()
}

// blockingState is a leader's view of which groups need a full store. That store cannot see whether the others reach the leader.
type blockingState struct {
	// groups is nodepb.StoreHealth.BlockedGroups. It is replaced, never modified.
	groups []uint32
	// commitWaits has the groups with uncommitted entries.
	commitWaits map[uint32]commitWait
}

type commitWait struct {
	commitIndex uint64
	startTime   time.Time
}

// findBlockedGroups updates h.blocking. It takes no replica's mutex unless a voter's disk is stalled.
func (h *Host) findBlockedGroups() {
	previous := h.blocking.commitWaits
	if h.blocking = (blockingState{}); !slices.ContainsFunc(h.listPeerVoters(), h.hasStalledDisk) {
		return
	}
	h.blocking.commitWaits = map[uint32]commitWait{}
	for group, r := range h.getReplicaMap() {
		r.mutex.Lock()
		if r.node != nil && r.leadership.IsLeader {
			wait, isWaiting := previous[group]
			if !isWaiting || wait.commitIndex != r.hardState.Commit {
				wait = commitWait{commitIndex: r.hardState.Commit, startTime: time.Now()}
			}
			if r.lastIndex > wait.commitIndex {
				h.blocking.commitWaits[group] = wait
			}
			followers := r.listFollowers()
			if time.Since(wait.startTime) > maxPromptDelay || !r.configuration.HasQuorum(func(storeID uint64) bool {
				return r.isSelf(storeID) || findFollower(followers, storeID).Active && !h.hasStalledDisk(storeID)
			}) {
				h.blocking.groups = append(h.blocking.groups, group)
			}
		}
		r.mutex.Unlock()
	}
}
