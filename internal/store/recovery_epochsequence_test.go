package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/core/logentry"
)

func TestEpochStartsAboveEpochsThatItsSourceHasMissed(t *testing.T) {
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano()
	stale := &logentry.Position{Sequence: 3 << 32, CommitTime: now}
	newest := stale
	for _, outage := range []time.Duration{time.Second, 24 * time.Hour, time.Second} {
		now += int64(outage)
		start, err := computeStartSequence([]*logentry.Position{newest}, now)
		require.NoError(t, err)
		require.Greater(t, start, newest.GetSequence())
		now += int64(time.Minute)
		newest = &logentry.Position{Sequence: start + 60*60_000, CommitTime: now}
	}
	start, err := computeStartSequence([]*logentry.Position{stale}, now+1)
	require.NoError(t, err)
	require.Greater(t, start, newest.GetSequence())

	// A clock before the origin still gives a higher sequence than the known ones.
	start, err = computeStartSequence([]*logentry.Position{{Sequence: 5, CommitTime: 1}}, 2)
	require.NoError(t, err)
	require.Greater(t, start, uint64(fallbackSequenceMargin))
}

// An earlier release started epoch 3 below the sequences of the abandoned epoch 2.
func TestLaterEpochIsNewerWhateverItsSequences(t *testing.T) {
	abandoned, current := &logentry.Position{Sequence: 2 << 32, CommitTime: 20}, &logentry.Position{Sequence: 1 << 32, CommitTime: 30}
	require.False(t, (&ArchivedState{Epoch: 2, Position: abandoned}).isNewerThan(3, &survivingLog{committed: current, last: current}))
	require.True(t, (&ArchivedState{Epoch: 3, Position: current}).isNewerThan(2, &survivingLog{committed: abandoned, last: abandoned}))
}

func TestEpochStartsAfterLostEntriesThatWereAheadOfTheClocks(t *testing.T) {
	const lostEntryCount = 1_000_000
	now, commitTime := clock.Interval{Earliest: sequenceOrigin, Latest: sequenceOrigin}, sequenceOrigin+int64(time.Hour)
	require.Greater(t, computeStartTime(now, commitTime), commitTime+lostEntryCount)
	require.Equal(t, now.Earliest, computeStartTime(now, now.Earliest-1))
}
