package nonblocking_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/base/nonblocking"
)

func TestTimerExpiresAfterItsLastDelay(t *testing.T) {
	t.Parallel()
	expirations := make(chan time.Time, 1)
	timer := nonblocking.NewTimer(func() { expirations <- time.Now() })
	defer timer.Close()
	for _, delay := range []time.Duration{-time.Second, 0, 100 * time.Microsecond, 20 * time.Millisecond} {
		timer.Reset(time.Hour)
		startTime := time.Now()
		timer.Reset(delay)
		require.GreaterOrEqual(t, (<-expirations).Sub(startTime), delay)
	}
}
