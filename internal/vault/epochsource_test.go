package vault_test

import (
	"fmt"
	"slices"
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

func (h *harness) recoverShard() {
	h.clock.Advance(time.Second)
	h.cluster.StartEpoch(h.clock.Now())
}

func (h *harness) openEpoch(name string) {
	h.waitUntilAlarm(name, vaultv1.AlarmType_ALARM_TYPE_FORK)
	_, err := h.getClient(name).OpenEpoch(h.Context(), &vaultv1.OpenEpochRequest{Shards: []uint32{0}})
	require.NoError(h, err)
}

// writeEpochImage gives a stopped node an image of the stores' present, as the first one of an epoch.
func (h *harness) writeEpochImage(name string) {
	archive := h.openArchive(name)
	h.cluster.UseLog(0, func(log *historytest.Log) {
		shard := archive.ListShards()[0]
		require.NoError(h, shard.OpenEpoch(h.Context(), "operator"))
		require.NoError(h, shard.AddHeadImage(h.Context(), historytest.NewCheckedImage(log.GetHead(), func(yield func([]*logentry.Row, error) bool) {
			yield(log.ComputeRows(log.GetHead().GetSequence()), nil)
		})))
	})
	require.NoError(h, archive.Close())
}

func TestCrashAfterTheImageOfAnEpochLosesNoEntriesThatTheStoresHave(t *testing.T) {
	for _, unarchivedCount := range []int{0, 10} {
		t.Run(fmt.Sprint("unarchived_count=", unarchivedCount), func(t *testing.T) {
			h := prepareHarness(t, testShardCount, "a1")
			h.startOutage("a1")
			h.write(unarchivedCount)
			h.recoverShard()
			h.write(10)
			h.writeEpochImage("a1")

			h.start("a1")
			h.write(1)
			start := uint64(11 + unarchivedCount)
			require.Eventually(t, func() bool { return h.cluster.GetAcknowledged("a", "a", 0) > start }, waitTimeout, 10*time.Millisecond)
			h.waitUntilArchived("a1", gap{0, epochBoundary, start, start, true})
			h.requireArchivedStates("a1")
		})
	}
}

func TestEpochWhoseSourceHasOtherLastEntriesIsRestorableFromItsStart(t *testing.T) {
	for _, tailLength := range []int{1, 100} {
		t.Run(fmt.Sprint("tail_length=", tailLength), func(t *testing.T) {
			h := prepareHarness(t, testShardCount, "a1")
			h.write(120)
			h.start("a1")
			h.waitUntilArchived("a1")
			h.stops["a1"]()
			h.rewind(0, 120-tailLength)
			h.write(tailLength)
			h.recoverShard()
			h.write(10)
			h.cluster.ClearAcknowledgements()
			h.start("a1")
			require.Eventually(t, func() bool { return h.cluster.GetAcknowledged("a", "a", 1) > 0 }, waitTimeout, 10*time.Millisecond)
			require.Zero(t, h.cluster.GetAcknowledged("a", "a", 0), "the stores must keep the source's last entries")
			h.openEpoch("a1")
			h.waitUntilArchived("a1", gap{0, epochBoundary, 121, 121, true})
			shard := h.openFirstShard("a1")
			h.cluster.UseLog(0, func(log *historytest.Log) {
				for sequence := uint64(121); sequence <= 131; sequence++ {
					require.Equal(t, log.ComputeState(sequence), historytest.ReadState(t, shard, sequence), "sequence=%d", sequence)
				}
			})
		})
	}
}

func TestFirstEntriesOfAnEpochAreAnOpenGapUntilAnotherCopyHasAnswered(t *testing.T) {
	h := prepareHarness(t, testShardCount, "a1", "b1")
	h.startOutage("a1", "b1")
	h.write(10)
	h.recoverShard()
	h.write(10)
	h.start("a1")
	h.openEpoch("a1")
	boundary := gap{0, epochBoundary, 21, 21, true}
	h.waitUntilArchived("a1", boundary)
	h.stops["a1"]()
	h.cluster.Truncate(0)

	h.start("b1")
	h.openEpoch("b1")
	h.waitUntilArchived("b1", gap{0, entriesMissing, 11, 20, false}, boundary, gap{0, entriesMissing, 22, 31, false})
	h.start("a1")
	require.EqualValues(t, 2, h.waitUntilArchived("b1", boundary).GetShards()[0].GetEpoch())
	h.requireArchivedStates("b1")
}

func TestUncommittedSourceDoesNotRejectTheEntriesOfAnotherCopy(t *testing.T) {
	h := prepareHarness(t, testShardCount, "a1", "b1")
	h.startOutage("a1", "b1")
	h.write(10)
	h.start("a1")
	h.waitUntilArchived("a1")
	h.stops["a1"]()
	h.rewind(0, 19)
	h.write(1)
	h.recoverShard()
	h.cluster.Truncate(0)
	h.write(10)
	h.start("a1")
	h.openEpoch("a1")
	h.waitUntilArchived("a1", gap{0, epochBoundary, 21, 21, true}, gap{0, imageMissing, 22, 31, true})
	h.stops["a1"]()
	h.start("b1")
	h.openEpoch("b1")
	h.waitUntil("b1", func(t assert.TestingT, status *vaultv1.GetStatusResponse) {
		assert.Contains(t, listGaps(status), gap{0, entriesMissing, 11, 20, false})
	})
	h.start("a1")
	h.waitUntilArchived("b1", gap{0, epochBoundary, 21, 21, true}, gap{0, imageMissing, 22, 31, true})
	require.Len(t, h.openFirstShard("b1").GetState().GetImages(), 2, "the empty state and the stores' image")
}

// 61c3ceb4 signed everything before an epoch's first image as its boundary.
func TestBoundaryOfAnEarlierReleaseIsNarrowed(t *testing.T) {
	h := prepareHarness(t, testShardCount, "a1")
	h.startOutage("a1")
	h.recoverShard()
	h.write(10)
	h.writeEpochImage("a1")
	manifest, path := h.readNewestManifest("a1")
	state := manifest.GetState()
	state.Extents = slices.Delete(state.GetExtents(), 1, 2)
	state.PermanentGaps[0].Last, state.Epochs[0].Sequence = state.GetExtents()[1].GetAfter(), 21
	h.replaceManifest("a1", manifest, path)

	h.start("a1")
	h.waitUntilArchived("a1", gap{0, epochBoundary, 11, 11, true})
	h.requireArchivedStates("a1")
}

func TestStatusReportsAnAbandonedBranchAsPartOfTheBoundary(t *testing.T) {
	h := prepareHarness(t, testShardCount, "a1")
	h.write(10)
	var backup *logentry.Position
	h.cluster.UseLog(0, func(log *historytest.Log) { backup = log.GetHead() })
	h.write(5)
	var source historytest.Log
	h.cluster.UseLog(0, func(log *historytest.Log) { source.Entries, source.Positions = log.Entries, log.Positions })
	h.rewind(0, 10)
	h.write(5)
	h.start("a1")
	h.waitUntilArchived("a1")
	h.stops["a1"]()
	h.cluster.UseLog(0, func(log *historytest.Log) { log.Entries, log.Positions = source.Entries, source.Positions })
	h.recoverShard()
	h.write(10)
	h.start("a1")
	h.openEpoch("a1")

	status := h.waitUntilArchived("a1", gap{0, epochBoundary, 11, 15, true}, gap{0, epochBoundary, 16, 16, true})
	intervals := status.GetShards()[0].GetRestorableIntervals()
	require.Len(t, intervals, 2)
	assert.Equal(t, backup.GetCommitTime(), intervals[0].GetEnd().AsTime().UnixNano())
}
