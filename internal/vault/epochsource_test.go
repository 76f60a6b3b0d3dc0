package vault_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/history/historytest"
)

// No store may fill an epoch boundary, so the entries before the epoch's source must be a gap of their own.
func TestEntriesBeforeAnEpochAreAGapAlthoughNoStoreHasTheLastOne(t *testing.T) {
	h := prepareHarness(t, testShardCount, "a1")
	h.addStore("c")
	h.write(10)
	h.start("a1")
	h.waitUntilArchived("a1")
	h.stops["a1"]()
	h.write(10)
	source := new(logentry.HistoryEnd)
	h.cluster.UseLog(0, func(log *historytest.Log) { source.Position = log.GetHead() })
	value, err := (&logentry.RecoveryRow{Epoch: 7, StartSequence: source.GetPosition().GetSequence() + 1, SourceEnd: source}).MarshalVT()
	require.NoError(t, err)
	h.addMutation(&logentry.Mutation{Key: logentry.SingletonKey(logentry.KindRecovery), Value: value})
	h.cluster.SetEpoch(0, 7)
	h.cluster.TruncateStore("a", 0)
	h.cluster.TruncateStore("b", 0)
	h.cluster.SetCut(func(store, _ string) bool { return store == "c" })
	h.start("a1")
	h.waitUntilAlarm("a1", vaultv1.AlarmType_ALARM_TYPE_FORK)
	_, err = h.getClient("a1").OpenEpoch(t.Context(), &vaultv1.OpenEpochRequest{Shards: []uint32{0}})
	require.NoError(t, err)
	h.waitUntil("a1", func(t assert.TestingT, status *vaultv1.GetStatusResponse) {
		if gaps := status.GetGaps(); assert.NotEmpty(t, gaps) {
			assert.Equal(t, entriesMissing, gaps[0].GetReason())
			assert.Equal(t, source.GetPosition().GetSequence(), gaps[0].GetLastSequence())
			assert.False(t, gaps[0].GetPermanent())
		}
	})

	h.cluster.SetCut(nil)
	h.waitUntil("a1", func(t assert.TestingT, status *vaultv1.GetStatusResponse) {
		for _, gap := range status.GetGaps() {
			assert.False(t, gap.GetShard() == 0 && gap.GetFirstSequence() <= source.GetPosition().GetSequence(), "gap=%v", gap)
		}
	})
}

func TestCrashAfterTheImageOfAnEpochLosesNoEntriesThatTheStoresHave(t *testing.T) {
	for _, archivedCount := range []uint64{10, 20} {
		t.Run(fmt.Sprint("archived_count=", archivedCount), func(t *testing.T) {
			h := prepareHarness(t, testShardCount, "a1")
			h.write(20)
			source := new(logentry.HistoryEnd)
			h.cluster.UseLog(0, func(log *historytest.Log) { source.Position = log.GetHead() })
			value, err := (&logentry.RecoveryRow{Epoch: 7, StartSequence: 21, SourceEnd: source}).MarshalVT()
			require.NoError(t, err)
			h.addMutation(&logentry.Mutation{Key: logentry.SingletonKey(logentry.KindRecovery), Value: value})
			h.cluster.SetEpoch(0, 7)
			h.write(10)

			archive := h.openArchive("a1")
			require.NoError(t, archive.Initialize(t.Context(), historytest.ClusterID, testShardCount))
			h.cluster.UseLog(0, func(log *historytest.Log) {
				shard := archive.ListShards()[0]
				require.NoError(t, shard.Append(t.Context(), log.Entries[:archivedCount]))
				require.NoError(t, shard.OpenEpoch(t.Context(), "operator"))
				require.NoError(t, shard.AddHeadImage(t.Context(), historytest.NewCheckedImage(log.GetHead(), func(yield func([]*logentry.Row, error) bool) {
					yield(log.ComputeRows(log.GetHead().GetSequence()), nil)
				})))
			})
			require.NoError(t, archive.Close())

			h.start("a1")
			h.write(1)
			require.Eventually(t, func() bool { return h.cluster.GetAcknowledged("a", "a", 0) > archivedCount }, waitTimeout, 10*time.Millisecond)
			require.Empty(t, h.openFirstShard("a1").ListGaps())
		})
	}
}
