package history_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// writeTwoSteps archives more manifests than one step of a verification reads.
func (f *fixture) writeTwoSteps() {
	for range 270 {
		f.write(1)
	}
}

func TestBackfillAndImageRunDuringAFullVerification(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.write(10)
	f.flipByte(f.listFiles("segments")[0], 900)
	f.write(10)
	f.skip(10)
	f.writeTwoSteps()
	pauseCount, imageCount := 0, 0
	result, err := f.shard.VerifyWithPauses(t.Context(), func() {
		pauseCount++
		f.backfill(f.shard.ListGaps()[0])
		require.NoError(t, f.shard.BuildImage(t.Context()))
		imageCount = len(f.shard.GetState().GetImages())
	})
	require.NoError(t, err)
	require.Equal(t, 1, pauseCount)
	require.Len(t, result.Damage, 1)
	require.Equal(t, [][2]uint64{{1, 10}}, listGapBounds(result.Gaps))
	require.Equal(t, [][2]uint64{{1, 10}}, listGapBounds(f.shard.ListGaps()))
	require.Len(t, f.shard.GetState().GetImages(), imageCount)
	f.requireState(f.log.GetHead().GetSequence())
}

func TestHistoryThatExpiresDuringAFullVerificationIsNoDamage(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.writeTwoSteps()
	result, err := f.shard.VerifyWithPauses(t.Context(), func() {
		for range 20 {
			f.clock.Advance(24 * time.Hour)
			f.write(1)
			require.NoError(t, f.shard.BuildImage(t.Context()))
			require.NoError(t, f.shard.EnforceRetention(t.Context()))
		}
	})
	require.NoError(t, err)
	require.Greater(t, f.shard.GetState().GetFirstManifest(), uint64(270))
	require.Empty(t, result.Damage)
	require.Empty(t, result.Gaps)
	require.Equal(t, f.log.GetHead().GetSequence(), result.Head.GetSequence())
}
