package history_test

import (
	"context"
	"fmt"
	"path"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/history/historytest"
	"github.com/tessaly/registry/internal/vault/objectstore"
)

// hideFiles moves paths out of the object store until the returned function is called.
func (f *fixture) hideFiles(paths ...string) (restoreFiles func()) {
	for _, hidden := range paths {
		require.NoError(f, f.options.FS.Rename(hidden, "/"+path.Base(hidden)))
	}
	return func() {
		for _, hidden := range paths {
			require.NoError(f, f.options.FS.Rename("/"+path.Base(hidden), hidden))
		}
	}
}

// signLosses verifies the archive, and does what ingest does if no store and no other copy can fill a gap.
func (f *fixture) signLosses() {
	_, err := f.archive.Verify(f.Context())
	require.NoError(f, err)
	require.NoError(f, f.shard.RetryLostObjects(f.Context()))
	for _, gap := range f.shard.ListGaps() {
		if !gap.Permanent {
			require.NoError(f, f.shard.MarkGapPermanent(f.Context(), gap))
		}
	}
}

// requireRecovered retries the lost objects, and requires every state from firstSequence on, also from a new index.
func (f *fixture) requireRecovered(firstSequence uint64) {
	require.NoError(f, f.shard.RetryLostObjects(f.Context()))
	for range 2 {
		for sequence := firstSequence; sequence <= f.log.GetHead().GetSequence(); sequence++ {
			f.requireState(sequence)
		}
		f.requireIntact()
		f.reopen("/data")
	}
}

func TestFailedReadIsAnOpenGapUntilTheObjectIsReadable(t *testing.T) {
	t.Parallel()
	for _, readErr := range []error{syscall.EIO, syscall.EACCES, syscall.ESTALE, syscall.ENOENT, context.DeadlineExceeded} {
		for kind, index := range map[string]int{"segments": 1, "manifests": 2} {
			t.Run(fmt.Sprint(kind, "/", readErr), func(t *testing.T) {
				f, setInjector := newFaultyFixture(t)
				for range 3 {
					f.write(10)
				}
				failing := f.listFiles(kind)[index]
				setInjector(func(operation errorfs.Op) error {
					if operation.Kind == errorfs.OpOpen && operation.Path == failing {
						return readErr
					}
					return nil
				})
				f.signLosses()
				require.Equal(t, [][2]uint64{{11, 20}}, listGapBounds(f.shard.ListGaps()))
				require.Empty(t, f.shard.GetState().GetPermanentGaps())
				f.reopen("/data")
				setInjector(nil)
				f.requireRecovered(1)
				require.Len(t, f.listFiles("segments"), 3)
				checkActivity(f)
			})
		}
	}
}

func TestPermanentGapClosesWhenTheSignedBytesReturn(t *testing.T) {
	f := newFixture(t, 1)
	for range 3 {
		f.write(10)
	}
	damaged := f.listFiles("segments")[1]
	for range 2 {
		f.flipByte(damaged, 900)
		f.signLosses()
		require.True(t, f.shard.ListGaps()[0].Permanent)

		// An earlier release left this state after a failed read.
		restoreFiles := f.hideFiles(damaged)
		f.signLosses()
		require.False(t, f.shard.ListGaps()[0].Permanent)
		restoreFiles()

		f.flipByte(damaged, 900)
		f.requireRecovered(1)
	}
}

func TestMissingManifestKeepsOnlyItsOwnGapOpen(t *testing.T) {
	f := newFixture(t, 1)
	f.skip(10)
	f.write(10)
	f.write(10)
	manifests := f.listFiles("manifests")
	f.write(10)
	f.skip(10)
	f.hideFiles(manifests[len(manifests)-1])
	f.signLosses()
	gaps := f.shard.ListGaps()
	require.Equal(t, [][2]uint64{{1, 10}, {21, 30}, {41, 50}}, listGapBounds(gaps))
	require.Equal(t, []bool{true, false, true}, []bool{gaps[0].Permanent, gaps[1].Permanent, gaps[2].Permanent})
}

// Random objects of a history that starts at an image are missing for a time, in which other sources fill parts of the gaps.
func TestAnyLostObjectsAreRecovered(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			f := newFixture(t, seed)
			f.skip(10)
			for index := range 4 {
				if f.write(10); index == 1 {
					require.NoError(t, f.shard.BuildImage(t.Context()))
				}
			}
			paths := slices.DeleteFunc(append(f.listFiles("segments"), f.listFiles("manifests")...), func(string) bool { return f.random.IntN(2) == 0 })
			f.random.Shuffle(len(paths), func(left, right int) { paths[left], paths[right] = paths[right], paths[left] })
			restoreFirstHalf, restoreSecondHalf := f.hideFiles(paths[:len(paths)/2]...), f.hideFiles(paths[len(paths)/2:]...)
			f.signLosses()
			for _, gap := range f.shard.ListGaps()[1:] {
				switch after, last := gap.After.GetSequence(), gap.Last.GetSequence(); f.random.IntN(4) {
				case 0:
					require.NoError(t, f.shard.Backfill(t.Context(), after, yieldOnce(f.log.Entries[after:after+3])))
				case 1:
					require.NoError(t, f.shard.BackfillEnd(t.Context(), after, yieldOnce(f.log.Entries[last-3:last])))
				case 2:
					image := historytest.NewCheckedImage(f.log.Positions[after+5], yieldOnce(f.log.ComputeRows(after+5)))
					require.NoError(t, f.shard.AddImage(t.Context(), image))
				}
			}
			if f.write(5); seed%2 == 0 {
				f.reopen("/data")
			}
			restoreFirstHalf()
			f.signLosses()
			for _, gap := range f.shard.ListGaps()[1:] {
				require.False(t, gap.Permanent, "gap=%v", gap)
			}
			restoreSecondHalf()
			f.requireRecovered(10)
		})
	}
}

// A node without its data directory cannot read its newest manifest, and continues from an image after it.
func TestSkippedManifestFillsAGapButNoEpochBoundary(t *testing.T) {
	for _, opensEpoch := range []bool{false, true} {
		f := newFixture(t, 1)
		f.write(10)
		f.write(10)
		newest := f.listFiles("manifests")[2]
		f.flipByte(newest, 100)
		f.reopen("/data")
		if opensEpoch {
			require.NoError(t, f.shard.OpenEpoch(t.Context(), "operator"))
		}
		f.skip(0)
		f.flipByte(newest, 100)
		require.NoError(t, f.shard.RetryLostObjects(t.Context()))
		if opensEpoch {
			require.Equal(t, [][2]uint64{{11, 20}}, listGapBounds(f.shard.ListGaps()))
			require.True(t, f.shard.ListGaps()[0].Permanent)
		} else {
			f.requireRecovered(1)
		}
	}
}

func TestRecoveredSegmentIsIndexedAfterAPowerLoss(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	f := newFixture(t, 1, useFileSystem(fileSystem))
	f.write(10)
	f.write(10)
	restoreFiles := f.hideFiles(f.listFiles("segments")[0])
	f.reopen("/data")
	f.reopen()
	restoreFiles()
	require.NoError(t, f.shard.RetryLostObjects(t.Context()))
	f.write(1)

	recovered := newFixture(t, 1, useFileSystem(fileSystem.CrashClone(vfs.CrashCloneCfg{})), f.shareKeys)
	recovered.log = f.log
	recovered.requireState(5)
	recovered.requireIntact()
}

func (f *fixture) shareKeys(options *history.Options) { options.Keys = f.options.Keys }

func TestAcceptedLossOfManifestsCarriesNoOtherLossIntoAnIntactStore(t *testing.T) {
	f := newFixture(t, 1)
	f.skip(10)
	f.write(10)
	intact := f.options.Store
	_, err := vfs.Clone(f.options.FS, f.options.FS, "/objects/shard-0000/manifests", "/incomplete/shard-0000/manifests")
	require.NoError(t, err)
	f.options.Store = objectstore.NewDirectory(f.options.FS, "/incomplete")
	f.reopen()
	f.signLosses()
	require.Empty(t, f.shard.ListIntervals())
	require.NoError(t, f.shard.AddLegalHold(t.Context(), "case"))
	f.write(10)

	f.options.Store, f.options.AcceptsLostManifests = intact, true
	f.reopen()
	require.Equal(t, [][2]uint64{{1, 10}, {21, 30}}, listGapBounds(f.shard.ListGaps()))
	require.Equal(t, []string{"case"}, f.shard.GetState().GetLegalHolds())
	f.requireState(15)
	f.backfill(f.shard.ListGaps()[1])
	f.requireRecovered(10)
}

func TestHoldReachesASegmentWhoseManifestWasMissingForATime(t *testing.T) {
	f, _, store := newUnreadableFixture(t)
	require.NoError(t, f.shard.AddLegalHold(t.Context(), "case"))
	restoreFiles := f.hideFiles(f.listFiles("manifests")[1])
	require.ErrorIs(t, f.shard.ApplyLegalHolds(t.Context()), objectstore.ErrNotFound)
	restoreFiles()
	require.NoError(t, f.shard.ApplyLegalHolds(t.Context()))
	require.True(t, store.holds[f.listFiles("segments")[0]])
}

func TestUnreadableManifestOfNeededEntriesDoesNotExpire(t *testing.T) {
	f := newFixture(t, 1)
	f.write(10)
	f.write(10)
	// The image of sequence 10 follows the manifest of the entries after it, as when building it takes long.
	restoreSegment := f.hideFiles(f.listFiles("segments")[0])
	f.signLosses()
	require.NoError(t, f.shard.AddImage(t.Context(), historytest.NewCheckedImage(f.log.Positions[10], yieldOnce(f.log.ComputeRows(10)))))
	restoreManifest := f.hideFiles(f.listFiles("manifests")[2])
	f.signLosses()
	f.clock.Advance(15 * day)
	require.NoError(t, f.shard.EnforceRetention(t.Context()))
	require.EqualValues(t, 3, f.shard.GetState().GetFirstManifest())
	restoreSegment()
	restoreManifest()
	f.requireRecovered(10)
}

// The lost manifest is the one that has opened the gap. Its image is replaced.
func TestGapThatPrecededALossIsNoDamage(t *testing.T) {
	f := newFixture(t, 1)
	f.write(10)
	f.skip(10)
	manifests, position := f.listFiles("manifests"), f.log.GetHead()
	f.write(10)
	f.hideFiles(manifests[len(manifests)-1])
	f.signLosses()
	if !f.shard.IsRestorable(position.GetSequence()) {
		require.NoError(t, f.shard.AddImage(t.Context(), historytest.NewCheckedImage(position, yieldOnce(f.log.ComputeRows(position.GetSequence())))))
	}
	require.Equal(t, [][2]uint64{{11, 20}}, listGapBounds(f.shard.ListGaps()))
	f.requireIntact()
}
