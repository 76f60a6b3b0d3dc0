package store

import (
	"errors"
	"fmt"

	"github.com/tessaly/registry/internal/base/durable"
	"github.com/tessaly/registry/internal/raft/multiraft"
	"github.com/tessaly/registry/internal/store/statedb"
	"github.com/tessaly/registry/internal/store/storepb"
)

const (
	// abandonedBufferBytes is the size of the cache and of the memtable while an abandoned replica is open.
	abandonedBufferBytes = 8 << 20
	abandonedNameFormat  = "shard-%04d-sequence-%d"
)

// SaveAbandonedReplica durably copies the shard's retired replica, the end of its log included, to a state database
// under abandonedDirectoryName, which the store never deletes. The replica may be the only copy of acknowledged
// writes, so call this before removing it. It does nothing if the replica is empty or has been saved.
func (s *Store) SaveAbandonedReplica(shard uint32) error {
	// Close waits for the slot, and so for the checkpoint.
	if s.openViews.Acquire(s.running, 1) != nil {
		return errStopped
	}
	defer s.openViews.Release(1)
	retired := s.getReplica(shard)
	if retired == nil || !retired.raft.IsRetired() {
		return fmt.Errorf("save abandoned replica: shard=%d has no retired replica", shard)
	}
	log, err := retired.readSurvivingLog()
	if err != nil {
		return err
	}
	retired.saveRetiredLog(log, log.committed.GetSequence())
	return retired.saveAbandonedState(log)
}

func (r *replica) saveAbandonedState(log *survivingLog) error {
	options, sequence := &r.store.options, log.last.GetSequence()
	if sequence == 0 {
		return nil
	}
	parent := options.FS.PathJoin(options.DataDirectory, abandonedDirectoryName)
	directory := options.FS.PathJoin(parent, fmt.Sprintf(abandonedNameFormat, r.shard, sequence))
	if _, err := options.FS.Stat(directory); err != nil {
		incomplete := options.FS.PathJoin(parent, fmt.Sprintf("incomplete-%04d", r.shard))
		if err = r.writeCheckpoint(incomplete, log); err == nil {
			err = options.FS.Rename(incomplete, directory)
		}
		if err != nil {
			return fmt.Errorf("save abandoned replica: shard=%d: %w", r.shard, err)
		}
		options.Logger.Warn("saved a replica of an abandoned history, which may have writes that the recovery lacks; delete it when it is no longer needed",
			"shard", r.shard, "sequence", sequence, "directory", directory)
	}
	return errors.Join(durable.SyncDirectory(options.FS, parent), durable.SyncDirectory(options.FS, options.DataDirectory))
}

// writeCheckpoint replaces directory with the replica's rows after log. See installEntries for repeated entries.
func (r *replica) writeCheckpoint(directory string, log *survivingLog) error {
	options := &r.store.options
	if err := options.FS.RemoveAll(directory); err != nil {
		return err
	}
	if err := r.store.db.Checkpoint(r.shard, directory); err != nil {
		return err
	}
	inspected := r.raft.Inspect()
	raftState, err := multiraft.AppliedState{Index: inspected.GetLastIndex(), Term: inspected.GetLastTerm()}.MarshalBinary()
	if err != nil {
		return err
	}
	saved, err := r.store.openAbandonedDatabase(directory)
	if err != nil {
		return err
	}
	state := &storepb.AppliedState{Index: inspected.GetLastIndex(), RaftState: raftState, Position: log.last, CommittedPosition: log.committed}
	return errors.Join(saved.Write(r.shard, log.entries, state), saved.Close())
}

func (s *Store) openAbandonedDatabase(directory string) (*statedb.DB, error) {
	return statedb.Open(statedb.Options{
		Directory: directory, FS: s.options.FS, CacheBytes: abandonedBufferBytes, MemTableBytes: abandonedBufferBytes, Logger: s.options.Logger,
	})
}
