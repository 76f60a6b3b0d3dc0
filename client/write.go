package client

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/registry"
)

// WriteResult describes a committed write.
type WriteResult struct {
	CommitTime time.Time
	// Revision is that of the record that was created or updated.
	Revision   uint64
	AccountUID uint64
	// TokenID names the token that was issued, and Token is its secret if the client generated it.
	// Both are also set when the outcome is unknown, so that the caller can check or revoke the token.
	TokenID string
	Token   string
	// MatchedNothing is set if no account has a revocation's name or prefix, or no known token its ID or
	// SHA-256, as after a typing error. The revocation is recorded all the same.
	MatchedNothing bool
}

// BatchResult is the result of one operation of a batch. OutcomeOf(Err) is its outcome.
type BatchResult struct {
	WriteResult
	Err error
}

// WriteOption adjusts one write.
type WriteOption func(*writeSettings)

type writeSettings struct {
	requestID string
}

// WithRequestID replaces the random request ID, so that a write can be repeated by a later call: if
// the first call committed, the repetition returns its result. The operations must be identical,
// which for an issue or rotation requires a token from GenerateToken. An empty ID has no effect.
func WithRequestID(requestID string) WriteOption {
	return func(settings *writeSettings) { settings.requestID = requestID }
}

// Write runs one operation. It retries across gateways until the end of ctx or of
// Options.RequestTimeout. OutcomeOf classifies the error.
func (c *Client) Write(ctx context.Context, operation Operation, options ...WriteOption) (WriteResult, error) {
	filled, err := c.fillLifetime(ctx, operation, nil)
	if err != nil {
		return WriteResult{}, c.reportUnsentWrite(options, []Operation{operation}, err)
	}
	prepared, err := filled.prepare()
	if err != nil {
		return WriteResult{}, err
	}
	identity, failure := c.identifyWrite(options, prepared.hasSuppliedToken(), prepared.message)
	if failure != nil {
		return WriteResult{}, failure
	}
	defer c.finishWrite(identity)
	setRequestID(prepared.message, identity.requestID)
	// Sizes are checked before the first attempt. A large one is the likeliest to be abandoned as slow, and no
	// gateway's rejection could settle the outcome after that.
	if size := prepared.message.SizeVT(); size > registry.MaxRequestSize {
		return WriteResult{}, newError(ReasonInvalidArgument, "operation: size=%d bytes, expected at most %d", size, registry.MaxRequestSize)
	}
	return c.commitOperation(ctx, identity, prepared.message, &writeState{prepared: prepared},
		func(ctx context.Context, connection *attempt) (*tessalyv1.WriteResult, error) {
			return sendOperation(ctx, connection, prepared.message)
		})
}

// commitOperation calls send for each attempt, and decides the outcome.
func (c *Client) commitOperation(
	ctx context.Context, identity writeIdentity, operation *tessalyv1.Operation, state *writeState,
	send func(context.Context, *attempt) (*tessalyv1.WriteResult, error),
) (WriteResult, error) {
	failure := c.runWrite(identity.pinAdminToken(ctx), areRevocations(operation), func(ctx context.Context, connection *attempt) error {
		result, err := send(ctx, connection)
		identity.mayHaveArrived = identity.mayHaveArrived || connection.mayHaveArrived()
		if err != nil {
			state.recordFailure(convertError(err), connection.mayHaveArrived())
			return err
		}
		state.committed = result
		return nil
	})
	result, err := state.buildResult(identity, failure)
	c.recordOutcome(identity, err)
	return result, err
}

// WriteBatch runs up to 10,000 independent operations, of at most 8 MiB in total. Those of one
// account run in order. The batch is not atomic, so there is always one result per operation. The
// error is nil if every operation committed, and otherwise that of the first one that did not.
// While the cluster is behind, a large batch that has other operations than revocations waits for the
// client's earlier ones, or fails unsent with ReasonOverloaded.
func (c *Client) WriteBatch(ctx context.Context, operations []Operation, options ...WriteOption) ([]BatchResult, error) {
	results := make([]BatchResult, len(operations))
	failAll := func(failure error) ([]BatchResult, error) {
		for index := range results {
			results[index].Err = failure
		}
		return results, failure
	}
	cost, isRevocation := classifyBatch(operations)
	turn, failure := c.waitForBatchTurn(ctx, cost, isRevocation)
	if failure != nil && getSuppliedRequestID(options) != "" {
		return failAll(c.reportUnsentWrite(options, operations, failure))
	} else if failure != nil {
		return failAll(failure)
	}
	defer turn.share.Release()
	filled, err := c.fillLifetimes(ctx, operations)
	if err != nil {
		return failAll(c.reportUnsentWrite(options, operations, err))
	}
	states := make([]writeState, len(operations))
	request, hasSuppliedToken := new(tessalyv1.BatchWriteRequest), false
	for index, operation := range filled {
		prepared, err := operation.prepare()
		if err != nil {
			return failAll(newError(ReasonInvalidArgument, "operations[%d]: %v", index, err))
		}
		states[index].prepared, hasSuppliedToken = prepared, hasSuppliedToken || prepared.hasSuppliedToken()
		request.Operations = append(request.Operations, prepared.message)
	}
	if len(operations) == 0 {
		return results, nil
	}
	identity, failure := c.identifyWrite(options, hasSuppliedToken, request.Operations...)
	if failure != nil {
		return failAll(failure)
	}
	defer c.finishWrite(identity)
	request.RequestId = identity.requestID
	if err := registry.ValidateBatch(request); err != nil {
		return failAll(convertError(err))
	}
	failure = c.runBatch(identity.pinAdminToken(ctx), turn, areRevocations(request.Operations...), func(ctx context.Context, connection *attempt) error {
		err := sendBatch(ctx, connection, request, states)
		identity.mayHaveArrived = identity.mayHaveArrived || connection.mayHaveArrived()
		return err
	})
	var firstErr error
	for index := range results {
		result := &results[index]
		result.WriteResult, result.Err = states[index].buildResult(identity, failure)
		c.recordOutcome(identity, result.Err)
		if firstErr == nil && result.Err != nil {
			firstErr = fmt.Errorf("operations[%d]: %w", index, result.Err)
		}
	}
	return results, firstErr
}

// sendBatch makes one attempt and returns a retryable error if any operation needs another. Every
// attempt sends the whole batch, because each shard recognizes a repetition by its content.
func sendBatch(ctx context.Context, connection *attempt, request *tessalyv1.BatchWriteRequest, states []writeState) error {
	response, err := tessalyv1.NewRegistryServiceClient(connection).BatchWrite(connection.gateway.client.attachAttemptTime(ctx), request)
	pointers := make([]*writeState, len(states))
	for index := range states {
		pointers[index] = &states[index]
	}
	return recordResults(connection, pointers, response.GetResults(), err)
}

// recordResults records one attempt's results, or its error, and returns a retryable error if any state needs another.
func recordResults(connection *attempt, states []*writeState, results []*tessalyv1.WriteResult, err error) error {
	if err == nil && len(results) != len(states) {
		err = newError(ReasonUnavailable, "batch response has result_count=%d, expected %d", len(results), len(states))
	}
	if err != nil {
		failure := convertError(err)
		for index := range states {
			states[index].recordFailure(failure, connection.mayHaveArrived())
		}
		return failure
	}
	var retryableErr error
	for index, result := range results {
		switch state := states[index]; {
		case state.committed != nil:
		case result.Error == nil:
			state.committed = result
		default:
			failure := convertResultError(result.Error)
			state.recordFailure(failure, true)
			if failure.isRetryable() {
				retryableErr = failure
			}
		}
	}
	return retryableErr
}

// writeState accumulates what the attempts have shown about one operation.
type writeState struct {
	prepared  preparedOperation
	committed *tessalyv1.WriteResult
	// rejection is the latest failure that a retry would not change, preferring a recorded one.
	rejection *Error
	// hasUnknownAttempt is set once an attempt may have reached a gateway without an answer.
	hasUnknownAttempt bool
	// lacksRequestID is set for an import, of which no shard records a rejection.
	lacksRequestID bool
}

func (s *writeState) recordFailure(failure *Error, mayHaveArrived bool) {
	if failure.Reason == ReasonUnavailable {
		s.hasUnknownAttempt = s.hasUnknownAttempt || mayHaveArrived
	} else if !failure.isRetryable() && !failure.isCertificateRejected && (s.rejection == nil || !s.rejection.isRecorded()) {
		s.rejection = failure
	}
}

// buildResult decides the outcome, given the error of the last attempt. Only a recorded rejection
// settles an attempt without an answer. After any other the outcome stays unknown: that attempt may
// have committed before the caller lost its permission or reached its rate limit.
func (s *writeState) buildResult(identity writeIdentity, lastFailure *Error) (WriteResult, error) {
	result := WriteResult{TokenID: s.prepared.tokenID, Token: s.prepared.secret}
	if s.committed != nil {
		if err := registry.CheckRestrictionsApplied(s.prepared.message, s.committed); err != nil {
			return WriteResult{}, convertError(err)
		}
		result.CommitTime, result.Revision, result.AccountUID = convertTime(s.committed.CommitTime), s.committed.Revision, s.committed.AccountUid
		result.MatchedNothing = s.committed.GetMatchedNothing()
		return result, nil
	}
	failure := *cmp.Or(s.rejection, lastFailure)
	failure.RequestID, failure.hasUnknownAttempt = identity.requestID, s.hasUnknownAttempt
	if identity.isRepeat && failure.isRefusal() {
		if failure.cause == nil && s.rejection != nil {
			failure.cause = s.rejection
		}
		failure.Reason, failure.Message = ReasonUnavailable, "the repeat was refused, which says nothing about the first call: "+failure.Message
	} else if identity.isSupplied && failure.isRefusal() && !s.hasUnknownAttempt {
		failure.Message += fmt.Sprintf("; this call changed nothing, but any earlier one with request_id=%q may have committed", identity.requestID)
	}
	if s.hasUnknownAttempt && failure.Reason != ReasonUnavailable && (s.lacksRequestID || !failure.isRecorded()) {
		failure.Reason, failure.Message = ReasonUnavailable, "an attempt got no answer, and another was rejected: "+failure.Message
	}
	if failure.Reason != ReasonUnavailable {
		result = WriteResult{}
	}
	return result, &failure
}

// setRequestID sets the request_id field of the operation's request.
func setRequestID(operation *tessalyv1.Operation, requestID string) {
	switch kind := operation.Kind.(type) {
	case *tessalyv1.Operation_CreateAccount:
		kind.CreateAccount.RequestId = requestID
	case *tessalyv1.Operation_UpdateAccount:
		kind.UpdateAccount.RequestId = requestID
	case *tessalyv1.Operation_DeleteAccount:
		kind.DeleteAccount.RequestId = requestID
	case *tessalyv1.Operation_RevokeAccount:
		kind.RevokeAccount.RequestId = requestID
	case *tessalyv1.Operation_IssueToken:
		kind.IssueToken.RequestId = requestID
	case *tessalyv1.Operation_RotateToken:
		kind.RotateToken.RequestId = requestID
	case *tessalyv1.Operation_UpdateToken:
		kind.UpdateToken.RequestId = requestID
	case *tessalyv1.Operation_DeleteToken:
		kind.DeleteToken.RequestId = requestID
	case *tessalyv1.Operation_RevokeToken:
		kind.RevokeToken.RequestId = requestID
	case *tessalyv1.Operation_RevokeAccountTokens:
		kind.RevokeAccountTokens.RequestId = requestID
	case *tessalyv1.Operation_RevokePrefix:
		kind.RevokePrefix.RequestId = requestID
	}
}

// convertTime returns the zero time for an absent timestamp.
func convertTime(timestamp *timestamppb.Timestamp) time.Time {
	if timestamp == nil {
		return time.Time{}
	}
	return timestamp.AsTime()
}
