package vault_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/history/historytest"
)

const epochBoundary = vaultv1.GapReason_GAP_REASON_EPOCH_BOUNDARY

// addMutation commits an entry with one mutation on shard 0.
func (h *harness) addMutation(mutation *logentry.Mutation) {
	h.clock.Advance(time.Second)
	h.cluster.UseLog(0, func(log *historytest.Log) {
		log.Add(&logentry.Entry{CommitTime: h.clock.Now().UnixNano(), Mutations: []*logentry.Mutation{mutation}})
	})
}

func (h *harness) bootstrapShard() {
	h.rewind(0, 0)
	h.addMutation(logentry.NewOriginMutation(h.clock.Now().UnixNano()))
}

func (h *harness) startEpoch(epoch, startSequence uint64) {
	value, err := (&logentry.RecoveryRow{Epoch: epoch, StartSequence: startSequence}).MarshalVT()
	require.NoError(h, err)
	h.addMutation(&logentry.Mutation{Key: logentry.SingletonKey(logentry.KindRecovery), Value: value})
	h.cluster.SetEpoch(0, epoch)
}

// requireRecovery expects that a1 refuses to open an epoch of shard 0, and then starts a recovery in one entry.
func (h *harness) requireRecovery(startSequence uint64) {
	_, err := h.getClient("a1").OpenEpoch(h.Context(), &vaultv1.OpenEpochRequest{Shards: []uint32{0}})
	require.ErrorContains(h, err, "tessaly recovery force")
	h.startEpoch(9, startSequence)
}

func TestEpochThatWasOpenedBeforeAForkWasKnownDoesNotAcceptIt(t *testing.T) {
	h := prepareHarness(t, testShardCount, "a1")
	h.bootstrapShard()
	h.write(10)
	h.start("a1")
	h.waitUntilArchived("a1")
	_, err := h.getClient("a1").OpenEpoch(t.Context(), &vaultv1.OpenEpochRequest{Shards: []uint32{0}})
	require.NoError(t, err)
	h.stops["a1"]()
	h.bootstrapShard()
	h.write(30)
	h.cluster.Truncate(0)
	h.start("a1")
	require.EqualValues(t, 11, h.waitUntilAlarm("a1", vaultv1.AlarmType_ALARM_TYPE_FORK).GetShards()[0].GetArchivedSequence())
}

func TestClusterBehindTheArchiveWithOtherEntriesIsAFork(t *testing.T) {
	h := newHarness(t, "a1")
	h.write(20)
	h.waitUntilArchived("a1")
	h.stops["a1"]()
	h.rewind(0, 5)
	h.write(5)
	h.cluster.ClearAcknowledgements()
	h.start("a1")
	h.waitUntilAlarm("a1", vaultv1.AlarmType_ALARM_TYPE_FORK)
	require.Eventually(t, func() bool { return h.cluster.GetAcknowledged("a", "a", 1) == 25 }, waitTimeout, 10*time.Millisecond)
	require.Zero(t, h.cluster.GetAcknowledged("a", "a", 0), "the store must keep the entries that the vault lacks")
}

func TestOtherHistoryWithATruncatedLogIsAFork(t *testing.T) {
	for name, histories := range map[string]struct {
		archived, other func(*harness)
		isRecovered     bool
	}{
		"new cluster":                       {(*harness).bootstrapShard, (*harness).bootstrapShard, false},
		"new cluster after one without row": {func(h *harness) { h.write(1) }, (*harness).bootstrapShard, false},
		"first epoch":                       {(*harness).bootstrapShard, func(h *harness) { h.rewind(0, 5); h.startEpoch(7, 1<<32) }, true},
		"later epoch":                       {func(h *harness) { h.startEpoch(6, 1) }, func(h *harness) { h.startEpoch(7, 12) }, true},
		"earlier epoch":                     {func(h *harness) { h.startEpoch(6, 0) }, func(h *harness) { h.rewind(0, 0); h.startEpoch(5, 1) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			h := prepareHarness(t, testShardCount, "a1")
			histories.archived(h)
			h.write(10)
			h.start("a1")
			h.waitUntilArchived("a1")
			h.stops["a1"]()
			histories.other(h)
			h.write(30)
			h.cluster.Truncate(0)
			h.start("a1")
			status := h.waitUntilAlarm("a1", vaultv1.AlarmType_ALARM_TYPE_FORK)
			require.EqualValues(t, 11, status.GetShards()[0].GetArchivedSequence())
			if !histories.isRecovered {
				h.requireRecovery(32)
			}

			_, err := h.getClient("a1").OpenEpoch(t.Context(), &vaultv1.OpenEpochRequest{Shards: []uint32{0}})
			require.NoError(t, err)
			h.waitUntil("a1", func(t assert.TestingT, status *vaultv1.GetStatusResponse) {
				assert.Empty(t, status.GetAlarms())
				assert.EqualValues(t, 2, status.GetShards()[0].GetEpoch())
			})
		})
	}
}

func TestCopyCrossesAnEpochThatWasOpenedOnAnother(t *testing.T) {
	h := prepareHarness(t, testShardCount, "a1", "b1", "c1")
	h.write(10)
	for _, name := range []string{"a1", "b1"} {
		h.start(name)
		h.waitUntilArchived(name)
		h.stops[name]()
	}
	h.startEpoch(7, 11)
	h.write(9)
	h.cluster.Truncate(0)
	// An empty copy has nothing that the stores could contradict, so its history is no approval.
	h.start("c1")
	h.waitUntilArchived("c1", gap{0, entriesMissing, 1, 20, false})
	for _, name := range []string{"a1", "b1"} {
		h.start(name)
		h.waitUntilAlarm(name, vaultv1.AlarmType_ALARM_TYPE_FORK)
	}

	_, err := h.getClient("a1").OpenEpoch(t.Context(), &vaultv1.OpenEpochRequest{Shards: []uint32{0}})
	require.NoError(t, err)
	h.waitUntilArchived("b1", gap{0, epochBoundary, 11, 20, true})
	h.write(5)
	h.waitUntilArchived("a1", gap{0, epochBoundary, 11, 20, true})
	require.Empty(t, h.waitUntilArchived("b1", gap{0, epochBoundary, 11, 20, true}).GetAlarms())
}

// forkAndOpenEpoch starts an epoch on shard 0 while the named nodes are stopped, and opens it on each of them.
func (h *harness) forkAndOpenEpoch(epoch, startSequence uint64, names ...string) {
	for _, name := range names {
		h.stops[name]()
	}
	h.startEpoch(epoch, startSequence)
	h.write(9)
	h.cluster.Truncate(0)
	for _, name := range names {
		h.start(name)
		h.waitUntilAlarm(name, vaultv1.AlarmType_ALARM_TYPE_FORK)
		_, err := h.getClient(name).OpenEpoch(h.Context(), &vaultv1.OpenEpochRequest{Shards: []uint32{0}})
		require.NoError(h, err)
		h.waitUntil(name, func(t assert.TestingT, status *vaultv1.GetStatusResponse) { assert.Empty(t, status.GetAlarms()) })
	}
}

func TestOpenedEpochOutlastsTheReplacementOfEveryCopy(t *testing.T) {
	h := prepareHarness(t, testShardCount, "a1", "b1")
	h.write(10)
	h.start("a1")
	h.waitUntilArchived("a1")
	h.forkAndOpenEpoch(7, 11, "a1")
	h.start("b1")
	expectedGap := gap{0, epochBoundary, 11, 20, true}
	h.waitUntilArchived("b1", expectedGap)

	h.stops["a1"]()
	require.NoError(t, os.RemoveAll(h.configs["a1"].DataDirectory))
	h.start("a1")
	status := h.waitUntilArchived("a1", expectedGap)
	require.Empty(t, status.GetAlarms())
	require.EqualValues(t, 2, status.GetShards()[0].GetEpoch())
}

func TestEpochBoundaryShrinksToWhatNoCopyHas(t *testing.T) {
	h := prepareHarness(t, testShardCount, "a1", "b1")
	h.write(10)
	for _, name := range []string{"a1", "b1"} {
		h.start(name)
		h.waitUntilArchived(name)
	}
	h.stops["b1"]()
	h.write(10)
	h.waitUntilArchived("a1")
	h.forkAndOpenEpoch(7, 21, "a1")
	h.write(10)
	h.waitUntilArchived("a1", gap{0, epochBoundary, 21, 30, true})
	h.stops["a1"]()
	h.forkAndOpenEpoch(8, 41, "b1")
	h.waitUntilArchived("b1", gap{0, epochBoundary, 11, 50, true})

	h.start("a1")
	h.waitUntil("b1", func(t assert.TestingT, status *vaultv1.GetStatusResponse) {
		// Permanent gaps are retried by the clock.
		h.write(1)
		assert.Equal(t, []gap{{0, epochBoundary, 21, 30, true}, {0, epochBoundary, 41, 50, true}}, listGaps(status))
	})
}

func TestTruncatedLogOfTheSameClusterAndEpochIsAGap(t *testing.T) {
	h := prepareHarness(t, testShardCount, "a1")
	h.bootstrapShard()
	h.startEpoch(7, 1)
	h.write(8)
	h.start("a1")
	h.waitUntilArchived("a1")
	h.stops["a1"]()
	h.write(10)
	h.cluster.Truncate(0)
	h.start("a1")
	require.Empty(t, h.waitUntilArchived("a1", gap{0, entriesMissing, 11, 20, true}).GetAlarms())
}

func TestOneStoreCannotDecideTheShardCount(t *testing.T) {
	h := prepareHarness(t, testShardCount, "a1")
	h.cluster.SetReportedShardCount("a", 200)
	h.start("a1")
	status := h.waitUntil("a1", func(t assert.TestingT, status *vaultv1.GetStatusResponse) {
		assert.True(t, status.GetShardCount() > 0 || len(status.GetAlarms()) > 0)
	})
	require.Zero(t, status.GetShardCount())

	h.cluster.SetReportedShardCount("a", testShardCount)
	h.write(1)
	require.EqualValues(t, testShardCount, h.waitUntilArchived("a1").GetShardCount())
}

func TestClusterWithAnotherShardCountIsAFork(t *testing.T) {
	h := newHarness(t, "a1")
	h.write(1)
	h.waitUntilArchived("a1")
	h.cluster.SetReportedShardCount("a", 3)
	h.cluster.SetReportedShardCount("b", 3)
	h.waitUntilAlarm("a1", vaultv1.AlarmType_ALARM_TYPE_FORK)
}

func TestOpeningAnEpochWithoutAForkLosesNoEntry(t *testing.T) {
	h := newHarness(t, "a1")
	h.write(10)
	h.waitUntilArchived("a1")
	_, err := h.getClient("a1").OpenEpoch(t.Context(), &vaultv1.OpenEpochRequest{})
	require.NoError(t, err)
	h.write(10)
	status := h.waitUntil("a1", func(t assert.TestingT, status *vaultv1.GetStatusResponse) {
		assert.Empty(t, status.GetAlarms())
		assert.EqualValues(t, 20, status.GetShards()[0].GetArchivedSequence())
	})
	require.Empty(t, status.GetGaps())
	require.EqualValues(t, 1, status.GetShards()[0].GetEpoch())
}
