package vault_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/vault/retention"
)

func (h *harness) waitUntilPolicy(name string, expectedRetention time.Duration, expectedHolds ...string) {
	h.Helper()
	h.waitUntil(name, func(t assert.TestingT, status *vaultv1.GetStatusResponse) {
		assert.Len(t, status.GetShards(), testShardCount)
		for _, shard := range status.GetShards() {
			assert.Equal(t, expectedRetention, shard.GetRetention().AsDuration())
			assert.Equal(t, expectedHolds, shard.GetLegalHolds())
		}
	})
}

func (h *harness) restartEmpty(name string) {
	h.stops[name]()
	require.NoError(h, os.RemoveAll(h.configs[name].DataDirectory))
	h.start(name)
}

func TestEmptyNodeInheritsThePolicyOfItsOwnCopy(t *testing.T) {
	h := newHarness(t, "a1", "a2")
	h.write(1)
	h.waitUntilArchived("a1")
	_, err := h.getClient("a1").ExtendRetention(t.Context(), &vaultv1.ExtendRetentionRequest{Retention: durationpb.New(2 * retention.Minimum)})
	require.NoError(t, err)
	_, err = h.getClient("a1").AddLegalHold(t.Context(), &vaultv1.LegalHoldRequest{Name: "case"})
	require.NoError(t, err)
	h.restartEmpty("a2")
	h.waitUntilPolicy("a1", 2*retention.Minimum, "case")
}

func TestEmptyCopyExpiresNothingUntilItHasInheritedThePolicy(t *testing.T) {
	h := prepareHarness(t, testShardCount, "a1", "b1")
	h.configs["b1"].Retention.Duration = 2 * retention.Minimum
	h.start("b1")
	h.write(1)
	h.waitUntilArchived("b1")
	_, err := h.getClient("b1").AddLegalHold(t.Context(), &vaultv1.LegalHoldRequest{Name: "case"})
	require.NoError(t, err)
	h.stops["b1"]()

	h.start("a1")
	h.writeSegment(1, "a1")
	// One advance makes an image due, and a later one its expiry.
	status := h.waitUntil("a1", func(t assert.TestingT, status *vaultv1.GetStatusResponse) {
		if h.clock.Advance(retention.Minimum / 100); assert.NotEmpty(t, status.GetAlarms()) {
			assert.Contains(t, status.GetAlarms()[0].GetMessage(), "expiry waits for the retention and legal holds of nodes=[b1]")
		}
	})
	require.Equal(t, h.getCommitTime(0, 1), status.GetShards()[0].GetRestorableIntervals()[0].GetStart().AsTime().UnixNano())

	// A retention from the other copy's configuration is not inherited.
	h.start("b1")
	h.waitUntilPolicy("a1", retention.Minimum, "case")
}
