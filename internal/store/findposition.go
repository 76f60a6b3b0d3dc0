package store

import (
	"context"
	"errors"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
)

func (s *shardService) FindPosition(_ context.Context, request *nodepb.FindPositionRequest) (*nodepb.FindPositionResponse, error) {
	source, err := s.store.findReplica(request.GetShard())
	if err != nil {
		return nil, err
	}
	response := &nodepb.FindPositionResponse{Position: source.committed.Load().GetPosition()}
	if request.GetSequence() > response.GetPosition().GetSequence() {
		return response, nil
	}
	hash := response.GetPosition().GetHash()
	if request.GetSequence() < response.GetPosition().GetSequence() {
		// This also holds the log, while the gateway reads its checkpoint.
		entries, _, err := source.newLogReader(request.GetSequence() + 1)()
		if err != nil && !errors.Is(err, errTruncated) {
			return nil, convertReadError(err)
		} else if len(entries) == 0 {
			return response, nil
		}
		hash = entries[0].GetPreviousHash()
	}
	response.Found = logentry.ShortenHash(hash) == request.GetHash()
	return response, nil
}
