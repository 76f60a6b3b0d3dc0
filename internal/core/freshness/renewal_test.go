package freshness_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/freshness"
)

// A renewal by a tick would need a frame of its own, and a quorum round of its own.
func TestPingsRenewALeaseBeforeAnyTickDoes(t *testing.T) {
	const pingInterval, tickInterval = 45 * time.Millisecond, 20 * time.Millisecond
	holder, renewalCount := freshness.NewHolder[change](1, new(table), freshness.Position{}, nil), 0
	for elapsed := time.Duration(0); elapsed < 20*pingInterval; elapsed += time.Millisecond {
		now := freshness.Instant{Monotonic: elapsed, Wall: int64(elapsed)}
		if elapsed%pingInterval == 0 {
			holder.RenewEarly(now, 40*time.Millisecond)
			require.True(t, holder.NeedsRequest(), "elapsed=%s", elapsed)
			request := holder.CreateRequest(now, true)
			holder.ReceiveGrant(freshness.Grant{Holder: request.Holder, Number: request.Number, LeaseDuration: 140 * time.Millisecond}, now.Wall)
			renewalCount++
		}
		if elapsed%tickInterval == 0 {
			holder.Tick(now)
		}
		require.False(t, holder.NeedsRequest(), "elapsed=%s", elapsed)
		require.True(t, holder.HasLease(now), "elapsed=%s", elapsed)
	}
	require.Equal(t, 20, renewalCount)
}
