package write

import (
	"context"
	"fmt"
	"sync/atomic"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/admission/batchlimit"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/requestid"
	"github.com/tessaly/registry/internal/gateway/admit"
)

// chargeRevocations charges nothing twice.
func (c *writeCall) chargeRevocations() error {
	if !c.isCharged {
		requestID := c.requestID
		if len(encodeUnresolvedSecrets(c.secrets)) > 0 {
			// Each attempt searches the index and writes ahead of the request, so none is free.
			requestID = requestid.Generate()
		}
		c.isCharged, c.unpaid = true, c.writer.revocations.chargeCredit(c.ctx, c.principal, requestID, c.operations)
	}
	charge := c.unpaid
	if charge.count == 0 {
		return nil
	} else if !c.mayWait {
		return admit.ErrMustWait
	}
	c.unpaid = revocationCharge{}
	err := c.writer.revocations.chargeWithoutCredit(c.ctx, c.principal, charge)
	// The limit may just have been raised.
	if c.isProvisional && apierror.ReasonOf(err) == tessalyv1.ErrorReason_ERROR_REASON_LIMIT_EXCEEDED {
		if err = c.confirmAuthorization(c.ctx); err == nil {
			err = c.writer.revocations.chargeWithoutCredit(c.ctx, c.principal, charge)
		}
	}
	if apierror.ReasonOf(err) == tessalyv1.ErrorReason_ERROR_REASON_LIMIT_EXCEEDED {
		c.writer.metrics.limitedRevocations.Inc()
	}
	return err
}

// commit sends the parts, and finishes the call once all that they withdraw has taken effect.
func (c *writeCall) commit() {
	if c.operations[0].GetRevokePrefix() != nil {
		c.reserved.ReleaseCPU()
		c.writer.workers.start(c.revokePrefix)
		return
	}
	c.send(c.ctx, c.requestID, c.fingerprint, c.parts, len(c.operations), func(results []*tessalyv1.WriteResult) {
		for index, operation := range c.operations {
			c.writer.metrics.countOperation(operation, results[index])
			if c.prepared[index].Secret != "" || c.filledRotations[operation.GetRotateToken()] {
				attachSecret(results[index], c.prepared[index])
			}
		}
		c.writer.recordDeniedResults(c.principal.GetName(), results)
		aliases := c.listRevokedAliases(results)
		if len(aliases) == 0 && len(c.withdrawnAccounts) == 0 {
			c.finish(results, nil)
			return
		}
		c.reserved.ReleaseCPU()
		c.writer.workers.start(func() {
			var err error
			if c.revokeNativeTokensOfAliases(aliases); len(c.withdrawnAccounts) > 0 {
				err = c.completeWithdrawals()
			}
			c.finish(results, err)
		})
	})
}

// writeSender sends the operations of one admitted request to their shards.
type writeSender struct {
	Request
	class admit.Class
	// size is that of the request.
	size     int
	reserved *admit.Reservation
	// batchShare is nil unless the request is a large batch.
	batchShare *batchlimit.Share
	// unresolvedSecrets is that field of nodepb.WriteRequest.
	unresolvedSecrets []byte
	// withdrawnAccounts collects withdrawn_account and earlier_withdrawal_time of the results of all sends.
	withdrawnAccounts map[string]int64
	// withdrawalHash covers the commit times of those results.
	withdrawalHash uint64
	// tokenGenerationTime and attemptNonce are those of nodepb.WriteRequest.
	tokenGenerationTime int64
	// hasChosenID is false if the gateway or the Go client generated the request ID for this request.
	hasChosenID  bool
	attemptNonce uint64
}

// send passes to done one result for each of the operations that were split into parts. It does not wait.
func (s *writeSender) send(ctx context.Context, requestID string, fingerprint uint64, parts []*writePart, operationCount int, done func([]*tessalyv1.WriteResult)) {
	sent := &sentWrite{sender: s, requestID: requestID, fingerprint: fingerprint, parts: parts, operationCount: operationCount, done: done}
	sent.runningCount.Store(int32(len(parts)) + 1)
	for _, part := range parts {
		sent.forwardPart(ctx, part)
	}
	sent.finishPart()
}

// sentWrite collects the results of a request's parts.
type sentWrite struct {
	sender         *writeSender
	requestID      string
	fingerprint    uint64
	parts          []*writePart
	operationCount int
	done           func([]*tessalyv1.WriteResult)
	// runningCount counts the parts without results, and the call of send.
	runningCount atomic.Int32
}

func (w *sentWrite) finishPart() {
	if w.runningCount.Add(-1) > 0 {
		return
	}
	results := make([]*tessalyv1.WriteResult, w.operationCount)
	for _, part := range w.parts {
		for partIndex, index := range part.indexes {
			results[index] = mergeResults(results[index], part.results[partIndex])
		}
	}
	w.sender.takeWithdrawnAccounts(results)
	w.done(results)
}

// sendIdempotent sends operations whose repeat changes nothing, so that no shard has to remember the request.
func (s *writeSender) sendIdempotent(ctx context.Context, operations []*tessalyv1.Operation, prepared []registry.Prepared) ([]*tessalyv1.WriteResult, error) {
	parts, err := s.split(operations, prepared)
	if err != nil {
		return nil, err
	}
	results := make(chan []*tessalyv1.WriteResult, 1)
	s.send(ctx, "", 0, parts, len(operations), func(received []*tessalyv1.WriteResult) { results <- received })
	return <-results, nil
}

// mergeResults combines two shards' results of one operation. It is committed at the later time if both
// committed it, and rejected if both rejected it. Otherwise the caller must repeat it.
func mergeResults(merged, next *tessalyv1.WriteResult) *tessalyv1.WriteResult {
	switch {
	case merged == nil:
		return next
	case merged.GetError().GetReason() != next.GetError().GetReason():
		return &tessalyv1.WriteResult{Error: &tessalyv1.Error{
			Reason:  tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
			Message: "the operation may have reached only some shards; repeat it",
		}}
	case next.GetCommitTime().AsTime().After(merged.GetCommitTime().AsTime()):
		return next
	default:
		return merged
	}
}

// attachSecret adds a secret that this attempt generated, unless an earlier attempt issued the token.
func attachSecret(result *tessalyv1.WriteResult, prepared registry.Prepared) {
	switch {
	case result.GetError() != nil:
	case result.GetTokenId() == prepared.TokenID:
		result.Token = prepared.Secret
	default:
		result.Error = &tessalyv1.Error{
			Reason: tessalyv1.ErrorReason_ERROR_REASON_SECRET_NOT_RECOVERABLE,
			Message: fmt.Sprintf("an earlier attempt with this request_id issued token_id=%s, whose secret is not stored; revoke it and issue another",
				result.GetTokenId()),
		}
	}
}
