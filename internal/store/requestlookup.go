package store

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/store/statedb"
)

// maxLookupsPerLock bounds how long look-ups keep a leader from evaluating writes.
const maxLookupsPerLock = 64

func (s *shardService) FindRequestID(_ context.Context, request *nodepb.FindRequestIDRequest) (*nodepb.FindRequestIDResponse, error) {
	lookups := request.GetLookups()
	response := &nodepb.FindRequestIDResponse{LeadsAllShards: true, Reused: make([]bool, len(lookups))}
	for start := 0; start < len(lookups); start += maxLookupsPerLock {
		end := min(start+maxLookupsPerLock, len(lookups))
		for _, shard := range request.GetShards() {
			err := s.store.findProposedRequestIDs(shard, lookups[start:end], response.Reused[start:end])
			if err != nil {
				response.LeadsAllShards = false
				err = s.store.findAppliedRequestIDs(shard, lookups[start:end], response.Reused[start:end])
			}
			// A replica that has left must not hide what the others have.
			if err != nil && status.Code(err) != codes.Unavailable {
				return nil, err
			}
		}
	}
	return response, nil
}

// findProposedRequestIDs reads the leader's state, which has every acknowledged write even if that is not applied yet.
func (s *Store) findProposedRequestIDs(shard uint32, lookups []*nodepb.RequestLookup, isReused []bool) error {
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
	return registry.MarkReusedRequestIDs(reader, running.position.GetCommitTime(), lookups, isReused)
}

func (s *Store) findAppliedRequestIDs(shard uint32, lookups []*nodepb.RequestLookup, isReused []bool) error {
	return s.readView(shard, func(view *statedb.View) error {
		state, err := view.ReadAppliedState()
		if err == nil {
			err = registry.MarkReusedRequestIDs(view, state.GetPosition().GetCommitTime(), lookups, isReused)
		}
		return err
	})
}
