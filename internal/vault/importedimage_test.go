package vault_test

import (
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/history/historytest"
	"github.com/tessaly/registry/internal/vault/keyring"
	"github.com/tessaly/registry/internal/vault/objectstore"
)

// openFirstShard stops a node and opens its history of shard 0.
func (h *harness) openFirstShard(name string) *history.Shard {
	h.stops[name]()
	archive := h.openArchive(name)
	h.Cleanup(func() { require.NoError(h, archive.Close()) })
	return archive.ListShards()[0]
}

// openArchive opens the archive of a node that does not run.
func (h *harness) openArchive(name string) *history.Archive {
	node := h.configs[name]
	keys, err := keyring.Load(node.KeysFile)
	require.NoError(h, err)
	archive, err := history.Open(h.Context(), history.Options{
		Copy: node.GetSelf().Zone, Store: objectstore.NewDirectory(vfs.Default, filepath.Join(node.DataDirectory, "objects")),
		Keys: keys, FS: vfs.Default, Directory: node.DataDirectory, Clock: h.clock, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(h, err)
	return archive
}

var plantedKey = logentry.NameKey(logentry.KindAccount, "planted")

// addStore must precede the start of every vault node.
func (h *harness) addStore(name string) {
	listener := listen(h)
	h.cluster.Addresses[name] = listener.Addr().String()
	h.cluster.Serve(h, h.certificates.IssueCredentials(h, pki.Identity{Role: pki.RoleNode, Name: name}), listener)
}

// requireArchivedStates stops a node, and compares each restorable state of shard 0 with the log.
func (h *harness) requireArchivedStates(name string) {
	shard := h.openFirstShard(name)
	require.NotEmpty(h, shard.ListIntervals())
	for _, interval := range shard.ListIntervals() {
		for sequence := interval.FirstSequence; sequence <= interval.LastSequence; sequence++ {
			h.cluster.UseLog(0, func(log *historytest.Log) {
				require.True(h, maps.Equal(log.ComputeState(sequence), historytest.ReadState(h, shard, sequence)), "sequence=%d", sequence)
			})
		}
	}
}

func TestOneStoreCannotPlantARowThroughTheImageAfterAGap(t *testing.T) {
	for _, forger := range []string{"a", "b"} {
		for _, interveningEntryCount := range []int{0, 20} {
			t.Run(fmt.Sprintf("forger=%s,intervening_entry_count=%d", forger, interveningEntryCount), func(t *testing.T) {
				h := prepareHarness(t, testShardCount, "a1")
				h.addStore("c")
				h.write(40)
				h.cluster.Truncate(0)
				h.cluster.ForgeImageRows(forger, &logentry.Row{Key: plantedKey, Value: []byte{1}})
				h.cluster.SetAfterImage(func(log *historytest.Log) {
					for range interveningEntryCount {
						log.Add(historytest.GenerateEntry(h.random, h.clock.Now().UnixNano()))
					}
				})
				h.cluster.SetCut(func(store, _ string) bool { return store == "c" })
				h.start("a1")
				h.waitUntil("a1", func(t assert.TestingT, status *vaultv1.GetStatusResponse) {
					assert.Contains(t, fmt.Sprint(status.GetAlarms()), "different rows")
				})
				h.cluster.SetCut(nil)
				h.waitUntil("a1", func(t assert.TestingT, status *vaultv1.GetStatusResponse) {
					assert.NotEmpty(t, status.GetShards()[0].GetRestorableIntervals())
				})
				h.requireArchivedStates("a1")
			})
		}
	}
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
	require.Less(t, imageIDs[30], imageIDs[20])
}

func TestSkippedEpochsAreNoPermanentGapUntilEveryCopyHasAnswered(t *testing.T) {
	h := prepareHarness(t, testShardCount, "a1", "b1", "c1")
	h.write(10)
	h.start("a1")
	h.waitUntilArchived("a1")
	h.forkAndOpenEpoch(7, 11, "a1")
	h.forkAndOpenEpoch(8, 21, "a1")
	h.start("b1")
	h.waitUntilArchived("b1", gap{0, epochBoundary, 11, 20, true}, gap{0, epochBoundary, 21, 30, false})
	h.stops["b1"]()
	h.start("b1")
	h.start("c1")
	status := h.waitUntilArchived("b1", gap{0, epochBoundary, 11, 20, true}, gap{0, epochBoundary, 21, 30, true})
	require.EqualValues(t, 3, status.GetShards()[0].GetEpoch())
	h.requireArchivedStates("b1")
}
