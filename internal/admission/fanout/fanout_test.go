package fanout_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/admission/fanout"
)

func TestIntervalGrowsWithPeersPerCore(t *testing.T) {
	require.Zero(t, fanout.ComputeInterval(3, 2))
	require.Zero(t, fanout.ComputeInterval(12, 8))
	require.Equal(t, 15*time.Millisecond, fanout.ComputeInterval(100, 8))
	require.Equal(t, fanout.MaxInterval, fanout.ComputeInterval(100, 1))
	require.Zero(t, fanout.ClampInterval(-time.Hour))
}

func TestLimiterDelaysOnlyFrequentMessages(t *testing.T) {
	const interval = 10 * time.Millisecond
	countImmediate := func(period, interval time.Duration) (count int) {
		var limiter fanout.Limiter
		for now := time.Hour; now < time.Hour+4*time.Second; now += period {
			if delay := limiter.ComputeDelay(now, interval); delay == 0 {
				count++
			} else {
				require.Equal(t, 2*interval, delay)
			}
		}
		return count
	}
	require.Equal(t, 100, countImmediate(4*interval, interval))
	require.Equal(t, 103, countImmediate(time.Millisecond, interval))
	require.Equal(t, 4000, countImmediate(time.Millisecond, 0))
}
