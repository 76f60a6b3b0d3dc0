package history

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tessaly/registry/internal/vault/retention"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

const (
	maxLegalHolds     = 64
	maxLegalHoldBytes = 128
	// maxInheritedPolicySize bounds what another node can add to every manifest. Its holds can be those of several copies.
	maxInheritedPolicySize = 16 * maxLegalHolds * maxLegalHoldBytes
)

// ErrInvalidPolicy reports a policy change that is refused.
var ErrInvalidPolicy = errors.New("invalid policy change")

// ExtendRetention signs a longer retention. Nothing can shorten it.
func (s *Shard) ExtendRetention(ctx context.Context, duration time.Duration) error {
	return s.raiseRetention(ctx, duration, func(state *vaultpb.ShardState) {
		state.ExtendedRetention, state.PolicyChangeTime = int64(duration), s.options.Clock.Now().UnixNano()
	})
}

// ApplyConfiguredRetention is ExtendRetention for a value that no other copy inherits.
func (s *Shard) ApplyConfiguredRetention(ctx context.Context, duration time.Duration) error {
	return s.raiseRetention(ctx, duration, func(*vaultpb.ShardState) {})
}

func (s *Shard) raiseRetention(ctx context.Context, duration time.Duration, update func(*vaultpb.ShardState)) error {
	return s.chain.commitState(ctx, func(state *vaultpb.ShardState) error {
		if current := time.Duration(state.GetRetention()); duration < current || duration > retention.Maximum {
			return fmt.Errorf("%w: retention=%s, expected %s to %s: retention can only grow", ErrInvalidPolicy, duration, current, retention.Maximum)
		}
		state.Retention = int64(duration)
		update(state)
		return nil
	})
}

// AddLegalHold suspends expiry until the hold with this name is released.
func (s *Shard) AddLegalHold(ctx context.Context, name string) error {
	return s.chain.commitState(ctx, func(state *vaultpb.ShardState) error {
		state.PolicyChangeTime = s.options.Clock.Now().UnixNano()
		if !slices.Contains(state.GetLegalHolds(), name) {
			state.LegalHolds = append(state.LegalHolds, name)
		}
		if name == "" || len(name) > maxLegalHoldBytes || len(state.GetLegalHolds()) > maxLegalHolds {
			return fmt.Errorf("%w: hold has name_length=%d hold_count=%d, expected 1 to %d bytes and at most %d holds",
				ErrInvalidPolicy, len(name), len(state.GetLegalHolds()), maxLegalHoldBytes, maxLegalHolds)
		}
		return nil
	})
}

// ReleaseLegalHold ends a hold, if it exists. History within the retention period is unaffected.
func (s *Shard) ReleaseLegalHold(ctx context.Context, name string) error {
	return s.chain.commitState(ctx, func(state *vaultpb.ShardState) error {
		s.releasedHolds.Store(name, nil)
		state.LegalHolds = slices.DeleteFunc(state.GetLegalHolds(), func(hold string) bool { return hold == name })
		return nil
	})
}

// GetImageAge returns the time since the newest image was created, on the clock that dated it. An image from the
// future, after a corrected clock jump, counts as equally old, so that it does not postpone the next one.
func (s *Shard) GetImageAge() time.Duration {
	var createTime int64
	for _, image := range s.GetState().GetImages() {
		createTime = image.GetCreateTime()
	}
	now, _ := s.chain.guard.Observe()
	return time.Duration(now.UnixNano() - createTime).Abs()
}

// IsClockUnconfirmed reports whether a clock jump has suspended expiry.
func (s *Shard) IsClockUnconfirmed() bool {
	_, jumped := s.chain.guard.Observe()
	return jumped || s.GetState().GetClockUnconfirmed()
}

// ConfirmClock accepts the wall clock's current reading and resumes expiry.
func (s *Shard) ConfirmClock(ctx context.Context) error {
	return s.chain.commitState(ctx, func(state *vaultpb.ShardState) error {
		s.chain.guard.Confirm()
		state.ClockUnconfirmed = false
		return nil
	})
}

// OpenEpoch makes the next image from a store start a new hash chain. Earlier history stays.
func (s *Shard) OpenEpoch(ctx context.Context, operator string) error {
	return s.chain.commitState(ctx, func(state *vaultpb.ShardState) error {
		state.PendingEpoch = &vaultpb.Epoch{Operator: operator, OpenTime: s.options.Clock.Now().UnixNano()}
		return nil
	})
}

// WithdrawEpoch ends a pending epoch after the stores have extended the hash chain, unless a fork needs it. Starting
// it would leave a permanent gap for nothing.
func (s *Shard) WithdrawEpoch(ctx context.Context) error {
	if s.GetState().GetPendingEpoch() == nil || s.CheckFork() != nil {
		return nil
	}
	return s.chain.commitState(ctx, func(state *vaultpb.ShardState) error {
		state.PendingEpoch = nil
		return nil
	})
}
