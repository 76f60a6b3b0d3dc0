package store

import "github.com/tessaly/registry/internal/nodepb"

// DescribeBacklogs returns the vault's backlog in each shard replica that has state, by Raft group. It may read the disk.
func (s *Store) DescribeBacklogs() map[uint32]*nodepb.ArchiveBacklog {
	if s.options.ArchiveCopyCount == 0 {
		return nil
	}
	backlogs := map[uint32]*nodepb.ArchiveBacklog{}
	for _, replica := range s.listReplicas() {
		if replica.committed.Load().GetIndex() == 0 {
			continue
		}
		firstSequence, err := replica.findFirstSequence()
		if files := s.savedLog.listFiles(replica.shard); len(files) > 0 {
			firstSequence = min(firstSequence, files[0].firstSequence)
		}
		backlogs[GetGroup(replica.shard)] = &nodepb.ArchiveBacklog{
			HasEntries: s.HasUnarchivedLog(replica.shard), LacksNextEntry: err != nil || firstSequence > s.archive.findArchivedSequence(replica.shard, 1)+1,
		}
	}
	return backlogs
}
