package vault_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/devtools/knownbug"
	"github.com/tessaly/registry/internal/vault/history/historytest"
	"github.com/tessaly/registry/internal/vault/keyring"
	"github.com/tessaly/registry/internal/vault/retention"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// readNewestManifest returns the newest manifest of a node's shard 0, and its path.
func (h *harness) readNewestManifest(name string) (*vaultpb.Manifest, string) {
	paths, err := filepath.Glob(filepath.Join(h.configs[name].DataDirectory, "objects/shard-0000/manifests/*/*"))
	require.NoError(h, err)
	encoded, err := os.ReadFile(paths[len(paths)-1])
	require.NoError(h, err)
	envelope, manifest := new(vaultpb.SignedManifest), new(vaultpb.Manifest)
	require.NoError(h, envelope.UnmarshalVT(encoded[1:]))
	require.NoError(h, manifest.UnmarshalVT(envelope.GetManifest()))
	return manifest, paths[len(paths)-1]
}

// writeImportedBase gives a node that has never run an image of shard 0's head with extraRows.
func (h *harness) writeImportedBase(name string, extraRows ...*logentry.Row) {
	archive := h.openArchive(name)
	require.NoError(h, archive.Initialize(h.Context(), historytest.ClusterID, testShardCount))
	h.cluster.UseLog(0, func(log *historytest.Log) {
		require.NoError(h, archive.ListShards()[0].AddHeadImage(h.Context(), log.GetHead(), func(yield func([]*logentry.Row, error) bool) {
			yield(append(log.ComputeRows(log.GetHead().GetSequence()), extraRows...), nil)
		}))
	})
	require.NoError(h, archive.Close())
	h.cluster.Truncate(0)
}

// writeUncheckedBase is writeImportedBase, signed as an earlier release signed the images that it built.
func (h *harness) writeUncheckedBase(name string, extraRows ...*logentry.Row) {
	h.writeImportedBase(name, extraRows...)
	manifest, path := h.readNewestManifest(name)
	manifest.State.Images[1].Imported = false
	body, err := manifest.MarshalVT()
	require.NoError(h, err)
	keys, err := keyring.Load(h.configs[name].KeysFile)
	require.NoError(h, err)
	signature, err := keys.Sign(append([]byte("tessaly manifest 1\x00"), body...))
	require.NoError(h, err)
	encoded, err := (&vaultpb.SignedManifest{Manifest: body, Signature: signature}).MarshalVT()
	require.NoError(h, err)
	require.NoError(h, os.Remove(path))
	require.NoError(h, os.WriteFile(path, append([]byte{1}, encoded...), 0o600))
}

func (h *harness) waitUntilImagesAreChecked(name string) {
	h.waitUntil(name, func(t assert.TestingT, _ *vaultv1.GetStatusResponse) {
		h.clock.Advance(100 * time.Millisecond)
		manifest, _ := h.readNewestManifest(name)
		assert.Len(t, manifest.GetState().GetImages(), 2)
		for _, image := range manifest.GetState().GetImages() {
			assert.False(t, retention.NeedsCheck(image))
		}
	})
}

var wrongRow = &logentry.Row{Key: plantedKey, Value: []byte{1}}

func TestWrongImageWhoseEarlierHistoryIsGoneIsNotRead(t *testing.T) {
	for _, names := range [][]string{{"a1"}, {"a1", "b1"}, {"a1", "b1", "c1"}} {
		t.Run(fmt.Sprint("copy_count=", len(names)), func(t *testing.T) {
			h := prepareHarness(t, testShardCount, names...)
			h.write(40)
			h.writeUncheckedBase("a1", wrongRow)
			for _, name := range names[1:] {
				h.writeUncheckedBase(name)
			}
			h.write(10)
			for _, step := range []func(string){h.start, h.waitUntilImagesAreChecked, h.requireArchivedStates} {
				for _, name := range names {
					step(name)
				}
			}
		})
	}
}

func TestRightImageOfTheOnlyCopyStays(t *testing.T) {
	h := prepareHarness(t, testShardCount, "a1")
	h.write(40)
	h.writeUncheckedBase("a1")
	h.write(10)
	h.start("a1")
	h.waitUntilImagesAreChecked("a1")
	require.True(t, h.openFirstShard("a1").IsRestorable(40))
}

// startWithOverwrittenWrongRow returns a function that plans a restore to a time at which the first node has a wrong row. The
// stores' state cannot show that row.
func startWithOverwrittenWrongRow(t *testing.T, names ...string) (h *harness, planRestore func() error) {
	h = prepareHarness(t, testShardCount, names...)
	h.write(40)
	h.writeUncheckedBase(names[0], wrongRow)
	for _, name := range names[1:] {
		h.writeUncheckedBase(name)
	}
	h.addMutation(&logentry.Mutation{Type: logentry.MutationType_MUTATION_TYPE_DELETE, Key: plantedKey})
	for _, name := range names {
		h.start(name)
	}
	specification := &tessalyv1.RestoreSpecification{Range: &tessalyv1.KeyRange{Prefix: "unused/"}, TargetTime: timestamppb.New(time.Unix(0, h.getCommitTime(0, 40)))}
	return h, func() error {
		_, err := vaultv1.NewRestoreServiceClient(h.connections[names[0]]).PlanRestore(t.Context(), &vaultv1.PlanRestoreRequest{Specification: specification})
		return err
	}
}

func TestImageThatAnotherCopyContradictsServesNoRestore(t *testing.T) {
	h, planRestore := startWithOverwrittenWrongRow(t, "a1", "b1")
	h.waitUntilAlarm("a1", vaultv1.AlarmType_ALARM_TYPE_MAINTENANCE_FAILING)
	require.ErrorContains(t, planRestore(), "another copy contradicts")
}

// An earlier release has refilled b1 from a1.
func TestWrongImageIsNotConfirmedByACopyOfItself(t *testing.T) {
	h := prepareHarness(t, testShardCount, "a1", "b1")
	h.write(40)
	h.writeUncheckedBase("a1", wrongRow)
	h.writeImportedBase("b1", wrongRow)
	h.write(10)
	h.start("a1")
	h.start("b1")
	h.waitUntilImagesAreChecked("a1")
	_, isFound, err := h.openFirstShard("a1").GetVersion(t.Context(), plantedKey, 40)
	require.NoError(t, err)
	knownbug.ExpectFailure(t, func(expected assert.TestingT) { assert.False(expected, isFound) })
}

func TestOnlyCopyFindsAWrongRowThatWasOverwrittenSince(t *testing.T) {
	h, _ := startWithOverwrittenWrongRow(t, "a1")
	h.waitUntilImagesAreChecked("a1")
	_, isFound, err := h.openFirstShard("a1").GetVersion(t.Context(), plantedKey, 40)
	require.NoError(t, err)
	knownbug.ExpectFailure(t, func(expected assert.TestingT) { assert.False(expected, isFound) })
}
