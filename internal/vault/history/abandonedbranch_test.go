package history_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/devtools/knownbug"
	"github.com/tessaly/registry/internal/vault/history/historytest"
)

// The copy has followed stores that started from a backup. The recovery then continues from another copy, which has a write that
// this one lacks. See journal/bug-copy-keeps-an-abandoned-branch.md.
func TestCopyRefusesATimeWhoseWritesItsBranchLacks(t *testing.T) {
	t.Parallel()
	const backupTime, writeTime, rollbackTime = int64(1000 * time.Second), int64(1005 * time.Second), int64(1020 * time.Second)
	branch, source := historytest.NewLog(0), historytest.NewLog(0)
	branch.Add(&logentry.Entry{CommitTime: backupTime})
	branch.Add(&logentry.Entry{CommitTime: rollbackTime})
	source.Add(&logentry.Entry{CommitTime: backupTime})
	source.Add(&logentry.Entry{CommitTime: writeTime})
	shard := historytest.OpenArchive(t, historytest.NewOptions(t), 1).ListShards()[0]
	require.NoError(t, shard.Append(t.Context(), branch.Entries))

	recovery := &logentry.RecoveryRow{Epoch: 1, StartSequence: 100, StartTime: rollbackTime + int64(time.Minute), SourceEnd: &logentry.HistoryEnd{Position: source.GetHead()}}
	value, err := recovery.MarshalVT()
	require.NoError(t, err)
	require.NoError(t, shard.OpenEpoch(t.Context(), "operator"))
	require.NoError(t, shard.AddHeadImage(t.Context(), historytest.NewCheckedImage(logentry.ComputeEpochStart(recovery), func(yield func([]*logentry.Row, error) bool) {
		yield([]*logentry.Row{{Key: logentry.SingletonKey(logentry.KindRecovery), Value: value}}, nil)
	})))

	_, err = shard.ResolveTime(t.Context(), backupTime)
	require.NoError(t, err)
	_, err = shard.ResolveTime(t.Context(), writeTime)
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Error(t, err) })
}
