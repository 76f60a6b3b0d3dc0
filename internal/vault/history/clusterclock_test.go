package history_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/vault/history"
)

func TestLateEntriesAreAMismatchOnlyIfAnotherClockConfirmsTheDelay(t *testing.T) {
	const delay = time.Minute
	for name, test := range map[string]struct {
		uncertainty  time.Duration
		clusterClock history.ClusterClock
		isMismatch   bool
	}{
		"a backlog":                   {},
		"the third zone is ahead":     {uncertainty: delay, isMismatch: true},
		"two zones are behind":        {clusterClock: history.ClusterClock{Lag: delay}, isMismatch: true},
		"the vault is ahead of three": {clusterClock: history.ClusterClock{Lag: delay, IsAgreed: true}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			f.runCluster(5, 0)
			f.clock.Advance(delay)
			f.archive.SetClusterClock(test.clusterClock)
			target := f.clock.Now().Add(3*time.Second - delay)
			for range 5 {
				f.clock.Advance(time.Second)
				entry := putDocument("account", []byte("document"), f.clock.Now().Add(-delay))
				entry.CommitTimeUncertainty = int64(test.uncertainty)
				require.NoError(t, f.shard.Append(t.Context(), [][]byte{f.log.Add(entry)}))
			}
			if test.isMismatch {
				f.requireClockMismatch(target)
			} else {
				f.requireResolved(target, 8)
			}
		})
	}
}
