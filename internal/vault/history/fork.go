package history

import (
	"context"
	"fmt"
	"slices"

	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// SetHeadForked signs whether the stores contradict the head. While they do, AddHeadImage needs a pending epoch:
// otherwise their next truncation would admit the other history as an ordinary gap.
func (s *Shard) SetHeadForked(ctx context.Context, isForked bool) (err error) {
	defer func() { s.hasUnsignedFork.Store(isForked && err != nil) }()
	if s.GetState().GetHeadForked() == isForked {
		return nil
	}
	s.logger.Warn("fork state changed", "head_forked", isForked, "head", s.GetHead().GetSequence())
	return s.chain.commitState(ctx, func(state *vaultpb.ShardState) error {
		state.HeadForked = isForked
		return nil
	})
}

// MarkGapForked signs that a store's entries do not connect the ends of gap, so the history after it may not
// descend from the history before it. The mark lasts until the gap is filled or expires, or an epoch starts.
func (s *Shard) MarkGapForked(ctx context.Context, gap Gap) error {
	if state := s.GetState(); hasForkedGap(state) || precedesEpoch(state, gap) {
		return nil
	}
	s.logger.Error("a store contradicts a gap", "first_sequence", gap.After.GetSequence()+1, "last_sequence", gap.Last.GetSequence())
	return s.chain.commitState(ctx, func(state *vaultpb.ShardState) error {
		if !precedesEpoch(state, gap) {
			state.ForkedGapSequence = gap.After.GetSequence() + 1
		}
		return nil
	})
}

// precedesEpoch reports whether an operator has opened an epoch after gap. The stores' history need not
// connect the ends of such a gap.
func precedesEpoch(state *vaultpb.ShardState, gap Gap) bool {
	return slices.ContainsFunc(state.GetEpochs(), func(epoch *vaultpb.Epoch) bool { return epoch.GetSequence() > gap.After.GetSequence() })
}

// CheckFork returns ErrFork while the state has a mark of SetHeadForked or MarkGapForked.
func (s *Shard) CheckFork() error {
	switch state := s.GetState(); {
	case state.GetHeadForked() || s.hasUnsignedFork.Load():
		return fmt.Errorf("%w: the stores' history does not continue the entries through sequence=%d",
			ErrFork, getHead(state).GetSequence())
	case hasForkedGap(state):
		return fmt.Errorf("%w: a store's entries do not connect the ends of the gap at first_sequence=%d", ErrFork, state.GetForkedGapSequence())
	default:
		return nil
	}
}

func hasForkedGap(state *vaultpb.ShardState) bool {
	_, isForked := FindForkedGap(state)
	return isForked
}

// FindForkedGap returns the gap that has the mark of MarkGapForked.
func FindForkedGap(state *vaultpb.ShardState) (Gap, bool) {
	for _, gap := range listGaps(state) {
		if gap.After.GetSequence()+1 == state.GetForkedGapSequence() {
			return gap, true
		}
	}
	return Gap{}, false
}
