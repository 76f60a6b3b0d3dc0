package client

import (
	"context"
	"time"

	"github.com/tessaly/registry/internal/admission/batchlimit"
)

const (
	// targetBatchLatency exceeds a gateway's, so that the gateway always has a batch to start, but seldom one to refuse.
	targetBatchLatency = time.Second
	// A batch below minLargeBatchCost is treated like a single write.
	minLargeBatchCost = 256
	// firstBatchAttemptTimeout replaces firstAttemptTimeout, since a repeat of a slow batch would add to its load.
	firstBatchAttemptTimeout = 5 * time.Second
	// A saturated gateway may answer a health check late, and an abandoned attempt has an unknown outcome. So health checks start only
	// after watchDelayPerCost times the batch's cost, up to maxBatchWatchDelay.
	watchDelayPerCost  = time.Millisecond
	maxBatchWatchDelay = 2 * time.Second
	// A gateway receives and decodes each batch that it refuses, so the delay before the next attempt grows between these.
	minBatchRefusalDelay, maxBatchRefusalDelay = 250 * time.Millisecond, 2 * time.Second
)

// batchTurn is the permission to send one batch.
type batchTurn struct {
	cost int
	// share is nil unless the batch is large and has other operations than revocations.
	share *batchlimit.Share
	// timeout is what the wait has left of Options.RequestTimeout.
	timeout time.Duration
}

// waitForBatchTurn keeps a batch that the cluster cannot commit in time from being prepared or sent. It waits for at most half of the
// request's time, and not at all for revocations. If it succeeds, the caller must release the share.
func (c *Client) waitForBatchTurn(ctx context.Context, cost int, isRevocation bool) (batchTurn, *Error) {
	if cost < minLargeBatchCost || isRevocation {
		return batchTurn{cost: cost, timeout: c.options.RequestTimeout}, nil
	}
	startTime := c.readElapsed()
	share, err := c.batchLimiter.Acquire(ctx, "", cost, computeRemainingTime(ctx, c.options.RequestTimeout)/2)
	if err != nil {
		return batchTurn{}, newError(ReasonOverloaded, "not sent, because %v", err).withContextError(ctx)
	}
	return batchTurn{cost: cost, share: share, timeout: c.options.RequestTimeout - (c.readElapsed() - startTime)}, nil
}

// computeRemainingTime returns the time until the deadline of ctx, up to timeout.
func computeRemainingTime(ctx context.Context, timeout time.Duration) time.Duration {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return min(time.Until(deadline), timeout)
	}
	return timeout
}

// runBatch is runWrite for a batch that has its turn.
func (c *Client) runBatch(ctx context.Context, turn batchTurn, isRevocation bool, send func(context.Context, *attempt) error) *Error {
	if turn.cost < minLargeBatchCost {
		return c.runWrite(ctx, isRevocation, send)
	}
	refusalDelay := minBatchRefusalDelay
	// An attempt that the timeout interrupts would turn a refusal into an unknown outcome.
	minAttemptTime := min(computeRemainingTime(ctx, turn.timeout)/2, firstBatchAttemptTimeout)
	policy := retryPolicy{timeout: turn.timeout, attemptTimeout: firstBatchAttemptTimeout, waitAfterRefusal: func(ctx context.Context, _ bool) bool {
		delay := refusalDelay
		refusalDelay = min(2*refusalDelay, maxBatchRefusalDelay)
		return computeRemainingTime(ctx, turn.timeout)-delay >= minAttemptTime && sleepWithJitter(ctx, delay)
	}}
	if isRevocation {
		minAttemptTime = min(minAttemptTime, firstAttemptTimeout)
	}
	policy.minWatchDelay = min(time.Duration(turn.cost)*watchDelayPerCost, maxBatchWatchDelay)
	failure := c.runWithPolicy(ctx, policy, func(ctx context.Context, connection *attempt) error {
		if isRevocation {
			connection.useRevocationConnection()
		}
		err := send(ctx, connection)
		if err != nil && connection.mayHaveArrived() && convertError(err).Reason == ReasonUnavailable {
			// Only a further attempt can settle this one. A shard may be down, which must not stop the batches for the others.
			minAttemptTime = 0
			turn.share.Release()
		}
		return err
	})
	if failure == nil || failure.isRetryable() {
		turn.share.RecordLatency()
	}
	return failure
}

// classifyBatch takes operations that are not yet prepared.
func classifyBatch(operations []Operation) (cost int, isRevocation bool) {
	isRevocation = true
	documentBytes := 0
	for _, operation := range operations {
		switch operation.(type) {
		case RevokeToken, RevokeImportedToken, RevokeAccount, RevokeAccountTokens, RotateToken,
			*RevokeToken, *RevokeImportedToken, *RevokeAccount, *RevokeAccountTokens, *RotateToken:
		default:
			isRevocation = false
		}
		if holder, hasDocument := operation.(interface{ getDocumentSize() int }); hasDocument {
			documentBytes += holder.getDocumentSize()
		}
	}
	return batchlimit.ComputeCost(len(operations), documentBytes), isRevocation
}

func (o CreateAccount) getDocumentSize() int { return len(o.Document) }

func (o IssueToken) getDocumentSize() int { return len(o.Document) }

func (o UpdateToken) getDocumentSize() int { return len(o.Document) }

func (o UpdateAccount) getDocumentSize() int {
	if o.Document == nil {
		return 0
	}
	return len(*o.Document)
}
