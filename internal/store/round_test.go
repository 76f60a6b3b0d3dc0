package store

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyRoundsWithoutARevocationWaitForEarlierReleases(t *testing.T) {
	rounds := &roundScheduler{unreleasedCount: 1}
	require.Zero(t, rounds.computeInterval(0), "a write that overlaps no other")
	rounds.isOverlapped = true
	require.Zero(t, rounds.computeInterval(idleRoundInterval), "a store with few rounds")
	require.Equal(t, maxRoundInterval, rounds.computeInterval(0))
	rounds.hasRevocation = true
	require.Equal(t, revocationRoundInterval, rounds.computeInterval(0))
	rounds.hasRevocation = false
	rounds.addUnreleased(-1)
	require.Equal(t, roundInterval, rounds.computeInterval(0))
}
