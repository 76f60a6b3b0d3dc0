package freshness_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/core/freshness"
)

// The gateway's machine is paused with both of its clocks, under the default settings, until the leader has released a
// revocation without it. No test can stop the monotonic clock of a real process.
func TestStoppedClocksDoNotExtendALease(t *testing.T) {
	defaults := config.DefaultNode()
	settings := defaults.BuildLeaderConfig()
	pause := settings.LeaseDuration + settings.Margin + 5*time.Millisecond
	leader, stopped := freshness.NewLeader(settings, 0, 0, 0, freshness.Roster{}), freshness.Instant{Wall: wallOrigin}
	holder := freshness.NewHolder[change](1, new(table), freshness.Position{}, nil)
	holder.Subscribe(1)
	// The first request only adds the holder to the roster.
	for range 2 {
		holder.ReceiveGrant(leader.Grant(0, 0, holder.CreateRequest(stopped, defaults.RequestsLeases())), wallOrigin)
		if _, isProposed := leader.ProposeRoster(0); isProposed {
			leader.CommitRoster()
		}
	}
	leader.Commit(0, 1)
	released, _ := leader.Release(pause)
	require.Equal(t, uint64(1), released)
	require.False(t, holder.TryAnswer(stopped, wallOrigin+int64(pause), new(rowQuery)), "the caller's clock is correct")

	for name, callerLag := range map[string]time.Duration{
		"caller with a slow clock":                defaults.Lease.Margin.Duration + 10*time.Millisecond,
		"caller in a sandbox that was paused too": pause,
	} {
		t.Run(name, func(t *testing.T) {
			isAnswered := holder.TryAnswer(stopped, wallOrigin+int64(pause-callerLag), new(rowQuery))
			require.False(t, isAnswered, "the answer lacks a released revocation")
		})
	}
}
