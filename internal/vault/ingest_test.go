package vault_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/vault"
	"github.com/tessaly/registry/internal/vault/history/historytest"
)

const (
	feedBehind     = vaultv1.GapReason_GAP_REASON_FEED_BEHIND
	entriesMissing = vaultv1.GapReason_GAP_REASON_ENTRIES_MISSING
	imageMissing   = vaultv1.GapReason_GAP_REASON_IMAGE_MISSING
)

func cutEverything(string, string) bool { return true }

// cutFeed returns once the named nodes have noticed the cut.
func (h *harness) cutFeed(isCut func(store, copyName string) bool, names ...string) {
	h.cluster.SetCut(isCut)
	for _, name := range names {
		h.waitUntilAlarm(name, vaultv1.AlarmType_ALARM_TYPE_INGEST_FAILING)
	}
}

func TestCopiesArchiveFromTheirZoneAndAcknowledgeToEveryStore(t *testing.T) {
	h := newHarness(t, "a1", "b1", "b2")
	for name, zone := range map[string]string{"a1": "a", "b1": "b", "b2": "b"} {
		status := h.waitUntil(name, func(t assert.TestingT, status *vaultv1.GetStatusResponse) {
			h.write(1)
			assert.Len(t, status.GetShards(), testShardCount)
			for _, shard := range status.GetShards() {
				assert.Equal(t, zone, shard.GetSource())
			}
		})
		require.Equal(t, zone == "b", status.GetShards()[0].GetNode() != status.GetShards()[1].GetNode())
	}
	status := h.waitUntilArchived("b2")
	require.Len(t, status.GetRestorableIntervals(), 1)
	require.Eventually(t, func() bool {
		return !slices.ContainsFunc([][2]string{{"a", "a"}, {"a", "b"}, {"b", "a"}, {"b", "b"}}, func(pair [2]string) bool {
			return h.cluster.GetAcknowledged(pair[0], pair[1], 1) != status.GetShards()[1].GetArchivedSequence()
		})
	}, waitTimeout, 10*time.Millisecond)

	h.cluster.SetCut(func(store, _ string) bool { return store == "b" })
	h.write(10)
	h.waitUntilArchived("b1")

	h.stops["b2"]()
	status = h.waitUntilAlarm("b1", vaultv1.AlarmType_ALARM_TYPE_NODE_UNREACHABLE)
	require.Equal(t, []gap{{1, vaultv1.GapReason_GAP_REASON_NODE_UNREACHABLE, 1, 0, false}}, listGaps(status))
	require.Nil(t, status.GetArchivedThrough())
}

func TestSilentFeedIsAnOpenGapUntilItIsBackfilled(t *testing.T) {
	h := newHarness(t, "a1")
	h.write(10)
	h.waitUntilArchived("a1")
	h.cutFeed(cutEverything, "a1")
	h.write(5000)
	h.clock.Advance(15 * time.Second)
	status := h.waitUntil("a1", func(assert.TestingT, *vaultv1.GetStatusResponse) {})
	require.Equal(t, []gap{{0, feedBehind, 11, 0, false}, {1, feedBehind, 11, 0, false}}, listGaps(status))
	require.Equal(t, h.getCommitTime(0, 10), status.GetGaps()[0].GetStart().AsTime().UnixNano())

	h.clock.Advance(10 * time.Minute)
	h.write(1)
	h.cluster.SetCut(nil)
	require.Len(t, h.waitUntilArchived("a1").GetRestorableIntervals(), 1)
}

func TestTruncatedEntriesAreAnExactPermanentGap(t *testing.T) {
	h := newHarness(t, "a1", "b1")
	h.write(10)
	h.waitUntilArchived("a1")
	h.waitUntilArchived("b1")
	h.cutFeed(cutEverything, "a1", "b1")
	h.write(20)
	h.cluster.Truncate(0)
	h.cluster.SetCut(nil)
	for _, name := range []string{"a1", "b1"} {
		h.waitUntilArchived(name, gap{0, entriesMissing, 11, 30, true})
	}
	h.stops["a1"]()
	h.start("a1")
	h.write(5)
	status := h.waitUntilArchived("a1", gap{0, entriesMissing, 11, 30, true})
	intervals := status.GetShards()[0].GetRestorableIntervals()
	require.Len(t, intervals, 2)
	require.Equal(t, h.getCommitTime(0, 10), intervals[0].GetEnd().AsTime().UnixNano())
	require.Equal(t, h.getCommitTime(0, 30), intervals[1].GetStart().AsTime().UnixNano())
	require.Len(t, status.GetRestorableIntervals(), 2)
}

func TestGapEndsAtTheOldestEntryThatAnyoneHas(t *testing.T) {
	h := newHarness(t, "a1", "b1")
	h.write(10)
	h.waitUntilArchived("a1")
	h.waitUntilArchived("b1")
	h.stops["a1"]()
	h.stops["b1"]()
	h.write(10)
	h.cluster.TruncateStore("b", 0)
	h.write(5)
	h.cluster.TruncateStore("a", 0)
	h.write(5)
	h.start("a1")
	h.waitUntilImageAfterGap("a1")
	h.waitUntilArchived("a1", gap{0, entriesMissing, 11, 20, false}, gap{0, imageMissing, 21, 30, false})

	// The second copy can get sequences 21 to 30 only from the first, whose image is early enough to be worth taking.
	h.clock.Advance(2 * time.Minute)
	h.write(5)
	h.waitUntilArchived("a1", gap{0, entriesMissing, 11, 20, false}, gap{0, imageMissing, 21, 30, false})
	h.cluster.Truncate(0)
	h.start("b1")
	for _, name := range []string{"a1", "b1"} {
		status := h.waitUntilArchived(name, gap{0, entriesMissing, 11, 20, true}, gap{0, imageMissing, 21, 30, true})
		require.Equal(t, h.getCommitTime(0, 21)-1, status.GetGaps()[0].GetEnd().AsTime().UnixNano())
		require.Equal(t, h.getCommitTime(0, 30), status.GetShards()[0].GetRestorableIntervals()[1].GetStart().AsTime().UnixNano())
		require.Empty(t, status.GetAlarms())
	}
}

func TestGapStaysTemporaryWhileAnotherCopyMayHaveIt(t *testing.T) {
	h := newHarness(t, "a1", "b1")
	h.write(10)
	h.waitUntilArchived("a1")
	h.stops["a1"]()
	h.write(20)
	h.waitUntilArchived("b1")
	h.stops["b1"]()
	h.cluster.Truncate(0)
	h.start("a1")
	h.waitUntilArchived("a1", gap{0, entriesMissing, 11, 30, false})
	h.write(5)
	h.waitUntilArchived("a1", gap{0, entriesMissing, 11, 30, false})

	h.start("b1")
	h.waitUntilArchived("a1")
}

func TestStoreThatHasTheEntriesOfAGapIsNotAllowedToTruncateThem(t *testing.T) {
	h := prepareHarness(t, testShardCount, "a1")
	h.addStore("c")
	h.start("a1")
	h.write(10)
	h.waitUntilArchived("a1")
	h.stops["a1"]()
	h.write(20)
	h.cluster.TruncateStore("a", 0)
	h.cluster.TruncateStore("c", 0)
	h.cluster.SetCut(func(store, _ string) bool { return store == "b" })
	h.start("a1")
	h.waitUntilArchived("a1", gap{0, entriesMissing, 11, 30, false})

	// The full disk keeps the backfill from finishing before the acknowledgements are compared.
	h.stops["a1"]()
	h.configs["a1"].MinimumFreeSpace = 1 << 20 * config.TiB
	h.cluster.SetCut(nil)
	h.start("a1")
	require.Eventually(t, func() bool {
		return h.cluster.GetAcknowledged("a", "a", 0) == 30 && h.cluster.GetAcknowledged("b", "a", 1) == 30
	}, waitTimeout, 10*time.Millisecond)
	require.EqualValues(t, 10, h.cluster.GetAcknowledged("b", "a", 0))

	h.stops["a1"]()
	h.configs["a1"].MinimumFreeSpace = 0
	h.start("a1")
	h.waitUntilArchived("a1")
	require.Eventually(t, func() bool { return h.cluster.GetAcknowledged("b", "a", 0) == 30 }, waitTimeout, 10*time.Millisecond)
}

func TestGapShrinksToWhatNoCopyHas(t *testing.T) {
	h := prepareHarness(t, testShardCount, "a1", "b1")
	h.write(10)
	h.cluster.Truncate(0)
	h.start("b1")
	h.waitUntilArchived("b1", gap{0, entriesMissing, 1, 10, false})
	h.write(20)
	h.waitUntilArchived("b1", gap{0, entriesMissing, 1, 10, false})
	h.cluster.Truncate(0)
	h.start("a1")
	h.waitUntilArchived("a1", gap{0, entriesMissing, 1, 10, true})
}

func TestCopyFollowsAnotherWhileCutFromTheStores(t *testing.T) {
	h := newHarness(t, "a1", "b1")
	h.write(10)
	h.waitUntilArchived("a1")
	h.cutFeed(func(_, copyName string) bool { return copyName == "a" }, "a1")
	// The status names a source only after its entries are appended, and the alarm may be that of another shard.
	h.waitUntil("a1", func(t assert.TestingT, status *vaultv1.GetStatusResponse) {
		h.write(1)
		for _, shard := range status.GetShards() {
			assert.Equal(t, "b1", shard.GetSource())
		}
		assert.Len(t, status.GetShards(), testShardCount)
	})
	h.write(10)
	require.Equal(t, "b1", h.waitUntilArchived("a1").GetShards()[0].GetSource())
}

// rewind discards a shard's entries after sequence, as a forced recovery from an old replica does.
func (h *harness) rewind(shard uint32, sequence int) {
	h.cluster.UseLog(shard, func(log *historytest.Log) {
		log.Entries, log.Positions = slices.Clone(log.Entries[:sequence]), slices.Clone(log.Positions[:sequence+1])
	})
}

func TestForkStopsIngestUntilAnOperatorOpensAnEpoch(t *testing.T) {
	h := newHarness(t, "a1")
	h.write(10)
	h.waitUntilArchived("a1")
	h.rewind(0, 5)
	h.write(15)
	h.waitUntilAlarm("a1", vaultv1.AlarmType_ALARM_TYPE_FORK)
	h.stops["a1"]()
	h.cluster.Truncate(0)
	h.start("a1")
	h.waitUntilAlarm("a1", vaultv1.AlarmType_ALARM_TYPE_FORK)
	require.Never(t, func() bool {
		status, err := h.getClient("a1").GetStatus(t.Context(), &vaultv1.GetStatusRequest{})
		return err == nil && status.GetShards()[0].GetArchivedSequence() != 10
	}, 300*time.Millisecond, 10*time.Millisecond)

	h.requireRecovery(21)
	response, err := h.getClient("a1").OpenEpoch(t.Context(), &vaultv1.OpenEpochRequest{Shards: []uint32{0}})
	require.NoError(t, err)
	require.EqualValues(t, 1, response.GetShardCount())
	boundary := gap{0, vaultv1.GapReason_GAP_REASON_EPOCH_BOUNDARY, 11, 21, true}
	h.waitUntilArchived("a1", boundary)
	h.write(5)
	status := h.waitUntilArchived("a1", boundary)
	require.EqualValues(t, 2, status.GetShards()[0].GetEpoch())
	require.Len(t, status.GetShards()[0].GetRestorableIntervals(), 2)
	h.waitUntil("a1", func(t assert.TestingT, status *vaultv1.GetStatusResponse) { assert.Empty(t, status.GetAlarms()) })
}

func TestForkInsideAGapRaisesAnAlarmUntilAnOperatorOpensAnEpoch(t *testing.T) {
	h := prepareHarness(t, testShardCount, "a1")
	h.addStore("c")
	h.start("a1")
	h.write(10)
	h.waitUntilArchived("a1")
	h.stops["a1"]()
	h.rewind(0, 5)
	h.write(25)
	h.cluster.TruncateStore("a", 0)
	h.cluster.TruncateStore("c", 0)
	h.cluster.SetCut(func(store, _ string) bool { return store == "b" })
	h.start("a1")
	h.waitUntilArchived("a1", gap{0, entriesMissing, 11, 30, false})
	h.cluster.SetCut(nil)
	missing := gap{0, entriesMissing, 11, 30, true}
	h.waitUntilArchived("a1", missing)
	h.write(5)
	require.NotEmpty(t, h.waitUntilArchived("a1", missing).GetAlarms())
	h.waitUntilAlarm("a1", vaultv1.AlarmType_ALARM_TYPE_FORK)

	h.requireRecovery(1 << 32)
	_, err := h.getClient("a1").OpenEpoch(t.Context(), &vaultv1.OpenEpochRequest{Shards: []uint32{0}})
	require.NoError(t, err)
	h.cutFeed(cutEverything, "a1")
	h.write(5)
	h.cluster.SetCut(nil)
	h.waitUntil("a1", func(t assert.TestingT, status *vaultv1.GetStatusResponse) { assert.Empty(t, status.GetAlarms()) })
}

func TestCopiesWithDifferentHistoriesRaiseAnAlarm(t *testing.T) {
	h := prepareHarness(t, testShardCount, "a1", "b1")
	h.start("a1")
	h.write(10)
	h.waitUntilArchived("a1")
	h.stops["a1"]()
	h.rewind(0, 5)
	h.write(15)
	h.start("b1")
	h.waitUntilArchived("b1")
	h.cluster.SetCut(cutEverything)
	h.start("a1")
	h.waitUntilAlarm("a1", vaultv1.AlarmType_ALARM_TYPE_FORK)
	h.waitUntilAlarm("b1", vaultv1.AlarmType_ALARM_TYPE_FORK)
}

func (h *harness) listSegments(name string) []string {
	paths, err := filepath.Glob(filepath.Join(h.configs[name].DataDirectory, "objects", "shard-0000", "segments", "*", "*"))
	require.NoError(h, err)
	return paths
}

func (h *harness) countDamage(name string) (online, offline int) {
	offlineResponse, err := vault.VerifyOffline(h.Context(), h.configs[name])
	require.NoError(h, err)
	onlineResponse, err := h.getClient(name).Verify(h.Context(), &vaultv1.VerifyRequest{}, grpc.WaitForReady(true))
	require.NoError(h, err)
	return len(onlineResponse.GetShards()[0].GetDamage()), len(offlineResponse.GetShards()[0].GetDamage())
}

func TestDamageIsRepairedFromAnotherCopy(t *testing.T) {
	h := prepareHarness(t, testShardCount, "a1", "b1")
	h.write(10)
	h.cluster.Truncate(0)
	h.start("a1")
	h.start("b1")
	initial := gap{0, entriesMissing, 1, 10, true}
	h.waitUntilArchived("a1", initial)
	h.waitUntilArchived("b1", initial)
	h.write(10)
	h.waitUntilArchived("b1", initial)
	h.waitUntilArchived("a1", initial)
	h.stops["a1"]()
	h.cluster.Truncate(0)
	h.start("a1")

	segments := h.listSegments("a1")
	require.NoError(t, os.Remove(segments[0]))
	require.NoError(t, os.Truncate(segments[1], 700))
	online, offline := h.countDamage("a1")
	require.Equal(t, []int{2, 2}, []int{online, offline})
	h.waitUntilArchived("a1", initial)
	online, offline = h.countDamage("a1")
	require.Zero(t, online+offline)
}

func TestDamageIsFoundAndRepairedWithoutAnOperator(t *testing.T) {
	h := newHarness(t, "a1")
	h.writeSegment(10, "a1")
	h.writeSegment(10, "a1")
	require.NoError(t, os.Remove(h.listSegments("a1")[0]))
	require.Eventually(t, func() bool {
		h.clock.Advance(time.Hour)
		response, err := vault.VerifyOffline(t.Context(), h.configs["a1"])
		return err == nil && len(response.GetShards()[0].GetDamage())+len(response.GetShards()[0].GetGaps()) == 0
	}, waitTimeout, 20*time.Millisecond)
}

func TestMissingSegmentIsAnExactOpenGapUntilItReturns(t *testing.T) {
	h := newHarness(t, "a1")
	for range 3 {
		h.writeSegment(10, "a1")
	}
	h.cluster.Truncate(0)
	segments := h.listSegments("a1")
	require.Len(t, segments, 3)
	hiddenPath := filepath.Join(t.TempDir(), "segment")
	require.NoError(t, os.Rename(segments[1], hiddenPath))
	h.countDamage("a1")
	h.waitUntil("a1", func(t assert.TestingT, status *vaultv1.GetStatusResponse) {
		assert.Equal(t, []gap{{0, entriesMissing, 11, 20, false}, {0, imageMissing, 21, 30, false}}, listGaps(status))
		// A restarted node reports no shard before its first poll of the stores.
		if assert.NotEmpty(t, status.GetShards()) {
			assert.Len(t, status.GetShards()[0].GetRestorableIntervals(), 2)
		}
	})
	require.NoError(t, os.Rename(hiddenPath, segments[1]))
	h.waitUntilRestorableFromStart("a1")
}

func (h *harness) waitUntilRestorableFromStart(name string) {
	h.waitUntil(name, func(t assert.TestingT, status *vaultv1.GetStatusResponse) {
		if assert.Empty(t, listGaps(status)) && assert.Len(t, status.GetRestorableIntervals(), 1) {
			assert.Equal(t, h.getCommitTime(0, 1), status.GetShards()[0].GetRestorableIntervals()[0].GetStart().AsTime().UnixNano())
		}
	})
}

func TestEmptyDiskIsRefilledFromAnotherCopy(t *testing.T) {
	h := newHarness(t, "a1", "b1")
	h.write(100)
	h.waitUntilArchived("b1")
	h.stops["a1"]()
	h.cluster.Truncate(0)
	require.NoError(t, os.RemoveAll(h.configs["a1"].DataDirectory))
	h.start("a1")
	h.waitUntilArchived("a1")
}

func TestCopyWithoutAnyEntryReportsGapsAtOnce(t *testing.T) {
	h := prepareHarness(t, testShardCount, "a1")
	h.write(10)
	h.configs["a1"].MinimumFreeSpace = 1 << 20 * config.TiB
	h.start("a1")
	status := h.waitUntil("a1", func(t assert.TestingT, status *vaultv1.GetStatusResponse) {
		assert.Len(t, status.GetShards(), testShardCount)
	})
	require.Equal(t, []gap{{0, feedBehind, 1, 0, false}, {1, feedBehind, 1, 0, false}}, listGaps(status))
}

func TestFullDiskIsReportedAndNothingIsAcknowledged(t *testing.T) {
	h := newHarness(t, "a1")
	h.write(10)
	h.waitUntilArchived("a1")
	h.stops["a1"]()
	h.configs["a1"].MinimumFreeSpace = 1 << 20 * config.TiB
	h.write(10)
	h.start("a1")
	status := h.waitUntilAlarm("a1", vaultv1.AlarmType_ALARM_TYPE_DISK_FULL)
	require.EqualValues(t, 10, status.GetShards()[0].GetArchivedSequence())
	require.Len(t, status.GetRestorableIntervals(), 1)
	require.LessOrEqual(t, h.cluster.GetAcknowledged("a", "a", 0), uint64(10))
}

func TestNodeBuildsImagesAndExpiresHistory(t *testing.T) {
	h := newHarness(t, "a1")
	h.writeSegment(10, "a1")
	h.waitUntilArchived("a1")
	first := h.listSegments("a1")[0]
	h.clock.Advance(24 * time.Hour)
	require.Eventually(t, func() bool {
		h.clock.Advance(15 * 24 * time.Hour)
		return !slices.Contains(h.listSegments("a1"), first)
	}, waitTimeout, 100*time.Millisecond)
	h.write(1)
	require.Equal(t, h.getCommitTime(0, 10), h.waitUntilArchived("a1").GetShards()[0].GetRestorableIntervals()[0].GetStart().AsTime().UnixNano())
}
