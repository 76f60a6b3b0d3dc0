package write

import (
	"context"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/admission/batchlimit"
	"github.com/tessaly/registry/internal/core/apierror"
)

const (
	// targetBatchLatency exceeds the delay of a store's pacer, which a lower limit would not shorten.
	targetBatchLatency = 750 * time.Millisecond
	// With maxBatchWait, an admitted batch still ends within the 2 s after which the Go client of 61c3ceb4 repeats it.
	maxBatchWait = 750 * time.Millisecond
	// A batch of revocations is limited from minRevocationBatchCost on. A few revocations by SHA-256 have that cost, so one below
	// minBulkRevocationCost has a limiter that no bulk work fills.
	minRevocationBatchCost, minBulkRevocationCost = 256, 4096
	// While a shard has answered nothing for longStallTicks, a batch of revocations counts only for stalledBatchAge. It may be waiting for
	// that shard alone, and must not keep the other shards' tokens valid.
	longStallTicks  = 2 * stallTicks
	stalledBatchAge = 2 * TickInterval
)

// batchLimits has a limiter for each class, so that no flood of other batches delays one of revocations.
type batchLimits struct{ revocations, bulkRevocations, writes batchlimit.Limiter }

func (l *batchLimits) selectLimiter(isRevocation bool, cost int) *batchlimit.Limiter {
	switch {
	case !isRevocation:
		return &l.writes
	case cost < minBulkRevocationCost:
		return &l.revocations
	default:
		return &l.bulkRevocations
	}
}

// admitBatch sets batchShare for a request whose shards evaluate operationCount operations. A refusal precedes every part of the request.
func (s *writeSender) admitBatch(ctx context.Context, operationCount int) (err error) {
	admission, cost := &s.writer.admission, batchlimit.ComputeCost(operationCount, s.size)
	limiter := admission.batches.selectLimiter(s.class == admission.Revocations, cost)
	if early, found := ctx.Value(earlyTurnKey{}).(*earlyTurn); found {
		if early.limiter == limiter && early.share.CorrectCost(cost) {
			s.batchShare = early.share
			return nil
		}
		early.share.Release()
	}
	s.batchShare, err = s.writer.waitForBatchTurn(ctx, limiter, s.principal.GetName(), cost)
	return err
}

func (w *Writer) waitForBatchTurn(ctx context.Context, limiter *batchlimit.Limiter, principalName string, cost int) (*batchlimit.Share, error) {
	if limiter == &w.admission.batches.revocations && cost < minRevocationBatchCost {
		return nil, nil
	}
	share, err := limiter.Acquire(ctx, principalName, cost, maxBatchWait)
	if err != nil {
		w.metrics.refusedBatches.Inc()
		return nil, apierror.New(tessalyv1.ErrorReason_ERROR_REASON_OVERLOADED, "the batch has waited for up to %s: %v", maxBatchWait, err)
	}
	return share, nil
}

// releaseAdmission ends a request that has failed as a whole with err, or else has its results.
func (s *writeSender) releaseAdmission(err error) {
	if s.reserved != nil {
		s.reserved.Release()
	}
	if err == nil {
		s.batchShare.RecordLatency()
	}
	s.batchShare.Release()
}

// countShardOperations includes the tombstone and the wildcard IDs of each revoked SHA-256.
func (w *Writer) countShardOperations(operations ...*tessalyv1.Operation) int {
	count, shardCount := len(operations), len(w.getShards())
	for _, operation := range operations {
		if operation.GetRevokeToken().GetImportedSha256() != "" {
			count += 1 + shardCount
		}
	}
	return count
}
