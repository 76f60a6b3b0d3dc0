package store

import "github.com/tessaly/registry/internal/nodepb"

// DescribeBacklogs returns the vault's backlog in each shard that has state or saved entries, by Raft group. It may read the disk.
func (s *Store) DescribeBacklogs() map[uint32]*nodepb.ArchiveBacklog {
	if s.options.ArchiveCopyCount == 0 {
		return nil
	}
	backlogs := map[uint32]*nodepb.ArchiveBacklog{}
	replicas := s.listReplicas()
	for _, replica := range replicas {
		if !replica.raft.Status().HasHistory() {
			continue
		}
		last := replica.committed.Load().GetPosition().GetSequence()
		first, err := replica.findRunStart(last)
		if err != nil {
			first = last + 1
		}
		backlogs[GetGroup(replica.shard)] = &nodepb.ArchiveBacklog{
			HasEntries: s.HasUnarchivedLog(replica.shard), LacksNextEntry: first > s.archive.findArchivedSequence(replica.shard, 1)+1,
			FirstSequence: first, LastSequence: last,
		}
	}
	for _, saved := range s.describeSavedShards(replicas) {
		backlogs[GetGroup(saved.GetShard())] = &nodepb.ArchiveBacklog{HasEntries: s.HasUnarchivedLog(saved.GetShard()), LacksNextEntry: true}
	}
	return backlogs
}
