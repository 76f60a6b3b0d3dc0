package history_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/history/historytest"
)

var surplusRow = &logentry.Row{Key: logentry.NameKey(logentry.KindAccount, "wrong"), Value: []byte{1}}

func (f *fixture) requireUnverified(first, last uint64) {
	intervals := f.shard.ListUnverifiedIntervals()
	require.Len(f, intervals, 1)
	require.Equal(f, []uint64{first, last}, []uint64{intervals[0].FirstSequence, intervals[0].LastSequence})
	for sequence := first; sequence <= last; sequence++ {
		require.True(f, f.shard.IsRestorable(sequence))
		require.False(f, f.shard.IsStateChecked(sequence))
	}
}

func TestUncheckedImageOfAnotherCopyReplacesNoCheckedOne(t *testing.T) {
	f := newFixture(t, 1)
	f.skip(30)
	require.NoError(t, f.shard.BackfillEnd(t.Context(), 0, yieldOnce(f.log.Entries[20:])))
	require.NoError(t, f.shard.AddImage(t.Context(), history.ImageContent{Position: f.log.Positions[20], Rows: yieldOnce(append(f.log.ComputeRows(20), surplusRow))}))
	f.requireState(30)
	f.requireUnverified(20, 29)
}

func TestUnverifiedHistoryEndsAtACheckedBaseAndExpires(t *testing.T) {
	f := newFixture(t, 1)
	f.generate(10)
	require.NoError(t, f.shard.AddHeadImage(t.Context(), history.ImageContent{Position: f.log.GetHead(), Rows: yieldOnce(append(f.log.ComputeRows(10), surplusRow))}))
	f.write(10)
	require.NoError(t, f.shard.BuildImage(t.Context()))
	f.requireUnverified(10, 20)

	addBase := func(position *logentry.Position) error {
		return f.shard.AddCheckedBase(t.Context(), historytest.NewCheckedImage(position, yieldOnce(f.log.ComputeRows(position.GetSequence()))))
	}
	require.ErrorIs(t, addBase(&logentry.Position{Sequence: 15, CommitTime: f.log.Positions[15].GetCommitTime(), Hash: make([]byte, 32)}), history.ErrFork)
	require.NoError(t, addBase(f.log.Positions[15]))
	require.ErrorIs(t, addBase(f.log.Positions[16]), history.ErrRedundantImage)
	f.requireUnverified(10, 14)
	f.requireState(15)

	f.clock.Advance(15 * day)
	require.NoError(t, f.shard.EnforceRetention(t.Context()))
	require.Empty(t, f.shard.ListUnverifiedIntervals())
	f.requireState(20)
}
