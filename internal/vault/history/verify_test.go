package history_test

import (
	"bytes"
	"cmp"
	"fmt"
	"path"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/history/historytest"
	"github.com/tessaly/registry/internal/vault/keyring"
	"github.com/tessaly/registry/internal/vault/objectstore"
	"github.com/tessaly/registry/internal/vault/segment"
)

func (f *fixture) flipByte(path string, offset int) {
	content := f.readFile(path)
	content[offset] ^= 1
	f.writeFile(path, content)
}

func (f *fixture) verifyOffline() history.Verification {
	results, err := history.VerifyOffline(f.Context(), f.options)
	require.NoError(f, err)
	return results[0]
}

// TestDamageBecomesAnExactGap damages a history of three segments with ten entries each. The damage is found
// offline, then by either an online verification or an index rebuild, and a backfill repairs it.
func TestDamageBecomesAnExactGap(t *testing.T) {
	t.Parallel()
	remove := func(f *fixture, path string) { require.NoError(f, f.options.FS.Remove(path)) }
	for name, test := range map[string]struct {
		damage   func(f *fixture, segments, manifests []string)
		expected [2]uint64
	}{
		"ChangedSegmentByte":  {func(f *fixture, segments, _ []string) { f.flipByte(segments[1], 900) }, [2]uint64{11, 20}},
		"ChangedManifestByte": {func(f *fixture, _, manifests []string) { f.flipByte(manifests[2], 100) }, [2]uint64{11, 20}},
		"MissingFirstSegment": {func(f *fixture, segments, _ []string) { remove(f, segments[0]) }, [2]uint64{1, 10}},
		"MissingManifest":     {func(f *fixture, _, manifests []string) { remove(f, manifests[2]) }, [2]uint64{11, 20}},
		"ReorderedManifest":   {func(f *fixture, _, manifests []string) { f.writeFile(manifests[2], f.readFile(manifests[1])) }, [2]uint64{11, 20}},
		"TruncatedLastSegment": {func(f *fixture, segments, _ []string) {
			f.writeFile(segments[2], f.readFile(segments[2])[:2*segment.BlockSize])
		}, [2]uint64{21, 30}},
		"TruncatedChain": {func(f *fixture, segments, manifests []string) {
			for _, path := range append(segments[1:], manifests[2:]...) {
				remove(f, path)
			}
		}, [2]uint64{11, 30}},
	} {
		for _, rebuild := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/rebuild=%t", name, rebuild), func(t *testing.T) {
				f := newFixture(t, 1)
				for range 3 {
					f.write(10)
				}
				test.damage(f, f.listFiles("segments"), f.listFiles("manifests"))
				offline := f.verifyOffline()
				require.NotEmpty(t, offline.Damage)
				require.Equal(t, [][2]uint64{test.expected}, listGapBounds(offline.Gaps))

				if rebuild {
					f.options.AcceptsLostManifests = name == "TruncatedChain"
					f.reopen("/data/index")
				} else {
					online, err := f.archive.Verify(t.Context())
					require.NoError(t, err)
					require.Len(t, online[0].Damage, len(offline.Damage))
				}
				require.Equal(t, [][2]uint64{test.expected}, listGapBounds(f.shard.ListGaps()))
				require.False(t, f.shard.IsRestorable(30))

				f.backfill(f.shard.ListGaps()[0])
				checkActivity(f)
				for _, removed := range [][]string{nil, {"/data"}} {
					f.reopen(removed...)
					require.Empty(t, f.verifyOffline().Damage)
					require.Empty(t, f.shard.ListGaps())
					f.requireState(15)
					f.requireState(30)
					f.requireIntact()
				}
			})
		}
	}
}

func TestRotatingVerificationReachesEveryManifestAcrossRestarts(t *testing.T) {
	f := newFixture(t, 1)
	for range 3 {
		f.write(10)
	}
	segments := f.listFiles("segments")
	f.flipByte(segments[2], 900)
	// The first of the four manifests has no segment.
	for range 3 {
		require.NoError(t, f.shard.VerifyNext(t.Context(), 0.125))
		require.NoError(t, f.shard.VerifyNext(t.Context(), 0.125))
		require.Empty(t, f.shard.ListGaps())
	}
	require.NoError(t, f.shard.AddLegalHold(t.Context(), "fifth manifest"))
	f.reopen()
	require.NoError(t, f.shard.VerifyNext(t.Context(), 0.25))
	require.Equal(t, [][2]uint64{{21, 30}}, listGapBounds(f.shard.ListGaps()))

	f.flipByte(segments[0], 900)
	for range 2 {
		require.NoError(t, f.shard.VerifyNext(t.Context(), 1))
	}
	require.Equal(t, [][2]uint64{{1, 10}, {21, 30}}, listGapBounds(f.shard.ListGaps()))
}

func TestEveryChangedByteIsDetected(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.write(2)
	f.options.Directory = ""
	for _, path := range append(f.listFiles("segments"), f.listFiles("manifests")...) {
		for offset := range f.readFile(path) {
			f.flipByte(path, offset)
			require.NotEmpty(t, f.verifyOffline().Damage, "path=%s offset=%d", path, offset)
			f.flipByte(path, offset)
		}
	}
	require.Empty(t, f.verifyOffline().Damage)
}

func TestOfflineVerificationDetectsAMissingShard(t *testing.T) {
	options := historytest.NewOptions(t)
	historytest.OpenArchive(t, options, 2)
	require.NoError(t, options.FS.RemoveAll("/objects/shard-0000"))
	options.Store = objectstore.NewDirectory(options.FS, "/objects")
	results, err := history.VerifyOffline(t.Context(), withDirectory(options, ""))
	require.NoError(t, err)
	require.Len(t, results[0].Damage, 1)
	require.Empty(t, results[1].Damage)
}

func TestDamagedImageIsReplaced(t *testing.T) {
	f := newFixture(t, 1)
	f.skip(20)
	f.write(10)
	f.flipByte(f.listFiles("segments")[0], 600)
	_, err := f.archive.Verify(t.Context())
	require.NoError(t, err)
	require.Empty(t, f.shard.ListIntervals())
	require.Len(t, f.shard.ListUnbasedExtents(), 1)

	require.ErrorIs(t, f.shard.AddImage(t.Context(), historytest.NewCheckedImage(&logentry.Position{Sequence: 20}, yieldOnce(f.log.ComputeRows(20)))), history.ErrFork)
	require.NoError(t, f.shard.AddImage(t.Context(), historytest.NewCheckedImage(f.log.Positions[20], yieldOnce(f.log.ComputeRows(20)))))
	require.Empty(t, f.shard.ListUnbasedExtents())
	f.requireState(25)
	f.requireIntact()
}

func TestIndexIsNotTrustedOverSignedData(t *testing.T) {
	f := newFixture(t, 1)
	f.write(50)
	f.write(1)
	f.close()
	database, err := pebble.Open("/data/index", &pebble.Options{FS: f.options.FS})
	require.NoError(t, err)
	iterator, err := database.NewIter(nil)
	require.NoError(t, err)
	require.True(t, iterator.First())
	forgedKey, firstValue := bytes.Clone(iterator.Key()), bytes.Clone(iterator.Value())
	require.NoError(t, database.Delete(iterator.Key(), nil))
	require.True(t, iterator.Next())
	require.NoError(t, database.Set(iterator.Key(), firstValue, nil))
	require.NoError(t, iterator.Close())
	require.NoError(t, database.Set(append(forgedKey[:len(forgedKey)-1], forgedKey[len(forgedKey)-1]-2), firstValue, nil))
	require.NoError(t, database.Close())

	f.open()
	var readErr error
	for sequence := range uint64(50) {
		for _, err := range f.shard.ScanAllRows(t.Context(), sequence) {
			readErr = cmp.Or(readErr, err)
		}
	}
	require.ErrorIs(t, readErr, segment.ErrCorrupt)
	results, err := f.archive.Verify(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 4, results[0].RepairedIndexRecords, "expected two deletions and two insertions")
	for sequence := range uint64(50) {
		f.requireState(sequence)
	}
}

func TestNothingIsStoredInPlaintext(t *testing.T) {
	f := newFixture(t, 1)
	secret := []byte("the content of a document or row")
	entry := putDocument("a", secret, f.clock.Now())
	entry.Mutations = append(entry.Mutations, &logentry.Mutation{Key: logentry.NameKey(logentry.KindAccount, "a"), Value: secret})
	require.NoError(t, f.shard.Append(t.Context(), [][]byte{f.log.Add(entry)}))
	require.NoError(t, f.shard.Finalize(t.Context()))
	require.NoError(t, f.shard.BuildImage(t.Context()))
	f.close()
	paths := append(f.listFiles("segments"), f.listFiles("manifests")...)
	names, err := f.options.FS.List("/data/index")
	require.NoError(t, err)
	for _, name := range names {
		paths = append(paths, path.Join("/data/index", name))
	}
	digest := logentry.ComputeDigest(secret)
	for _, path := range paths {
		for _, plaintext := range [][]byte{secret, digest[:], []byte(entry.GetPrincipal())} {
			require.False(t, bytes.Contains(f.readFile(path), plaintext), "path=%s", path)
		}
	}
}

func TestRotatedAndEscrowedKeysReadAllHistory(t *testing.T) {
	f := newFixture(t, 1)
	f.write(10)
	original := f.options.Keys
	rotated, err := original.Rotate()
	require.NoError(t, err)
	f.options.Keys = rotated
	f.reopen()
	f.write(10)

	escrowFile := path.Join(t.TempDir(), "keys.json")
	require.NoError(t, rotated.Create(escrowFile))
	require.Error(t, original.Create(escrowFile))
	f.options.Keys, err = keyring.Load(escrowFile)
	require.NoError(t, err)
	f.reopen("/data")
	f.requireState(5)
	f.requireState(20)

	f.options.Keys = original
	require.NotEmpty(t, f.verifyOffline().Damage)
	_, err = history.Open(t.Context(), withDirectory(f.options, "/other"))
	require.ErrorContains(t, err, "key")
}

func withDirectory(options history.Options, directory string) history.Options {
	options.Directory = directory
	return options
}
