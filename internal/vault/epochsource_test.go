package vault_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/devtools/knownbug"
	"github.com/tessaly/registry/internal/vault/history/historytest"
)

// No store may fill an epoch boundary, so the entries before the epoch's source must be a gap of their own.
func TestEntriesBeforeAnEpochAreAGapAlthoughNoStoreHasTheLastOne(t *testing.T) {
	h := prepareHarness(t, testShardCount, "a1")
	h.write(10)
	h.start("a1")
	h.waitUntilArchived("a1")
	h.stops["a1"]()
	h.write(10)
	source := new(logentry.HistoryEnd)
	h.cluster.UseLog(0, func(log *historytest.Log) { source.Position = log.GetHead() })
	value, err := (&logentry.RecoveryRow{Epoch: 7, StartSequence: 21, SourceEnd: source}).MarshalVT()
	require.NoError(t, err)
	h.addMutation(&logentry.Mutation{Key: logentry.SingletonKey(logentry.KindRecovery), Value: value})
	h.cluster.Truncate(0)
	h.start("a1")
	h.waitUntilAlarm("a1", vaultv1.AlarmType_ALARM_TYPE_FORK)
	_, err = h.getClient("a1").OpenEpoch(t.Context(), &vaultv1.OpenEpochRequest{Shards: []uint32{0}})
	require.NoError(t, err)
	h.waitUntil("a1", func(t assert.TestingT, status *vaultv1.GetStatusResponse) {
		assert.EqualValues(t, 2, status.GetShards()[0].GetEpoch())
	})

	status, err := h.getClient("a1").GetStatus(t.Context(), new(vaultv1.GetStatusRequest))
	require.NoError(t, err)
	gaps := status.GetGaps()
	require.NotEmpty(t, gaps)
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, entriesMissing, gaps[0].GetReason()) })
}
