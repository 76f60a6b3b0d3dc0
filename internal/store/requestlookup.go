package store

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
)

// maxLookupsPerLock bounds how long look-ups keep a leader from evaluating writes.
const maxLookupsPerLock = 64

func (s *shardService) FindRequestID(_ context.Context, request *nodepb.FindRequestIDRequest) (*nodepb.FindRequestIDResponse, error) {
	lookups := request.GetLookups()
	response := &nodepb.FindRequestIDResponse{LeadsAllShards: true, Reused: make([]bool, len(lookups)), UnresolvedSecrets: make(map[uint32][]byte)}
	for start := 0; start < len(lookups); start += maxLookupsPerLock {
		end := min(start+maxLookupsPerLock, len(lookups))
		mark := func(index int, row *logentry.RequestRow) {
			response.Reused[start+index], response.UnresolvedSecrets[uint32(start+index)] = true, row.GetUnresolvedSecrets()
		}
		for _, shard := range request.GetShards() {
			if err := s.store.findProposedRequestIDs(shard, lookups[start:end], mark); status.Code(err) == codes.Unavailable {
				response.LeadsAllShards = false
			} else if err != nil {
				return nil, err
			}
		}
	}
	return response, nil
}

// findProposedRequestIDs reads the leader's state, which has every acknowledged write even if that is not applied yet.
func (s *Store) findProposedRequestIDs(shard uint32, lookups []*nodepb.RequestLookup, mark func(int, *logentry.RequestRow)) error {
	running, err := s.findLeader(shard)
	if err != nil {
		return err
	}
	running.mutex.Lock()
	defer running.mutex.Unlock()
	// A leader that has stopped would not close a view.
	if running.ctx.Err() != nil {
		return buildNotLeaderError(shard)
	}
	reader, err := running.openReader()
	if err != nil {
		return err
	}
	return registry.MarkReusedRequestIDs(reader, running.position.GetCommitTime(), lookups, mark)
}
