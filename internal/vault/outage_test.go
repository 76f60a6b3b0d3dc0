package vault_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// startOutage archives ten entries on the named nodes, and stops them.
func (h *harness) startOutage(names ...string) {
	h.bootstrapShard()
	h.write(9)
	for _, name := range names {
		h.start(name)
		h.waitUntilArchived(name)
	}
	for _, name := range names {
		h.stops[name]()
	}
}

func (h *harness) waitUntilImageAfterGap(name string) {
	h.waitUntil(name, func(t assert.TestingT, status *vaultv1.GetStatusResponse) {
		assert.Len(t, status.GetRestorableIntervals(), 2)
	})
}

func TestEntriesAfterAnOutageDoNotWaitForTheImage(t *testing.T) {
	h := prepareHarness(t, testShardCount, "a1")
	h.startOutage("a1")
	h.write(10)
	h.cluster.TruncateStore("b", 0)
	h.write(5)
	h.cluster.TruncateStore("a", 0)
	h.write(5)
	h.cluster.PauseImages(true)
	h.start("a1")
	lost := gap{0, entriesMissing, 11, 20, true}
	for head := uint64(30); head < 60; head += 10 {
		h.waitUntilArchived("a1", lost, gap{0, imageMissing, 21, head, false})
		require.Eventually(t, func() bool { return h.cluster.GetAcknowledged("b", "a", 0) == head }, waitTimeout, 10*time.Millisecond)
		h.cluster.Truncate(0)
		h.write(10)
	}

	h.cluster.PauseImages(false)
	h.waitUntil("a1", func(t assert.TestingT, status *vaultv1.GetStatusResponse) {
		if assert.Len(t, status.GetGaps(), 2) {
			assert.Equal(t, lost, listGaps(status)[0])
			assert.True(t, status.GetGaps()[1].GetPermanent())
		}
		assert.Len(t, status.GetShards()[0].GetRestorableIntervals(), 2)
		assert.Empty(t, status.GetAlarms())
	})
	h.requireArchivedStates("a1")
}

func TestAlarmOfAnOutageEndsWhileTheImageIsTaken(t *testing.T) {
	h := newHarness(t, "a1")
	h.write(10)
	h.waitUntilArchived("a1")
	h.cluster.SetCut(cutEverything)
	h.waitUntil("a1", func(t assert.TestingT, status *vaultv1.GetStatusResponse) {
		assert.Equal(t, testShardCount, strings.Count(fmt.Sprint(status.GetAlarms()), "no reachable store"))
	})
	h.write(20)
	h.cluster.Truncate(0)
	h.cluster.PauseImages(true)
	h.cluster.SetCut(nil)
	h.waitUntil("a1", func(t assert.TestingT, status *vaultv1.GetStatusResponse) { assert.Empty(t, status.GetAlarms()) })
}

func TestOtherHistoryIsAForkAlthoughTheStoresHaveEntriesAfterTheGap(t *testing.T) {
	for name, replaceHistory := range map[string]func(*harness){
		"new cluster": (*harness).bootstrapShard,
		"new epoch":   func(h *harness) { h.write(5); h.cluster.StartEpoch(h.clock.Now().Add(time.Millisecond)) },
	} {
		t.Run(name, func(t *testing.T) {
			h := prepareHarness(t, testShardCount, "a1")
			h.startOutage("a1")
			replaceHistory(h)
			h.write(20)
			h.cluster.Truncate(0)
			h.write(5)
			h.cluster.PauseImages(true)
			h.start("a1")
			require.EqualValues(t, 10, h.waitUntilAlarm("a1", vaultv1.AlarmType_ALARM_TYPE_FORK).GetShards()[0].GetArchivedSequence())
		})
	}
}

func TestEveryRunThatOneStoreOrCopyHasIsArchived(t *testing.T) {
	for _, isStoreLate := range []bool{false, true} {
		t.Run(fmt.Sprint("is_store_late=", isStoreLate), func(t *testing.T) {
			h := prepareHarness(t, testShardCount, "a1", "b1")
			h.addStore("c")
			h.startOutage("a1", "b1")
			h.write(50)
			h.cluster.SetHoles("a", func(sequence uint64) bool { return sequence <= 50 })
			h.cluster.SetHoles("b", func(sequence uint64) bool { return sequence <= 50 })
			h.cluster.SetHoles("c", func(sequence uint64) bool { return sequence <= 20 || 30 < sequence && sequence <= 50 })
			h.cluster.SetCut(func(store, _ string) bool { return isStoreLate && store == "c" })
			h.start("a1")
			if isStoreLate {
				// The image waits 3 s for the silent store. A step above openGapThreshold would add a gap.
				h.waitUntilArchived("a1", gap{0, entriesMissing, 11, 50, false}, gap{0, imageMissing, 51, 60, false})
				h.clock.Advance(3 * time.Second)
			}
			h.waitUntilImageAfterGap("a1")
			h.cluster.SetCut(nil)
			listExpectedGaps := func(isPermanent bool) []gap {
				return []gap{{0, entriesMissing, 11, 20, isPermanent}, {0, imageMissing, 21, 30, isPermanent}, {0, entriesMissing, 31, 50, isPermanent}, {0, imageMissing, 51, 60, isPermanent}}
			}
			h.waitUntilArchived("a1", listExpectedGaps(false)...)
			h.cluster.Truncate(0)
			h.start("b1")
			h.waitUntilArchived("b1", listExpectedGaps(true)...)
		})
	}
}

func TestGapThatALateStoreClosesCostsNoImage(t *testing.T) {
	h := prepareHarness(t, testShardCount, "a1")
	h.addStore("c")
	h.startOutage("a1")
	h.write(50)
	for _, store := range []string{"a", "b"} {
		h.cluster.SetHoles(store, func(sequence uint64) bool { return sequence <= 50 })
	}
	h.cluster.SetCut(func(store, _ string) bool { return store == "c" })
	h.start("a1")
	h.waitUntilArchived("a1", gap{0, entriesMissing, 11, 50, false}, gap{0, imageMissing, 51, 60, false})
	require.Never(t, func() bool {
		status, err := h.getClient("a1").GetStatus(t.Context(), &vaultv1.GetStatusRequest{})
		return err == nil && len(status.GetRestorableIntervals()) > 1
	}, 500*time.Millisecond, 10*time.Millisecond)
	h.cluster.SetCut(nil)
	h.waitUntilArchived("a1")
	require.False(t, slices.ContainsFunc(h.openFirstShard("a1").GetState().GetImages(), (*vaultpb.Image).GetImported))
}

func TestOneGapCostsACopyOneImage(t *testing.T) {
	h := prepareHarness(t, testShardCount, "a1", "b1")
	h.startOutage("a1", "b1")
	h.write(10)
	h.cluster.Truncate(0)
	h.write(10)
	h.start("a1")
	h.waitUntilArchived("a1", gap{0, entriesMissing, 11, 20, false}, gap{0, imageMissing, 21, 30, false})
	h.waitUntilImageAfterGap("a1")
	h.stops["a1"]()
	h.write(10)
	h.start("b1")
	h.waitUntilImageAfterGap("b1")
	h.start("a1")
	expectedGaps := []gap{{0, entriesMissing, 11, 20, true}, {0, imageMissing, 21, 40, true}}
	h.waitUntilArchived("b1", expectedGaps...)
	require.Never(t, func() bool {
		status, err := h.getClient("b1").GetStatus(t.Context(), &vaultv1.GetStatusRequest{})
		return err == nil && !slices.Equal(listGaps(status), expectedGaps)
	}, 500*time.Millisecond, 10*time.Millisecond)
	require.Len(t, slices.DeleteFunc(slices.Clone(h.openFirstShard("b1").GetState().GetImages()), func(image *vaultpb.Image) bool { return !image.GetImported() }), 1)
}
