package store

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/store/statedb"
)

// maxLookupsPerLock bounds how long look-ups keep a leader from evaluating writes.
const maxLookupsPerLock = 64

func (s *shardService) FindRequestID(_ context.Context, request *nodepb.FindRequestIDRequest) (*nodepb.FindRequestIDResponse, error) {
	lookups := request.GetLookups()
	response := &nodepb.FindRequestIDResponse{LeadsAllShards: true, Reused: make([]bool, len(lookups)), UnresolvedSecrets: make(map[uint32][]byte)}
	response.Contended = s.store.requestIDs.updateReservations(s.store.options.Clock.Monotonic(), request)
	for start := 0; start < len(lookups); start += maxLookupsPerLock {
		end := min(start+maxLookupsPerLock, len(lookups))
		mark := func(index int, row *logentry.RequestRow) {
			response.Reused[start+index], response.UnresolvedSecrets[uint32(start+index)] = true, row.GetUnresolvedSecrets()
		}
		for _, shard := range request.GetShards() {
			err := s.store.findProposedRequestIDs(shard, lookups[start:end], mark)
			if err != nil {
				response.LeadsAllShards = false
				err = s.store.findAppliedRequestIDs(shard, lookups[start:end], mark)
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

func (s *Store) findAppliedRequestIDs(shard uint32, lookups []*nodepb.RequestLookup, mark func(int, *logentry.RequestRow)) error {
	return s.readView(shard, func(view *statedb.View) error {
		state, err := view.ReadAppliedState()
		if err == nil {
			err = registry.MarkReusedRequestIDs(view, state.GetPosition().GetCommitTime(), lookups, mark)
		}
		return err
	})
}
