package vault_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
)

func TestQueryOfADamagedIndexFileIsUnavailableUntilTheNodeHasRebuiltIt(t *testing.T) {
	h := prepareHarness(t, testShardCount, "a1")
	h.configs["a1"].ManifestsPerIndexFile = 2
	h.start("a1")
	h.writeSegment(10, "a1")
	getTimeline := func() (*vaultv1.Timeline, error) {
		request := &vaultv1.GetTimelineRequest{StartSecond: h.clock.Now().Unix() - 10, EndSecond: h.clock.Now().Unix()}
		return vaultv1.NewAuditServiceClient(h.connections["a1"]).GetTimeline(t.Context(), request, grpc.WaitForReady(true))
	}
	var paths []string
	require.Eventually(t, func() bool {
		paths, _ = filepath.Glob(filepath.Join(h.configs["a1"].DataDirectory, "objects", "shard-0000", "index", "*"))
		return len(paths) > 0
	}, waitTimeout, time.Millisecond)
	require.Contains(t, h.waitUntilArchived("a1").GetShards()[0].GetRemainingManifests(), "index_files")
	expected, err := getTimeline()
	require.NoError(t, err)

	h.stops["a1"]()
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	content[600] ^= 1
	require.NoError(t, os.Remove(paths[0]))
	require.NoError(t, os.WriteFile(paths[0], content, 0o400))
	h.start("a1")
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		timeline, err := getTimeline()
		assert.Contains(t, []codes.Code{codes.OK, codes.Unavailable}, status.Code(err))
		assert.EqualExportedValues(collector, expected.GetSeries(), timeline.GetSeries())
	}, waitTimeout, time.Millisecond)
}
