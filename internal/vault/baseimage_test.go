package vault_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/history/historytest"
	"github.com/tessaly/registry/internal/vault/keyring"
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

// writeFirstImage gives a node that has never run an image of shard 0's head. extraRows replace the rows with their keys,
// and one without a value removes its row.
func (h *harness) writeFirstImage(name string, extraRows []*logentry.Row) {
	archive := h.openArchive(name)
	require.NoError(h, archive.Initialize(h.Context(), historytest.ClusterID, testShardCount))
	h.cluster.UseLog(0, func(log *historytest.Log) {
		require.NoError(h, archive.ListShards()[0].AddHeadImage(h.Context(), historytest.NewCheckedImage(log.GetHead(), func(yield func([]*logentry.Row, error) bool) {
			yield(append(slices.DeleteFunc(log.ComputeRows(log.GetHead().GetSequence()), func(row *logentry.Row) bool {
				return slices.ContainsFunc(extraRows, func(extra *logentry.Row) bool { return bytes.Equal(extra.GetKey(), row.GetKey()) })
			}), slices.DeleteFunc(slices.Clone(extraRows), func(extra *logentry.Row) bool { return extra.GetValue() == nil })...), nil)
		})))
	})
	require.NoError(h, archive.Close())
	h.cluster.Truncate(0)
}

// writeUncheckedBase is writeFirstImage, signed as an earlier release signed the images that it built.
func (h *harness) writeUncheckedBase(name string, extraRows ...*logentry.Row) {
	h.writeFirstImage(name, extraRows)
	h.editFirstImage(name, func(image *vaultpb.Image) { image.Checked, image.Imported = false, false })
}

func (h *harness) editFirstImage(name string, edit func(*vaultpb.Image)) {
	manifest, path := h.readNewestManifest(name)
	edit(manifest.GetState().GetImages()[1])
	h.replaceManifest(name, manifest, path)
}

// replaceManifest signs an edited result of readNewestManifest.
func (h *harness) replaceManifest(name string, manifest *vaultpb.Manifest, path string) {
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

var wrongRow = &logentry.Row{Key: plantedKey, Value: []byte{1}}

// planRestore plans a restore to the commit time of shard 0's entry at sequence.
func (h *harness) planRestore(name string, sequence uint64, request *vaultv1.PlanRestoreRequest) error {
	request.Specification = &tessalyv1.RestoreSpecification{
		Range: &tessalyv1.KeyRange{Prefix: "unused/"}, TargetTime: timestamppb.New(time.Unix(0, h.getCommitTime(0, sequence))),
	}
	_, err := vaultv1.NewRestoreServiceClient(h.connections[name]).PlanRestore(h.Context(), request)
	return err
}

// waitUntilUnverified waits until the copy reports the times from the entry at first to just before that at end, and no others.
func (h *harness) waitUntilUnverified(name string, first, end uint64) {
	expected := [][2]int64{{h.getCommitTime(0, first), h.getCommitTime(0, end) - 1}}
	h.waitUntil(name, func(t assert.TestingT, status *vaultv1.GetStatusResponse) {
		var actual [][2]int64
		for _, interval := range status.GetUnverifiedIntervals() {
			actual = append(actual, [2]int64{interval.GetStart().AsTime().UnixNano(), interval.GetEnd().AsTime().UnixNano()})
		}
		assert.Equal(t, expected, actual)
	})
}

// The vault treats a right and a wrong image alike, because an overwritten wrong row leaves no evidence.
func TestHistoryOnAnUncheckedImageIsKeptAndUnverified(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		extraRows  []*logentry.Row
		deletedKey []byte
	}{
		"right image":           {nil, plantedKey},
		"wrong row":             {[]*logentry.Row{wrongRow}, logentry.NameKey(logentry.KindAccount, "absent")},
		"overwritten wrong row": {[]*logentry.Row{wrongRow}, plantedKey},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := prepareHarness(t, testShardCount, "a1")
			h.write(40)
			h.writeUncheckedBase("a1", test.extraRows...)
			h.clock.Advance(time.Millisecond)
			h.addMutation(&logentry.Mutation{Type: logentry.MutationType_MUTATION_TYPE_DELETE, Key: test.deletedKey})
			h.write(9)
			h.start("a1")
			h.waitUntilUnverified("a1", 40, 50)
			h.write(2)
			h.waitUntil("a1", func(t assert.TestingT, _ *vaultv1.GetStatusResponse) {
				assert.NoError(t, h.planRestore("a1", 50, &vaultv1.PlanRestoreRequest{}))
			})
			for _, sequence := range []uint64{40, 49} {
				require.ErrorContains(t, h.planRestore("a1", sequence, &vaultv1.PlanRestoreRequest{}), "is unverified")
			}
			require.NoError(t, h.planRestore("a1", 40, &vaultv1.PlanRestoreRequest{AllowUncheckedImage: true}))
			shard := h.openFirstShard("a1")
			h.cluster.UseLog(0, func(log *historytest.Log) {
				require.Equal(t, log.ComputeState(50), historytest.ReadState(t, shard, 50))
			})
		})
	}
}

func TestUnverifiedHeadRaisesAnAlarmUntilTwoStoresSendAnImage(t *testing.T) {
	t.Parallel()
	h := prepareHarness(t, testShardCount, "a1")
	h.write(40)
	h.writeUncheckedBase("a1")
	h.write(10)
	h.cluster.SetCut(func(store, _ string) bool { return store == "b" })
	h.start("a1")
	h.waitUntil("a1", func(t assert.TestingT, status *vaultv1.GetStatusResponse) {
		assert.Contains(t, fmt.Sprint(status.GetAlarms()), "until two stores")
	})
	h.cluster.SetCut(nil)
	h.waitUntilUnverified("a1", 40, 50)
}
