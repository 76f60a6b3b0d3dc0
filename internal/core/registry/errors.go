package registry

import (
	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
)

const (
	reasonInvalidArgument    = tessalyv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT
	reasonPermissionDenied   = tessalyv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED
	reasonNotFound           = tessalyv1.ErrorReason_ERROR_REASON_NOT_FOUND
	reasonAlreadyExists      = tessalyv1.ErrorReason_ERROR_REASON_ALREADY_EXISTS
	reasonRevisionMismatch   = tessalyv1.ErrorReason_ERROR_REASON_REVISION_MISMATCH
	reasonFailedPrecondition = tessalyv1.ErrorReason_ERROR_REASON_FAILED_PRECONDITION
	reasonRequestIDReused    = tessalyv1.ErrorReason_ERROR_REASON_REQUEST_ID_REUSED
	reasonLimitExceeded      = tessalyv1.ErrorReason_ERROR_REASON_LIMIT_EXCEEDED
)

func newArgumentError(format string, args ...any) error {
	return apierror.New(reasonInvalidArgument, format, args...)
}

func newPreconditionError(format string, args ...any) error {
	return apierror.New(reasonFailedPrecondition, format, args...)
}
