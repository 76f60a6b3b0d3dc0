package watchdog_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/base/watchdog"
)

func TestRunOutlastsItsTimeoutWhileWorkProgresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		value, err := watchdog.Run(t.Context(), time.Second, func(ctx context.Context) (string, error) {
			for range 100 {
				time.Sleep(800 * time.Millisecond)
				watchdog.RecordProgress(ctx)
			}
			defer watchdog.Suspend(ctx)()
			time.Sleep(time.Hour)
			return "result", nil
		})
		require.NoError(t, err)
		require.Equal(t, "result", value)
	})
}

func TestRunAbandonsWorkThatIgnoresItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		release, cancellation := make(chan struct{}), make(chan error)
		_, err := watchdog.Run(t.Context(), time.Second, func(ctx context.Context) (string, error) {
			watchdog.Suspend(ctx)()
			<-release
			cancellation <- ctx.Err()
			return "result", nil
		})
		require.ErrorIs(t, err, watchdog.ErrStalled)
		close(release)
		require.ErrorIs(t, <-cancellation, context.Canceled)
	})
}
