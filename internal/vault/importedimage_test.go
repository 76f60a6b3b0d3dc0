package vault_test

import (
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/devtools/knownbug"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/keyring"
	"github.com/tessaly/registry/internal/vault/objectstore"
)

// openFirstShard stops a node and opens its history of shard 0.
func (h *harness) openFirstShard(name string) *history.Shard {
	h.stops[name]()
	node := h.configs[name]
	keys, err := keyring.Load(node.KeysFile)
	require.NoError(h, err)
	archive, err := history.Open(h.Context(), history.Options{
		Copy: node.GetSelf().Zone, Store: objectstore.NewDirectory(vfs.Default, filepath.Join(node.DataDirectory, "objects")),
		Keys: keys, FS: vfs.Default, Directory: node.DataDirectory, Clock: h.clock, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(h, err)
	h.Cleanup(func() { require.NoError(h, archive.Close()) })
	return archive.ListShards()[0]
}

func TestOneStoreCannotPlantARowThroughTheImageAfterAGap(t *testing.T) {
	h := prepareHarness(t, testShardCount, "a1")
	h.write(10)
	h.cluster.Truncate(0)
	value, err := (&logentry.AccountRow{Uid: 1, CreatedSequence: 1}).MarshalVT()
	require.NoError(t, err)
	planted := &logentry.Row{Key: logentry.NameKey(logentry.KindAccount, "planted"), Value: value}
	h.cluster.ForgeImageRows("a", planted)
	h.start("a1")
	h.waitUntilArchived("a1", gap{0, entriesMissing, 1, 10, true})

	shard, isPlanted := h.openFirstShard("a1"), false
	if shard.IsRestorable(10) {
		_, isPlanted, err = shard.GetVersion(t.Context(), planted.GetKey(), 10)
		require.NoError(t, err)
	}
	knownbug.ExpectFailure(t, func(expected assert.TestingT) { assert.False(expected, isPlanted) })
}

func TestEmptyCopyArchivesTheNewestEpochFirst(t *testing.T) {
	h := prepareHarness(t, testShardCount, "a1", "b1")
	h.write(10)
	h.start("a1")
	h.waitUntilArchived("a1")
	h.forkAndOpenEpoch(7, 11, "a1")
	h.forkAndOpenEpoch(8, 21, "a1")
	h.start("b1")
	h.waitUntilArchived("b1", gap{0, epochBoundary, 11, 20, true}, gap{0, epochBoundary, 21, 30, true})

	// Image IDs increase in the order of writing.
	imageIDs := map[uint64]uint64{}
	for _, image := range h.openFirstShard("b1").GetState().GetImages() {
		imageIDs[image.GetPosition().GetSequence()] = image.GetId()
	}
	require.NotContains(t, []uint64{imageIDs[20], imageIDs[30]}, uint64(0))
	knownbug.ExpectFailure(t, func(expected assert.TestingT) { assert.Less(expected, imageIDs[30], imageIDs[20]) })
}
