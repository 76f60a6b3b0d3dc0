package history

import (
	"context"
	"time"

	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// AdvanceSegmentIDs makes this process allocate IDs as if its system clock were ahead by offset.
func (a *Archive) AdvanceSegmentIDs(offset time.Duration) {
	a.raiseLastSegmentID(uint64(time.Now().Add(offset).UnixNano()))
}

// DropClockMismatches signs the state as a version without that field would have.
func (s *Shard) DropClockMismatches(ctx context.Context) error {
	return s.commitState(ctx, func(state *vaultpb.ShardState) error {
		state.ClockMismatches = nil
		return nil
	})
}
