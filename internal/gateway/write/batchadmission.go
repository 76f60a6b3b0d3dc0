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
)

// batchLimits has a limiter for each class, so that no flood of other batches delays one of revocations.
type batchLimits struct{ revocations, writes batchlimit.Limiter }

// admitBatch waits for the turn of a request whose shards evaluate operationCount operations, and sets batchShare. A refusal precedes
// every part of the request.
func (s *writeSender) admitBatch(ctx context.Context, operationCount int) (err error) {
	admission := &s.writer.admission
	limiter := &admission.batches.writes
	if s.class == admission.Revocations {
		limiter = &admission.batches.revocations
	}
	if s.batchShare, err = limiter.Acquire(ctx, s.principal.GetName(), batchlimit.ComputeCost(operationCount, s.size), maxBatchWait); err != nil {
		s.writer.metrics.refusedBatches.Inc()
		return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_OVERLOADED, "the batch has waited for up to %s: %v", maxBatchWait, err)
	}
	return nil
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
func (c *writeCall) countShardOperations() int {
	count, shardCount := len(c.operations), len(c.writer.getShards())
	for _, operation := range c.operations {
		if operation.GetRevokeToken().GetImportedSha256() != "" {
			count += 1 + shardCount
		}
	}
	return count
}
