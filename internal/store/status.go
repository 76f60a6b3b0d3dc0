package store

// Status describes a store's shard replicas. Host().Status and Host().Replicas describe their Raft groups.
type Status struct {
	// Shards is in shard order.
	Shards []ShardStatus
	// GatewayCount is the number of open Follow streams.
	GatewayCount int
	// GatewaysOnProbation names the nodes whose gateway gets no lease from this store.
	GatewaysOnProbation []string
}

// ShardStatus describes one replica.
type ShardStatus struct {
	Shard uint32
	// Serving is false until the replica is verified and has state.
	Serving bool
	// Leading is true once the store leads the shard and has applied the inherited log.
	Leading bool
	// The committed values are what the replica has verified and published, and the applied values what
	// it has written to the state database.
	CommitIndex, AppliedIndex          uint64
	CommittedSequence, AppliedSequence uint64
	// AppliedCommitTime is in Unix nanoseconds.
	AppliedCommitTime int64
	// ReleasedSequence is zero unless Leading.
	ReleasedSequence uint64
	// HasUnresponsiveHolder means that a change of leader would stall writes for a lease. It is false unless Leading.
	HasUnresponsiveHolder bool
	// ArchivedSequence is what Options.ArchiveCopyCount vault copies have acknowledged to this process.
	ArchivedSequence uint64
	// BacklogBytes estimates the retained log after ArchivedSequence. It is zero without a vault.
	BacklogBytes int64
	// DiscardedEntryCount is the number of discarded entries that the vault lacks, and that fewer than two zones keep.
	DiscardedEntryCount uint64
	// InstalledSnapshotCount counts since the replica was opened.
	InstalledSnapshotCount uint64
}

// Status returns the current state. It performs no I/O.
func (s *Store) Status() Status {
	result := Status{GatewayCount: s.hub.CountStreams(), GatewaysOnProbation: s.hub.ListGatewaysOnProbation()}
	for _, replica := range s.listReplicas() {
		result.Shards = append(result.Shards, replica.getStatus())
	}
	return result
}

func (r *replica) getStatus() ShardStatus {
	applied, committed := r.applier.applied.get(), r.committed.Load()
	result := ShardStatus{
		Shard:                  r.shard,
		Serving:                r.canServe(),
		CommitIndex:            committed.GetIndex(),
		AppliedIndex:           applied.GetIndex(),
		CommittedSequence:      committed.GetPosition().GetSequence(),
		AppliedSequence:        applied.GetPosition().GetSequence(),
		AppliedCommitTime:      applied.GetPosition().GetCommitTime(),
		ArchivedSequence:       r.store.archive.findArchivedSequence(r.shard, r.store.options.ArchiveCopyCount),
		BacklogBytes:           r.retention.backlogBytes.Load(),
		DiscardedEntryCount:    r.store.backlog.discards.countEntries(r.shard),
		InstalledSnapshotCount: r.installedSnapshotCount.Load(),
	}
	if running := r.leader.Load(); running != nil {
		result.Leading, result.ReleasedSequence = true, running.publisher.GetReleasedSequence()
		result.HasUnresponsiveHolder = running.publisher.HasUnresponsiveHolder()
	}
	return result
}
