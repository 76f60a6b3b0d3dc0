package client

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
)

// ErrorReason classifies an Error.
type ErrorReason = tessalyv1.ErrorReason

// The reasons of an Error. registry.proto defines them.
const (
	ReasonInvalidArgument    = tessalyv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT
	ReasonUnauthenticated    = tessalyv1.ErrorReason_ERROR_REASON_UNAUTHENTICATED
	ReasonPermissionDenied   = tessalyv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED
	ReasonNotFound           = tessalyv1.ErrorReason_ERROR_REASON_NOT_FOUND
	ReasonAlreadyExists      = tessalyv1.ErrorReason_ERROR_REASON_ALREADY_EXISTS
	ReasonRevisionMismatch   = tessalyv1.ErrorReason_ERROR_REASON_REVISION_MISMATCH
	ReasonFailedPrecondition = tessalyv1.ErrorReason_ERROR_REASON_FAILED_PRECONDITION
	ReasonRequestIDReused    = tessalyv1.ErrorReason_ERROR_REASON_REQUEST_ID_REUSED
	ReasonLimitExceeded      = tessalyv1.ErrorReason_ERROR_REASON_LIMIT_EXCEEDED
	ReasonOverloaded         = tessalyv1.ErrorReason_ERROR_REASON_OVERLOADED
	ReasonAttemptExpired     = tessalyv1.ErrorReason_ERROR_REASON_ATTEMPT_EXPIRED
	// ReasonUnavailable means that there is no answer. The outcome of a write is unknown.
	ReasonUnavailable = tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE

	reasonUnspecified = tessalyv1.ErrorReason_ERROR_REASON_UNSPECIFIED
)

// Error is the type of every error that a check, write or read returns.
type Error struct {
	Reason  ErrorReason
	Message string
	// RequestID is set for a write that was attempted. Passing it to WithRequestID repeats the write.
	RequestID string

	// cause is the error of the caller's context, if that ended the call, or the rejection of a repeat.
	cause error
	// isShardOverloaded is set if the reason is ReasonOverloaded and concerns only one shard.
	isShardOverloaded bool
	// isCertificateRejected is set if the reason is ReasonUnauthenticated because of the client certificate.
	isCertificateRejected bool
	// hasUnknownAttempt is set if an attempt of the write's own call may have committed.
	hasUnknownAttempt bool
}

func (e *Error) Error() string {
	if e.RequestID != "" && e.Reason == ReasonUnavailable {
		return fmt.Sprintf("outcome unknown (request_id=%s): %s", e.RequestID, e.Message)
	}
	return e.Message
}

// Unwrap returns context.Canceled or context.DeadlineExceeded if a context ended the call. For a repeat whose outcome
// is unknown because of a refusal that is not retried, it returns that refusal.
func (e *Error) Unwrap() error { return e.cause }

// ReasonOf returns the reason of an Error, or of a gRPC status from a gateway. It is zero for nil and
// for any other error.
func ReasonOf(err error) ErrorReason {
	if failure, ok := errors.AsType[*Error](err); ok {
		return failure.Reason
	}
	if _, isStatus := status.FromError(err); err == nil || !isStatus {
		return reasonUnspecified
	}
	return convertError(err).Reason
}

// Outcome is what is known about a write.
type Outcome int

const (
	// OutcomeUnknown means that the write may have committed, or may still commit.
	OutcomeUnknown Outcome = iota
	// OutcomeCommitted means that the write is durable and visible to every later check and read.
	OutcomeCommitted
	// OutcomeRejected means that the call changed nothing.
	OutcomeRejected
)

func (o Outcome) String() string {
	switch o {
	case OutcomeCommitted:
		return "committed"
	case OutcomeRejected:
		return "rejected"
	default:
		return "unknown"
	}
}

// OutcomeOf returns the outcome of the write that returned err.
func OutcomeOf(err error) Outcome {
	if err == nil {
		return OutcomeCommitted
	}
	if reason := ReasonOf(err); reason == ReasonUnavailable || reason == reasonUnspecified {
		return OutcomeUnknown
	}
	return OutcomeRejected
}

func newError(reason ErrorReason, format string, args ...any) *Error {
	return &Error{Reason: reason, Message: fmt.Sprintf(format, args...)}
}

func newClosedError() *Error { return newError(ReasonUnavailable, "the client is closed") }

func newInterruptedError(contextErr error) *Error {
	return &Error{Reason: ReasonUnavailable, Message: "no answer: " + contextErr.Error(), cause: contextErr}
}

// convertError converts the error of one gRPC call.
func convertError(err error) *Error {
	if failure, ok := errors.AsType[*Error](err); ok {
		return failure
	}
	callStatus := status.Convert(err)
	failure := &Error{Reason: apierror.ReasonOf(err), Message: callStatus.Message(), isShardOverloaded: apierror.FindOverloadedShard(err) != nil}
	switch {
	case isCertificateRejected(callStatus):
		failure.Reason, failure.isCertificateRejected = ReasonUnauthenticated, true
	case isMessageTooLarge(callStatus):
		failure.Reason = ReasonInvalidArgument
	case failure.Reason == reasonUnspecified, isExhaustedWithoutReason(callStatus):
		failure.Reason = ReasonUnavailable
	}
	return failure
}

// isCertificateRejected reports whether a gateway refused the client certificate, on an open connection or in a handshake.
// gRPC reports the TLS alert as UNAVAILABLE and keeps only its text.
func isCertificateRejected(callStatus *status.Status) bool {
	if callStatus.Code() == codes.Unauthenticated {
		return strings.HasPrefix(callStatus.Message(), apierror.CertificateRejectionPrefix)
	}
	_, alert, isAlert := strings.Cut(callStatus.Message(), "remote error: tls: ")
	return callStatus.Code() == codes.Unavailable && len(callStatus.Details()) == 0 && isAlert && strings.Contains(alert, "certificate")
}

// isExhaustedWithoutReason reports whether a status has the code of overload, but is not a gateway's refusal. gRPC
// gives that code to some resets of a stream, which may follow the commit of a write.
func isExhaustedWithoutReason(callStatus *status.Status) bool {
	return callStatus.Code() == codes.ResourceExhausted && len(callStatus.Details()) == 0
}

// isMessageTooLarge reports whether gRPC refused a message for its size, so that a retry cannot succeed.
func isMessageTooLarge(callStatus *status.Status) bool {
	return isExhaustedWithoutReason(callStatus) && strings.Contains(callStatus.Message(), "message larger than max")
}

// isRecorded reports whether a rejection comes from a shard, which stores it under the request ID.
// It is then the result of every attempt, including one that is still on its way.
func (e *Error) isRecorded() bool {
	switch e.Reason {
	case ReasonNotFound, ReasonAlreadyExists, ReasonRevisionMismatch, ReasonFailedPrecondition:
		return true
	default:
		return false
	}
}

// isRefusal reports whether a rejection concerns only one attempt, and not the request's content or the registry's records.
func (e *Error) isRefusal() bool {
	switch e.Reason {
	case ReasonUnauthenticated, ReasonPermissionDenied, ReasonLimitExceeded, ReasonOverloaded, ReasonAttemptExpired:
		return true
	default:
		return false
	}
}

// isRetryable reports whether another attempt may succeed.
func (e *Error) isRetryable() bool {
	return e.Reason == ReasonUnavailable || e.Reason == ReasonOverloaded || e.Reason == ReasonAttemptExpired
}

// withContextError returns a copy of e that also reports why ctx ended, if it has.
func (e *Error) withContextError(ctx context.Context) *Error {
	failure := *e
	failure.cause = ctx.Err()
	return &failure
}
