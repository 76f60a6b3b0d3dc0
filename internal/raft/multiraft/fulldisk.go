package multiraft

// A leader admits what fits the disks of a majority, so any other store must protect its own disk. While Options.IsDiskFull, the store
// reports its disk as stalled and drops appends, and so falls behind until it has space. See journal/bug-minority-disk-filled-up.md.

// CountLogWriteBytes returns the size of the log writes that were accepted since Open, and of those among them that are not durable yet.
func (h *Host) CountLogWriteBytes() (acceptedBytes, queuedBytes int64) {
	return h.log.AcceptedBytes(), h.log.QueuedBytes()
}

// lacksSpaceForAppend is false while the group has no quorum without this store. The remaining space is then for the entries that its
// leader still admits, and for the first entry of a term. It requires r.mutex.
func (r *Replica) lacksSpaceForAppend() bool {
	h := r.host
	return h.options.IsDiskFull() && r.configuration.HasQuorum(func(storeID uint64) bool {
		health := h.getHealth(storeID)
		return storeID != h.options.StoreID && health != nil && !h.isStalled(health)
	})
}
