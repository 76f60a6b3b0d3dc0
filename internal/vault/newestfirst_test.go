package vault_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/devtools/knownbug"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

const entriesPerDay = 30

// archiveDays gives node a1 the entries and an image of each day, and leaves it running. The stores keep none of them.
func (h *harness) archiveDays(dayCount int) {
	h.configs["a1"].ImageInterval.Duration = 1000 * time.Hour
	for range dayCount {
		h.write(entriesPerDay)
		h.start("a1")
		h.waitUntilArchived("a1")
		h.stops["a1"]()
		archive := h.openArchive("a1")
		for _, shard := range archive.ListShards() {
			require.NoError(h, shard.BuildImage(h.Context()))
		}
		require.NoError(h, archive.Close())
		h.clock.Advance(24 * time.Hour)
	}
	h.write(entriesPerDay)
	h.start("a1")
	h.waitUntilArchived("a1")
	for shard := range uint32(testShardCount) {
		h.cluster.Truncate(shard)
	}
}

// listRestorableDays returns, for each of the node's manifests of shard 0 that changes it, the first day from which the head's extent has an image.
func (h *harness) listRestorableDays(name string) (days []uint64) {
	paths, err := filepath.Glob(filepath.Join(h.configs[name].DataDirectory, "objects", "shard-0000", "manifests", "*", "*"))
	require.NoError(h, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(h, err)
		envelope, manifest := new(vaultpb.SignedManifest), new(vaultpb.Manifest)
		require.NoError(h, envelope.UnmarshalVT(content[1:]))
		require.NoError(h, manifest.UnmarshalVT(envelope.GetManifest()))
		extents, images := manifest.GetState().GetExtents(), manifest.GetState().GetImages()
		index := slices.IndexFunc(images, func(image *vaultpb.Image) bool {
			return image.GetPosition().GetSequence() >= extents[len(extents)-1].GetAfter().GetSequence()
		})
		days = append(days, images[index].GetPosition().GetSequence()/entriesPerDay)
	}
	return slices.Compact(days)
}

func TestEmptyCopyArchivesNewWritesFirstAndThenTheNewestHistory(t *testing.T) {
	h := prepareHarness(t, testShardCount, "a1", "b1")
	h.archiveDays(10)
	h.start("b1")
	h.waitUntilRestorableFromStart("b1")
	h.waitUntilArchived("b1")
	// The copy starts with the empty state, continues from the stores' image of day 11, and doubles its span with each image.
	require.Equal(t, []uint64{0, 11, 10, 9, 7, 3, 1, 0}, h.listRestorableDays("b1"))
	h.requireArchivedStates("b1")
}

func TestRefillOfTheNewestHistoryResumesAfterEachRestart(t *testing.T) {
	h := prepareHarness(t, testShardCount, "a1", "b1")
	h.archiveDays(10)
	for range 6 {
		changeCount := len(h.listRestorableDays("b1"))
		h.start("b1")
		require.Eventually(t, func() bool {
			days := h.listRestorableDays("b1")
			return len(days) > changeCount || len(days) > 1 && days[len(days)-1] == 0
		}, waitTimeout, time.Millisecond)
		h.stops["b1"]()
	}
	h.start("b1")
	h.waitUntilRestorableFromStart("b1")
	days := h.listRestorableDays("b1")
	slices.Reverse(days)
	require.True(t, slices.IsSorted(days[:len(days)-1]), "days=%v", days)
	h.requireArchivedStates("b1")
}

func TestRefilledCopyExpiresItsHistoryWithTheOthers(t *testing.T) {
	h := prepareHarness(t, testShardCount, "a1", "b1")
	h.archiveDays(10)
	h.start("b1")
	h.waitUntilRestorableFromStart("b1")
	_, err := h.getClient("a1").ConfirmClock(t.Context(), &vaultv1.ConfirmClockRequest{Time: timestamppb.New(h.clock.Now())})
	require.NoError(t, err)
	h.clock.Advance(10 * 24 * time.Hour)
	h.write(1)
	assertFirstDaysExpired := func(t assert.TestingT, status *vaultv1.GetStatusResponse) {
		intervals := status.GetShards()[0].GetRestorableIntervals()
		if assert.NotEmpty(t, intervals) {
			assert.Greater(t, intervals[0].GetStart().AsTime().UnixNano(), h.getCommitTime(0, 3*entriesPerDay))
		}
	}
	h.waitUntil("a1", assertFirstDaysExpired)
	// That is two periods of the maintenance.
	time.Sleep(240 * h.configs["b1"].FlushInterval.Duration)
	status := h.waitUntilArchived("b1")
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assertFirstDaysExpired(t, status) })
}
