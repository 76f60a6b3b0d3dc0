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

// writeImportedBase is writeFirstImage, signed as an earlier release signed the images that it took from another copy.
func (h *harness) writeImportedBase(name string, extraRows ...*logentry.Row) {
	h.writeFirstImage(name, extraRows)
	h.editFirstImage(name, func(image *vaultpb.Image) { image.Checked = false })
}

// writeUncheckedBase is writeFirstImage, signed as an earlier release signed the images that it built.
func (h *harness) writeUncheckedBase(name string, extraRows ...*logentry.Row) {
	h.writeFirstImage(name, extraRows)
	h.editFirstImage(name, func(image *vaultpb.Image) { image.Checked, image.Imported = false, false })
}

func (h *harness) editFirstImage(name string, edit func(*vaultpb.Image)) {
	manifest, path := h.readNewestManifest(name)
	edit(manifest.GetState().GetImages()[1])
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

// startWithOverwrittenWrongRow gives the first node a wrong row at sequence 40, which the stores' state cannot show.
func startWithOverwrittenWrongRow(t *testing.T, names ...string) *harness {
	h := prepareHarness(t, testShardCount, names...)
	h.write(40)
	h.writeUncheckedBase(names[0], wrongRow)
	for _, name := range names[1:] {
		h.writeUncheckedBase(name)
	}
	h.addMutation(&logentry.Mutation{Type: logentry.MutationType_MUTATION_TYPE_DELETE, Key: plantedKey})
	for _, name := range names {
		h.start(name)
	}
	return h
}

// planRestore plans a restore to the commit time of shard 0's entry at sequence.
func (h *harness) planRestore(name string, sequence uint64) error {
	specification := &tessalyv1.RestoreSpecification{Range: &tessalyv1.KeyRange{Prefix: "unused/"}, TargetTime: timestamppb.New(time.Unix(0, h.getCommitTime(0, sequence)))}
	_, err := vaultv1.NewRestoreServiceClient(h.connections[name]).PlanRestore(h.Context(), &vaultv1.PlanRestoreRequest{Specification: specification})
	return err
}

func (h *harness) waitUntilPlanSucceeds(name string, sequence uint64) {
	h.waitUntil(name, func(t assert.TestingT, _ *vaultv1.GetStatusResponse) {
		h.clock.Advance(100 * time.Millisecond)
		assert.NoError(t, h.planRestore(name, sequence))
	})
}

// A majority decides nothing, since two copies can have one origin.
func TestImageThatAnotherCopyContradictsServesNoRestore(t *testing.T) {
	t.Parallel()
	for _, names := range [][]string{{"a1", "b1"}, {"a1", "b1", "c1"}} {
		t.Run(fmt.Sprint("copy_count=", len(names)), func(t *testing.T) {
			h := startWithOverwrittenWrongRow(t, names...)
			for _, name := range names {
				h.waitUntilAlarm(name, vaultv1.AlarmType_ALARM_TYPE_MAINTENANCE_FAILING)
				require.ErrorContains(t, h.planRestore(name, 40), "another copy contradicts")
			}
			// The stores have confirmed the later states.
			h.write(2)
			h.waitUntilPlanSucceeds("a1", 42)
		})
	}
}

// An earlier release has refilled b1 from a1.
func TestWrongImageIsNotConfirmedByACopyOfItself(t *testing.T) {
	t.Parallel()
	for _, names := range [][]string{{"a1", "b1"}, {"a1", "b1", "c1"}} {
		t.Run(fmt.Sprint("copy_count=", len(names)), func(t *testing.T) {
			h := prepareHarness(t, testShardCount, names...)
			h.write(40)
			h.writeUncheckedBase("a1", wrongRow)
			h.writeImportedBase("b1", wrongRow)
			for _, name := range names[2:] {
				h.writeUncheckedBase(name)
			}
			h.write(10)
			steps := []func(string){h.start, h.waitUntilImagesAreChecked, h.requireArchivedStates}
			if slices.Contains(names, "c1") {
				steps = slices.Insert(steps, 1, func(name string) { h.waitUntilPlanSucceeds(name, 40) })
			}
			for _, step := range steps {
				for _, name := range names {
					step(name)
				}
			}
		})
	}
}

func TestImageServesNoRestoreBeforeItsCheck(t *testing.T) {
	t.Parallel()
	h := prepareHarness(t, testShardCount, "a1")
	h.write(40)
	h.writeUncheckedBase("a1")
	h.write(10)
	h.cluster.SetCut(func(store, _ string) bool { return store == "b" })
	h.start("a1")
	h.waitUntilArchived("a1", gap{0, entriesMissing, 1, 40, false})
	require.ErrorContains(t, h.planRestore("a1", 45), "still comparing")
	h.cluster.SetCut(nil)
	h.waitUntilPlanSucceeds("a1", 45)
}

// putAccount commits an account row on shard 0, and returns it.
func (h *harness) putAccount(name string, sequence uint64) *logentry.Row {
	value, err := (&logentry.AccountRow{Uid: 1, Revision: sequence}).MarshalVT()
	require.NoError(h, err)
	row := &logentry.Row{Key: logentry.NameKey(logentry.KindAccount, name), Value: value}
	h.addMutation(&logentry.Mutation{Key: row.GetKey(), Value: value})
	return row
}

func TestWrongImageBeforeAGapIsFoundByTheRevisionsAfterIt(t *testing.T) {
	t.Parallel()
	names := []string{"a1", "b1", "c1"}
	h := prepareHarness(t, testShardCount, names...)
	outdated := h.putAccount("updated", 1)
	h.putAccount("updated", 2)
	h.write(38)
	h.writeUncheckedBase("a1", outdated)
	h.writeImportedBase("b1", outdated)
	h.writeUncheckedBase("c1")
	h.write(10)
	h.cluster.Truncate(0)
	for _, name := range names {
		h.start(name)
	}
	h.waitUntilPlanSucceeds("c1", 40)
	for _, name := range names[:2] {
		h.waitUntilImagesAreChecked(name)
	}
	for _, name := range names {
		h.requireArchivedStates(name)
	}
}

func TestOnlyCopyFindsAWrongRowThatWasOverwrittenSince(t *testing.T) {
	h := startWithOverwrittenWrongRow(t, "a1")
	h.waitUntilImagesAreChecked("a1")
	_, isFound, err := h.openFirstShard("a1").GetVersion(t.Context(), plantedKey, 40)
	require.NoError(t, err)
	knownbug.ExpectFailure(t, func(expected assert.TestingT) { assert.False(expected, isFound) })
}

func TestOnlyCopyFindsAMissingAccountThatWasUpdatedSince(t *testing.T) {
	h := prepareHarness(t, testShardCount, "a1")
	missing := h.putAccount("missing", 1)
	h.write(39)
	h.writeUncheckedBase("a1", &logentry.Row{Key: missing.GetKey()})
	h.clock.Advance(time.Second)
	h.cluster.UseLog(0, func(log *historytest.Log) {
		log.Add(&logentry.Entry{
			CommitTime: h.clock.Now().UnixNano(), Mutations: []*logentry.Mutation{{Key: missing.GetKey(), Value: missing.GetValue()}},
			Operations: []*logentry.OperationRecord{{Type: logentry.OperationType_OPERATION_TYPE_UPDATE_ACCOUNT, Name: "missing", MutationCount: 1}},
		})
	})
	h.start("a1")
	h.waitUntilImagesAreChecked("a1")
	require.False(t, h.openFirstShard("a1").IsRestorable(40), "a restore to sequence=40 would delete the account")
}

func TestCheckThatKeepsWaitingRaisesAnAlarm(t *testing.T) {
	h := prepareHarness(t, testShardCount, "a1")
	h.write(40)
	h.writeUncheckedBase("a1")
	h.cluster.SetCut(func(store, _ string) bool { return store == "b" })
	h.start("a1")
	h.waitUntil("a1", func(t assert.TestingT, status *vaultv1.GetStatusResponse) {
		h.clock.Advance(time.Minute)
		assert.Contains(t, fmt.Sprint(status.GetAlarms()), "waits for two stores")
	})
}
