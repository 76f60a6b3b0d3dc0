package vault

import (
	"context"
	"fmt"
	"time"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// compareOffer sets the fields of own that describe a rollback. others may be of any shard, and may include own.
func compareOffer(ctx context.Context, shard *history.Shard, own *vaultv1.WaitingShard, others []*vaultv1.WaitingShard) error {
	if len(others) == 0 || own.GetSequence() == 0 {
		return nil
	}
	discontinuities, err := shard.ReadDiscontinuities(ctx, own.GetSequence())
	if err != nil {
		return fmt.Errorf("read discontinuities: shard=%d: %w", own.GetShard(), err)
	}
	var lackedTime int64
	for _, other := range others {
		position := &logentry.Position{Sequence: other.GetSequence(), CommitTime: other.GetCommitTime().AsTime().UnixNano()}
		if other.GetShard() == own.GetShard() && other.GetStateEpoch() == own.GetStateEpoch() && discontinuities.Excludes(position) {
			lackedTime = max(lackedTime, position.GetCommitTime())
		}
	}
	if lackedTime == 0 {
		return nil
	}
	own.LackedOfferTime = convertTime(lackedTime)
	// No rollback is over within a second, so an activity of the same second precedes it.
	isWritten, err := hasWriteBetween(ctx, shard, lackedTime/int64(time.Second)+1, own.GetCommitTime().GetSeconds())
	if err != nil {
		return fmt.Errorf("look for writes after a rollback: shard=%d: %w", own.GetShard(), err)
	}
	own.IsIdleSinceRollback = !isWritten
	return nil
}

// hasWriteBetween takes inclusive Unix seconds. It stops at the first write.
func hasWriteBetween(ctx context.Context, shard *history.Shard, startSecond, endSecond int64) (isFound bool, err error) {
	if startSecond > endSecond {
		return false, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	query := history.ActivityQuery{StartSecond: startSecond, EndSecond: endSecond, BucketSeconds: endSecond - startSecond + 1}
	err = shard.SumActivity(ctx, query, func(activity *vaultpb.Activity) {
		if logentry.IsWrite(activity.GetPrincipal(), activity.GetOperation()) {
			isFound = true
			cancel()
		}
	})
	if isFound {
		return true, nil
	}
	return false, err
}
