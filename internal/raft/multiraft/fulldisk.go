package multiraft

import "go.etcd.io/raft/v3/raftpb"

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
	if r.configuration.HasQuorum(func(storeID uint64) bool {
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
