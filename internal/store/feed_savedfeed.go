package store

import (
	"math"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/transport"
)

// A recovery removes the replicas of the stores outside the new placement. Their saved entries stay until the vault has them.

// describeSavedShards lists the shards that have saved entries and are not among listed.
func (s *Store) describeSavedShards(listed []*replica) (replicas []*nodepb.FeedReplica) {
	for _, shard := range s.savedLog.listShards() {
		if files := s.savedLog.listFiles(shard); len(files) > 0 && !slices.ContainsFunc(listed, func(r *replica) bool { return r.shard == shard }) {
			replicas = append(replicas, &nodepb.FeedReplica{Shard: shard, FirstSequence: files[0].firstSequence})
		}
	}
	return replicas
}

// extendRun returns the lowest sequence from which every entry before start is saved.
func (l *savedLog) extendRun(shard uint32, start uint64) uint64 {
	for _, file := range slices.Backward(l.listFiles(shard)) {
		if file.lastSequence+1 >= start {
			start = min(start, file.firstSequence)
		}
	}
	return start
}

// findNextSequence returns the lowest saved entry from sequence on, or math.MaxUint64.
func (l *savedLog) findNextSequence(shard uint32, sequence uint64) uint64 {
	for _, file := range l.listFiles(shard) {
		if file.lastSequence >= sequence {
			return max(file.firstSequence, sequence)
		}
	}
	return math.MaxUint64
}

// sendSavedEntries is PullEntries for a result of describeSavedShards.
func (s *Store) sendSavedEntries(request *nodepb.PullEntriesRequest, stream nodepb.FeedService_PullEntriesServer) error {
	shard, sequence := request.GetShard(), request.GetFirstSequence()
	if required := request.GetRequiredSequence(); required != 0 {
		if sequence = max(sequence, s.savedLog.extendRun(shard, required+1)); sequence > required {
			return status.Errorf(codes.OutOfRange, "shard=%d lacks required_sequence=%d", shard, required)
		}
	} else if request.GetSkipsMissingEntries() {
		sequence = s.savedLog.findNextSequence(shard, sequence)
	}
	for {
		entries, err := s.savedLog.readEntries(shard, sequence)
		if err != nil {
			return convertReadError(err)
		} else if len(entries) == 0 {
			return status.Errorf(codes.OutOfRange, "shard=%d sequence=%d: %v", shard, sequence, errTruncated)
		}
		if err := transport.SendEntries(stream, entries); err != nil {
			return err
		}
		sequence += uint64(len(entries))
	}
}
