package store

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/store/statedb"
)

func (s *shardService) FindRequestID(_ context.Context, request *nodepb.FindRequestIDRequest) (*nodepb.FindRequestIDResponse, error) {
	response := &nodepb.FindRequestIDResponse{LeadsAllShards: true}
	for _, shard := range request.GetShards() {
		isReused, err := s.store.findProposedRequestID(shard, request)
		if err != nil {
			response.LeadsAllShards = false
			isReused, err = s.store.findAppliedRequestID(shard, request)
		}
		// A replica that has left must not hide what the others have.
		if err != nil && status.Code(err) != codes.Unavailable {
			return nil, err
		}
		response.Reused = response.Reused || isReused
	}
	return response, nil
}

// findProposedRequestID reads the leader's state, which has every acknowledged write even if that is not applied yet.
func (s *Store) findProposedRequestID(shard uint32, request *nodepb.FindRequestIDRequest) (isReused bool, err error) {
	running, err := s.findLeader(shard)
	if err != nil {
		return false, err
	}
	running.mutex.Lock()
	defer running.mutex.Unlock()
	// A leader that has stopped would not close a view.
	if running.ctx.Err() != nil {
		return false, buildNotLeaderError(shard)
	}
	reader, err := running.openReader()
	if err != nil {
		return false, err
	}
	return registry.IsRequestIDReused(reader, running.position.GetCommitTime(), request)
}

func (s *Store) findAppliedRequestID(shard uint32, request *nodepb.FindRequestIDRequest) (isReused bool, err error) {
	err = s.readView(shard, func(view *statedb.View) error {
		state, err := view.ReadAppliedState()
		if err == nil {
			isReused, err = registry.IsRequestIDReused(view, state.GetPosition().GetCommitTime(), request)
		}
		return err
	})
	return isReused, err
}
