package freshness_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/freshness"
)

// The grant is in the socket while the process is paused.
func TestPauseDoesNotCountTowardTheCutOff(t *testing.T) {
	const pauseDuration = 5 * time.Second
	holder := freshness.NewHolder[change](1, new(table), freshness.Position{}, nil)
	first := holder.CreateRequest(freshness.Instant{}, true)
	holder.CreateRequest(freshness.Instant{Monotonic: time.Millisecond}, true)
	holder.ObservePause(2*time.Millisecond, pauseDuration)
	require.False(t, holder.IsCutOff(freshness.Instant{Monotonic: pauseDuration + 100*time.Millisecond}))
	require.True(t, holder.IsCutOff(freshness.Instant{Monotonic: pauseDuration + time.Second}))

	holder.ReceiveGrant(freshness.Grant{Holder: first.Holder, Number: first.Number, LeaseDuration: time.Second}, 0)
	now := freshness.Instant{Monotonic: pauseDuration + 100*time.Millisecond}
	require.False(t, holder.IsCutOff(now))
	require.False(t, holder.HasLease(now))
}
