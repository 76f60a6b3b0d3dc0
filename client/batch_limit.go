package client

import (
	"context"
	"time"

	"github.com/tessaly/registry/internal/admission/batchlimit"
)

const (
	// targetBatchLatency exceeds a gateway's, so that the gateway always has a batch to start, but seldom one to refuse.
	targetBatchLatency = time.Second
	// firstBatchAttemptTimeout replaces firstAttemptTimeout, since a repeat of a slow batch would add to its load.
	firstBatchAttemptTimeout = 5 * time.Second
	// minBatchWatchDelay outlasts the usual batch at a saturated gateway, which may answer a health check late. An abandoned attempt has
	// an unknown outcome. Revocations do not wait for that.
	minBatchWatchDelay = 2 * time.Second
	// A gateway receives and decodes each batch that it refuses, so the delay before the next attempt grows between these.
	minBatchRefusalDelay, maxBatchRefusalDelay = 250 * time.Millisecond, 2 * time.Second
)

// batchLimits keeps the large batches that the cluster cannot commit in time from being prepared or sent.
type batchLimits struct{ revocations, writes batchlimit.Limiter }

// batchTurn is the permission to send one batch. Its share is nil if the batch is small, and is treated like a single write.
type batchTurn struct {
	share *batchlimit.Share
	// timeout is what the wait has left of Options.RequestTimeout.
	timeout time.Duration
}

// waitForBatchTurn waits for at most half of the request's time. If it succeeds, the caller must release the share.
func (c *Client) waitForBatchTurn(ctx context.Context, limiter *batchlimit.Limiter, cost int) (batchTurn, *Error) {
	startTime := c.readElapsed()
	share, err := limiter.Acquire(ctx, "", cost, computeRemainingTime(ctx, c.options.RequestTimeout)/2)
	if err != nil {
		return batchTurn{}, newError(ReasonOverloaded, "not sent, because %v", err).withContextError(ctx)
	}
	return batchTurn{share: share, timeout: c.options.RequestTimeout - (c.readElapsed() - startTime)}, nil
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
	if turn.share == nil {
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
	if !isRevocation {
		policy.minWatchDelay = minBatchWatchDelay
	}
	failure := c.runWithPolicy(ctx, policy, func(ctx context.Context, connection *attempt) error {
		if isRevocation {
			connection.useRevocationConnection()
		}
		err := send(ctx, connection)
		if err != nil && connection.mayHaveArrived() && convertError(err).Reason == ReasonUnavailable {
			// Only a further attempt can settle this one.
			minAttemptTime = 0
		}
		return err
	})
	if failure == nil || failure.isRetryable() {
		turn.share.RecordLatency()
	}
	return failure
}

// classifyBatch returns the limiter and the cost of operations that are not yet prepared.
func (l *batchLimits) classifyBatch(operations []Operation) (limiter *batchlimit.Limiter, cost int) {
	limiter = &l.revocations
	documentBytes := 0
	for _, operation := range operations {
		switch operation.(type) {
		case RevokeToken, RevokeImportedToken, RevokeAccount, RevokeAccountTokens, RotateToken,
			*RevokeToken, *RevokeImportedToken, *RevokeAccount, *RevokeAccountTokens, *RotateToken:
		default:
			limiter = &l.writes
		}
		if holder, hasDocument := operation.(interface{ getDocumentSize() int }); hasDocument {
			documentBytes += holder.getDocumentSize()
		}
	}
	return limiter, batchlimit.ComputeCost(len(operations), documentBytes)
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
