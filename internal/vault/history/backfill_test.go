package history_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/history/historytest"
)

func TestEndOfAGapIsKeptOnlyIfItReachesTheArchivedHash(t *testing.T) {
	f := newFixture(t, 1)
	f.write(10)
	f.skip(20)
	backfillEnd := func(entries [][]byte) error { return f.shard.BackfillEnd(t.Context(), 10, yieldOnce(entries)) }
	forged := decodeEntry(t, f.log.Entries[29])
	forged.CommitTime++

	require.ErrorIs(t, backfillEnd(f.log.Entries[20:29]), history.ErrIncompleteRun)
	require.ErrorIs(t, backfillEnd([][]byte{logentry.Encode(forged)}), history.ErrFork)
	require.ErrorIs(t, backfillEnd(f.log.Entries[5:]), history.ErrFork)
	require.Equal(t, uint64(30), f.shard.ListGaps()[0].Last.GetSequence())

	require.NoError(t, backfillEnd(f.log.Entries[20:]))
	f.reopen()
	f.requireIntact()
	require.Equal(t, uint64(20), f.shard.ListGaps()[0].Last.GetSequence())
	require.False(t, f.shard.IsRestorable(29))
	f.requireState(30)
	for from := range uint64(10) {
		checkChanges(f, from+1, 30)
	}

	f.backfill(f.shard.ListGaps()[0])
	require.Empty(t, f.shard.ListGaps())
	f.requireIntact()
	for sequence := range uint64(30) {
		f.requireState(sequence + 1)
	}
}

func TestBackwardClockJumpMakesNoImageDue(t *testing.T) {
	f := newFixture(t, 1)
	f.write(10)
	f.clock.Jump(-48 * time.Hour)
	require.NoError(t, f.shard.BuildImage(t.Context()))
	require.Less(t, f.shard.GetImageAge(), time.Minute)
}

func TestImageAtTheEndOfAGapMakesItsTimeExact(t *testing.T) {
	f := newFixture(t, 1)
	f.write(10)
	f.skip(20)
	require.NoError(t, f.shard.BackfillEnd(t.Context(), 10, yieldOnce(f.log.Entries[20:])))
	require.NoError(t, f.shard.AddImage(t.Context(), historytest.NewCheckedImage(f.log.Positions[20], yieldOnce(f.log.ComputeRows(20)))))
	require.Equal(t, f.log.Positions[20].GetCommitTime(), f.shard.ListGaps()[0].Last.GetCommitTime())
}
