package vault

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/base/watchdog"
)

// stallTimeout is how long a call whose duration grows with the data may read nothing from the history.
const stallTimeout = 15 * time.Second

// runUnlessStalled fails with UNAVAILABLE if work stalls, so that the caller asks another copy.
func runUnlessStalled[T any](ctx context.Context, work func(context.Context) (T, error)) (T, error) {
	value, err := watchdog.Run(ctx, stallTimeout, work)
	if errors.Is(err, watchdog.ErrStalled) {
		err = status.Errorf(codes.Unavailable, "the node's storage may have stalled: %v", err)
	}
	return value, err
}
