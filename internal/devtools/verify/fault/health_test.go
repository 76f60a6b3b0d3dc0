package fault

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPollingEndsAtTheDeadlineOfItsContextOrElseAtControlTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recoveryTimeout = 3 * controlTimeout
		expected := errors.New("no leader")
		measureDuration := func(ctx context.Context) time.Duration {
			startTime := time.Now()
			require.ErrorIs(t, pollUntilSuccess(ctx, func(context.Context) error { return expected }), expected)
			return time.Since(startTime).Round(time.Second)
		}
		require.Equal(t, controlTimeout, measureDuration(t.Context()))
		ctx, cancel := context.WithTimeout(t.Context(), recoveryTimeout)
		defer cancel()
		require.Equal(t, recoveryTimeout, measureDuration(ctx))
	})
}
