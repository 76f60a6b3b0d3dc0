// Package apierror is the one mapping between Go errors, tessalyv1.Error messages and gRPC statuses.
package apierror

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

// Domain is the domain of the google.rpc.ErrorInfo that every status carries.
const Domain = "registry.tessaly"

// CertificateRejectionPrefix starts the message of an UNAUTHENTICATED error that depends on one gateway's CAs, deny list and clock.
const CertificateRejectionPrefix = "client certificate: "

const (
	reasonPrefix = "ERROR_REASON_"
	// shardKey is the ErrorInfo's metadata key for tessalyv1.Error.shard.
	shardKey = "shard"
)

var codeByReason = map[tessalyv1.ErrorReason]codes.Code{
	tessalyv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT:       codes.InvalidArgument,
	tessalyv1.ErrorReason_ERROR_REASON_UNAUTHENTICATED:        codes.Unauthenticated,
	tessalyv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED:      codes.PermissionDenied,
	tessalyv1.ErrorReason_ERROR_REASON_NOT_FOUND:              codes.NotFound,
	tessalyv1.ErrorReason_ERROR_REASON_ALREADY_EXISTS:         codes.AlreadyExists,
	tessalyv1.ErrorReason_ERROR_REASON_REVISION_MISMATCH:      codes.Aborted,
	tessalyv1.ErrorReason_ERROR_REASON_FAILED_PRECONDITION:    codes.FailedPrecondition,
	tessalyv1.ErrorReason_ERROR_REASON_ATTEMPT_EXPIRED:        codes.FailedPrecondition,
	tessalyv1.ErrorReason_ERROR_REASON_REQUEST_ID_REUSED:      codes.InvalidArgument,
	tessalyv1.ErrorReason_ERROR_REASON_SECRET_NOT_RECOVERABLE: codes.AlreadyExists,
	tessalyv1.ErrorReason_ERROR_REASON_LIMIT_EXCEEDED:         codes.ResourceExhausted,
	tessalyv1.ErrorReason_ERROR_REASON_OVERLOADED:             codes.ResourceExhausted,
	tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE:            codes.Unavailable,
}

// reasonByCode classifies a status without an ErrorInfo, such as one that gRPC itself produced.
var reasonByCode = map[codes.Code]tessalyv1.ErrorReason{
	codes.InvalidArgument:    tessalyv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT,
	codes.Unauthenticated:    tessalyv1.ErrorReason_ERROR_REASON_UNAUTHENTICATED,
	codes.PermissionDenied:   tessalyv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED,
	codes.NotFound:           tessalyv1.ErrorReason_ERROR_REASON_NOT_FOUND,
	codes.AlreadyExists:      tessalyv1.ErrorReason_ERROR_REASON_ALREADY_EXISTS,
	codes.FailedPrecondition: tessalyv1.ErrorReason_ERROR_REASON_FAILED_PRECONDITION,
	codes.ResourceExhausted:  tessalyv1.ErrorReason_ERROR_REASON_OVERLOADED,
	codes.Unavailable:        tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
	codes.DeadlineExceeded:   tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
	codes.Canceled:           tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
}

type reasonError struct {
	reason tessalyv1.ErrorReason
	cause  error
	// shard is nil unless one shard is overloaded.
	shard *uint32
}

func (e *reasonError) Error() string { return e.cause.Error() }

func (e *reasonError) Unwrap() error { return errors.Unwrap(e.cause) }

// GRPCStatus lets a gRPC handler return the error, wrapped or not.
func (e *reasonError) GRPCStatus() *status.Status {
	plain := status.New(CodeOf(e.reason), e.Error())
	info := &errdetails.ErrorInfo{Domain: Domain, Reason: strings.TrimPrefix(e.reason.String(), reasonPrefix)}
	if e.shard != nil {
		info.Metadata = map[string]string{shardKey: strconv.FormatUint(uint64(*e.shard), 10)}
	}
	detailed, err := plain.WithDetails(info)
	if err != nil {
		return plain
	}
	return detailed
}

// New returns an error with a reason and a message formatted as by fmt.Errorf. As a gRPC status it has
// the reason's code and an ErrorInfo.
func New(reason tessalyv1.ErrorReason, format string, args ...any) error {
	return &reasonError{reason: reason, cause: fmt.Errorf(format, args...)}
}

// NewShardOverloaded returns an OVERLOADED error that says nothing about the other shards.
func NewShardOverloaded(shard uint32, cause string) error {
	return &reasonError{reason: tessalyv1.ErrorReason_ERROR_REASON_OVERLOADED, cause: fmt.Errorf("shard %d is overloaded: %s", shard, cause), shard: &shard}
}

// CodeOf returns the gRPC code of a reason. An unknown reason is INTERNAL, which leaves the outcome of
// a write unknown.
func CodeOf(reason tessalyv1.ErrorReason) codes.Code {
	if code, found := codeByReason[reason]; found {
		return code
	}
	return codes.Internal
}

// FromProto returns the error that message describes, or nil if message is nil.
func FromProto(message *tessalyv1.Error) error {
	if message == nil {
		return nil
	}
	return &reasonError{reason: message.GetReason(), cause: errors.New(message.GetMessage()), shard: message.Shard}
}

// ToProto returns the message form of any error, or nil if err is nil.
func ToProto(err error) *tessalyv1.Error {
	if err == nil {
		return nil
	}
	return &tessalyv1.Error{Reason: ReasonOf(err), Message: strings.ToValidUTF8(status.Convert(err).Message(), "?"), Shard: FindOverloadedShard(err)}
}

// ReasonOf returns the reason of an error of this package or of a gRPC call, wrapped or not. A timeout
// or cancellation is UNAVAILABLE. Nil and all other errors are UNSPECIFIED.
func ReasonOf(err error) tessalyv1.ErrorReason {
	if known, ok := errors.AsType[*reasonError](err); ok {
		return known.reason
	}
	if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		return tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE
	}
	received := status.Convert(err)
	if info := findErrorInfo(received); info != nil {
		return tessalyv1.ErrorReason(tessalyv1.ErrorReason_value[reasonPrefix+info.GetReason()])
	}
	return reasonByCode[received.Code()]
}

// FindOverloadedShard returns the shard given to NewShardOverloaded, also after a gRPC call. It returns nil for
// all other errors.
func FindOverloadedShard(err error) *uint32 {
	if known, ok := errors.AsType[*reasonError](err); ok {
		return known.shard
	}
	shard, parseErr := strconv.ParseUint(findErrorInfo(status.Convert(err)).GetMetadata()[shardKey], 10, 32)
	if parseErr != nil {
		return nil
	}
	return new(uint32(shard))
}

func findErrorInfo(received *status.Status) *errdetails.ErrorInfo {
	for _, detail := range received.Details() {
		if info, ok := detail.(*errdetails.ErrorInfo); ok && info.GetDomain() == Domain {
			return info
		}
	}
	return nil
}

// ErrRestrictedGateway refuses an operator's call that a gateway certificate cannot carry out. It is UNAVAILABLE, so that the
// client tries its other endpoints.
var ErrRestrictedGateway = New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
	"this gateway has a gateway certificate, so it cannot manage restores, recoveries or members; use a gateway with a node certificate")
