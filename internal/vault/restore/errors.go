package restore

import (
	"errors"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
)

// The causes of a failed attempt that a repetition does not remove. After any other error a runner tries again. That
// includes a store's rejection of a batch that passes this release's validation, which ends with the store's upgrade.
var (
	// errPermanent marks an error that every copy would have, so the runner fails the job.
	errPermanent = errors.New("failed")
	// errUnservable marks an error of this copy's history. Another copy may still apply the shard.
	errUnservable = errors.New("the history cannot serve the job")
)

func newPreconditionError(format string, args ...any) error {
	return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_FAILED_PRECONDITION, format, args...)
}
