package history_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/history/historytest"
)

func convertSecond(second int64) int64 { return (1000 + second) * int64(time.Second) }

// buildLog returns a log with one entry at each of seconds.
func buildLog(seconds ...int64) *historytest.Log {
	log := historytest.NewLog(0)
	for _, second := range seconds {
		log.Add(&logentry.Entry{CommitTime: convertSecond(second)})
	}
	return log
}

func addSingletonImage(t *testing.T, shard *history.Shard, position *logentry.Position, kind logentry.Kind, row interface{ MarshalVT() ([]byte, error) }) {
	t.Helper()
	value, err := row.MarshalVT()
	require.NoError(t, err)
	require.NoError(t, shard.AddHeadImage(t.Context(), historytest.NewCheckedImage(position, func(yield func([]*logentry.Row, error) bool) {
		yield([]*logentry.Row{{Key: logentry.SingletonKey(kind), Value: value}}, nil)
	})))
}

// addEpoch starts an epoch at second 100 from the head of source, of which the entries through committedSequence have committed.
func addEpoch(t *testing.T, shard *history.Shard, source *historytest.Log, sourceEpoch, committedSequence uint64) {
	t.Helper()
	recovery := &logentry.RecoveryRow{Epoch: 2, StartSequence: 100, StartTime: convertSecond(100), SourceEnd: &logentry.HistoryEnd{
		Epoch: sourceEpoch, Position: source.GetHead(), CommittedSequence: committedSequence, CommittedTime: source.Positions[committedSequence].GetCommitTime(),
	}}
	require.NoError(t, shard.OpenEpoch(t.Context(), "operator"))
	addSingletonImage(t, shard, logentry.ComputeEpochStart(recovery), logentry.KindRecovery, recovery)
}

// The copy has followed stores that started from a backup. The recovery then continues from another copy, which has a write that
// this one lacks. See journal/bug-copy-keeps-an-abandoned-branch.md.
func TestCopyRefusesATimeWhoseWritesItsBranchLacks(t *testing.T) {
	t.Parallel()
	const backupSecond, writeSecond, rollbackSecond = 1, 5, 20
	for name, source := range map[string]*historytest.Log{
		"the branch is longer":  buildLog(0, backupSecond, writeSecond),
		"the branch is shorter": buildLog(0, backupSecond, writeSecond, 6, 7, 8),
	} {
		shard := historytest.OpenArchive(t, historytest.NewOptions(t), 1).ListShards()[0]
		require.NoError(t, shard.Append(t.Context(), buildLog(0, backupSecond, rollbackSecond, rollbackSecond+1).Entries))
		addEpoch(t, shard, source, 0, source.GetHead().GetSequence())

		for _, second := range []int64{0, backupSecond, 100} {
			_, err := shard.ResolveTime(t.Context(), convertSecond(second))
			require.NoError(t, err, "%s: second=%d", name, second)
		}
		for _, second := range []int64{writeSecond, rollbackSecond, rollbackSecond + 1} {
			_, err := shard.ResolveTime(t.Context(), convertSecond(second))
			require.ErrorIs(t, err, history.ErrNotCovered, "%s: second=%d", name, second)
		}
	}
}

func TestCopyKeepsItsTimesUnlessItLacksCommittedEntriesOfTheSource(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		source                         *historytest.Log
		sourceEpoch, committedSequence uint64
	}{
		"the same entries":               {source: buildLog(0, 1, 10, 11), committedSequence: 4},
		"the copy has more entries":      {source: buildLog(0, 1), committedSequence: 2},
		"the copy has fewer entries":     {source: buildLog(0, 1, 10, 11, 12), committedSequence: 5},
		"other uncommitted entries":      {source: buildLog(0, 1, 2, 3), committedSequence: 2},
		"the source was rolled back":     {source: buildLog(0, 1, 20), committedSequence: 3},
		"the source is of another epoch": {source: buildLog(0, 1, 2), sourceEpoch: 1, committedSequence: 3},
	} {
		shard := historytest.OpenArchive(t, historytest.NewOptions(t), 1).ListShards()[0]
		require.NoError(t, shard.Append(t.Context(), buildLog(0, 1, 10, 11).Entries))
		addEpoch(t, shard, test.source, test.sourceEpoch, test.committedSequence)
		for second := range int64(12) {
			_, err := shard.ResolveTime(t.Context(), convertSecond(second))
			require.NoError(t, err, "%s: second=%d", name, second)
		}
	}
}

// The copy has an image from after a gap, and the source ends inside that gap.
func TestCopyRefusesAnImageOfAnAbandonedBranch(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		source      *historytest.Log
		isAbandoned bool
	}{
		"the same history":       {source: buildLog(0, 1)},
		"a discontinuity":        {source: buildLog(0, 1, 5), isAbandoned: true},
		"an equally long source": {source: buildLog(0, 1, 5, 6, 7), isAbandoned: true},
	} {
		branch := buildLog(0, 1, 20, 21, 22)
		shard := historytest.OpenArchive(t, historytest.NewOptions(t), 1).ListShards()[0]
		require.NoError(t, shard.Append(t.Context(), branch.Entries[:1]))
		discontinuities := new(logentry.DiscontinuitiesRow)
		if test.source.GetHead().GetSequence() < branch.GetHead().GetSequence() {
			discontinuities.AddDiscontinuity(branch.Positions[2], convertSecond(20))
		}
		addSingletonImage(t, shard, branch.GetHead(), logentry.KindDiscontinuities, discontinuities)
		addEpoch(t, shard, test.source, 0, test.source.GetHead().GetSequence())

		_, err := shard.ResolveTime(t.Context(), convertSecond(0))
		require.NoError(t, err, name)
		if _, err = shard.ResolveTime(t.Context(), convertSecond(22)); test.isAbandoned {
			assert.ErrorIs(t, err, history.ErrNotCovered, name)
		} else {
			assert.NoError(t, err, name)
		}
	}
}
