package store

import "github.com/tessaly/registry/internal/nodepb"

// DescribeSpace returns ProbeResponse.Space. It may read the disk, and omits a replica whose size cannot be read.
func (s *Store) DescribeSpace() *nodepb.StoreSpace {
	if s.openViews.Acquire(s.running, 1) != nil {
		return new(nodepb.StoreSpace)
	}
	defer s.openViews.Release(1)
	space := &nodepb.StoreSpace{SpareBytes: s.GetUnreservedBytes() - s.options.ReserveBytes, ReplicaBytes: map[uint32]int64{}}
	for _, replica := range s.listReplicas() {
		if size, err := s.db.EstimateShardBytes(replica.shard); err == nil {
			space.ReplicaBytes[GetGroup(replica.shard)] = int64(size)
		}
	}
	return space
}
