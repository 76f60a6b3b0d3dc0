package history_test

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/vault/objectstore"
)

// replaceChain closes the archive, and replaces its objects with those of another node that has archived the log up
// to each of sequences as one segment.
func (f *fixture) replaceChain(sequences ...uint64) {
	f.close()
	other := &fixture{TB: f.TB, options: withDirectory(f.options, "/other"), log: f.log}
	require.NoError(f, f.options.FS.RemoveAll("/objects"))
	other.options.Store = objectstore.NewDirectory(f.options.FS, "/objects")
	other.open()
	for _, sequence := range sequences {
		require.NoError(f, other.shard.Append(f.Context(), f.log.Entries[other.shard.GetHead().GetSequence():sequence]))
		require.NoError(f, other.shard.Finalize(f.Context()))
	}
	other.close()
	f.options.Store = other.options.Store
}

func TestShardThatReturnsWithAnotherChainIsIndexedAgain(t *testing.T) {
	for _, sequences := range [][]uint64{{60}, {50, 60}, {40, 50, 60}} {
		t.Run(fmt.Sprint("segment_count=", len(sequences)), func(t *testing.T) {
			f := newFixture(t, 1)
			f.write(10)
			f.write(10)
			f.generate(40)
			f.replaceChain(sequences...)
			f.open()
			for sequence := range uint64(60) {
				f.requireState(sequence + 1)
			}
			f.write(1)
			f.requireIntact()
		})
	}
}

func TestOtherChainWithLessHistoryNeedsAcceptance(t *testing.T) {
	for _, sequences := range [][]uint64{{15}, {5, 15}, {5, 8, 15}} {
		f := newFixture(t, 1)
		f.write(10)
		f.write(10)
		f.replaceChain(sequences...)
		require.ErrorContains(t, f.tryOpen(f.options), "--accept-lost-manifests")
		f.options.AcceptsLostManifests = true
		f.open()
		f.requireState(15)
		// The accepted loss is damage until it is refilled.
		for _, gap := range f.shard.ListGaps() {
			require.NotEmpty(t, f.verifyOffline().Damage)
			f.backfill(gap)
		}
		f.requireIntact()
	}
}

func TestIndexOfAnEarlierReleaseIsRebuiltOnlyIfItSkippedASegment(t *testing.T) {
	f := newFixture(t, 1)
	f.write(10)
	require.NoError(t, f.shard.SetIndexedManifestNumber(4))
	f.close()
	_, err := vfs.Clone(f.options.FS, f.options.FS, "/data/index", "/stale-index")
	require.NoError(t, err)
	f.open()
	f.write(20)
	f.write(1)

	// A rebuild would find the damage.
	require.NoError(t, f.shard.SetIndexedManifestNumber(4))
	f.flipByte(f.listFiles("segments")[0], 900)
	f.reopen()
	require.Empty(t, f.shard.ListGaps())
	f.flipByte(f.listFiles("segments")[0], 900)

	f.close()
	require.NoError(t, f.options.FS.RemoveAll("/data/index"))
	require.NoError(t, f.options.FS.Rename("/stale-index", "/data/index"))
	f.open()
	f.requireState(30)
}

func TestWrongImageOfAnEarlierReleaseIsNeverReadAndIsRebuilt(t *testing.T) {
	f := newFixture(t, 1)
	for _, stateSequence := range []uint64{20, 20, 45} {
		f.write(20)
		rows := f.log.ComputeRows(stateSequence)
		require.NoError(t, f.shard.WriteUncheckedImage(t.Context(), yieldOnce(rows)))
	}
	f.write(5)
	f.clock.Advance(15 * day)
	require.NoError(t, f.shard.EnforceRetention(t.Context()))
	for _, sequence := range []uint64{1, 40, 65} {
		f.requireState(sequence)
	}

	before := f.shard.GetState().GetImages()
	require.NoError(t, f.shard.CheckImages(t.Context()))
	require.Len(t, f.shard.GetState().GetImages(), len(before))
	for index, image := range f.shard.GetState().GetImages() {
		require.Equal(t, index < 2, image.GetId() == before[index].GetId(), "image_index=%d", index)
	}
	require.NoError(t, f.shard.EnforceRetention(t.Context()))
	require.False(t, f.shard.IsRestorable(59))
	for _, removed := range [][]string{nil, {"/data"}} {
		f.reopen(removed...)
		f.requireState(60)
		f.requireState(65)
		f.requireIntact()
	}
}
