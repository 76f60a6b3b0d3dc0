package store

import (
	"bytes"
	"context"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/store/statedb"
)

func (s *feedService) ReadLineage(_ context.Context, request *nodepb.SnapshotRequest) (*nodepb.SnapshotChunk, error) {
	chunk := new(nodepb.SnapshotChunk)
	err := s.store.readView(request.GetShard(), func(view *statedb.View) error {
		for _, kind := range logentry.LineageKinds {
			key := logentry.SingletonKey(kind)
			if value, found, err := view.Get(key); err != nil {
				return err
			} else if found {
				chunk.Rows = append(chunk.Rows, &logentry.Row{Key: key, Value: bytes.Clone(value)})
			}
		}
		state, err := view.ReadAppliedState()
		chunk.Position = state.GetPosition()
		return err
	})
	return chunk, err
}
