package history_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSmallClockStepsAcrossRestartsExpireNothing(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ whileRunning, whileStopped time.Duration }{
		"stopped": {0, 59 * time.Minute}, "running": {9 * time.Minute, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			f.runDays(1)
			f.clock.Advance(14*day - time.Minute)
			for advance := time.Duration(0); advance <= day; advance += test.whileRunning + test.whileStopped {
				require.False(t, f.shard.IsClockUnconfirmed())
				f.clock.Jump(test.whileRunning)
				f.write(1)
				f.clock.Jump(test.whileStopped)
				f.reopen()
				require.NoError(t, f.shard.EnforceRetention(t.Context()))
				require.True(t, f.shard.IsRestorable(1), "advance=%s", advance)
			}
			require.True(t, f.shard.IsClockUnconfirmed())

			require.NoError(t, f.shard.ConfirmClock(t.Context()))
			f.reopen()
			require.NoError(t, f.shard.EnforceRetention(t.Context()))
			require.False(t, f.shard.IsRestorable(1))
		})
	}
}
