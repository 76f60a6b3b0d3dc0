package history_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/objectstore"
)

// tryOpen returns the error of opening the closed archive with other options, and closes it again.
func (f *fixture) tryOpen(options history.Options) error {
	archive, err := history.Open(f.Context(), options)
	if err == nil {
		require.NoError(f, archive.Close())
	}
	return err
}

// An unmounted volume and a mistyped prefix both look like an empty object store.
func TestEmptyObjectStoreIsNotSignedAsLostHistory(t *testing.T) {
	f := newFixture(t, 1)
	f.write(10)
	f.close()
	misconfigured := f.options
	misconfigured.Store = objectstore.NewDirectory(f.options.FS, "/unmounted")
	err := f.tryOpen(misconfigured)

	f.open()
	require.Empty(t, listGapBounds(f.shard.ListGaps()))
	f.requireState(10)
	require.ErrorContains(t, err, "the object store has no manifest")
}

func TestOlderCopyBelowTheMountPointIsNotSignedAsLostHistory(t *testing.T) {
	f := newFixture(t, 1)
	f.write(10)
	_, err := vfs.Clone(f.options.FS, f.options.FS, "/objects", "/older")
	require.NoError(t, err)
	f.write(10)
	f.close()
	unmounted := f.options
	unmounted.Store = objectstore.NewDirectory(f.options.FS, "/older")
	err = f.tryOpen(unmounted)

	f.open()
	f.requireState(20)
	f.requireIntact()
	require.ErrorContains(t, err, "--accept-lost-manifests")
}

func TestOutdatedKeyringDoesNotDiscardTheOpenSegment(t *testing.T) {
	f := newFixture(t, 1)
	f.write(10)
	outdated := f.options
	var err error
	f.options.Keys, err = f.options.Keys.Rotate()
	require.NoError(t, err)
	f.reopen()
	require.NoError(t, f.shard.Append(t.Context(), f.generate(10)))
	f.close()
	err = f.tryOpen(outdated)

	f.open()
	require.EqualValues(t, 20, f.shard.GetHead().GetSequence())
	f.requireState(20)
	require.ErrorContains(t, err, "key that the keyring lacks")
}

func TestVolumeUnmountedUnderARunningNodeIsNotSignedAsLostHistory(t *testing.T) {
	f := newFixture(t, 1)
	f.write(10)
	require.NoError(t, f.options.FS.Rename("/objects", "/detached"))
	require.NoError(t, f.options.FS.MkdirAll("/objects", 0o700))
	require.NoError(t, f.shard.Append(t.Context(), f.generate(10)))
	finalizeErr := f.shard.Finalize(t.Context())
	_, verifyErr := f.archive.Verify(t.Context())
	require.Empty(t, listGapBounds(f.shard.ListGaps()))
	require.ErrorContains(t, finalizeErr, "check its mount")
	require.ErrorContains(t, verifyErr, "check its mount")

	require.NoError(t, f.options.FS.Remove("/objects"))
	require.NoError(t, f.options.FS.Rename("/detached", "/objects"))
	require.NoError(t, f.shard.Finalize(t.Context()))
	f.reopen("/data")
	f.requireState(20)
	f.requireIntact()
}

func TestOtherFilesBelowTheMountPointAreNotSignedAsLostHistory(t *testing.T) {
	for _, mountPoint := range []string{"/objects", "/objects/shard-0000"} {
		f := newFixture(t, 1)
		f.write(10)
		f.reopen()
		require.NoError(t, f.options.FS.Rename(mountPoint, "/detached"))
		require.NoError(t, f.options.FS.MkdirAll("/objects/shard-0000/manifests", 0o700))
		f.writeFile("/objects/shard-0000/README", []byte("mount the volume here"))
		_, verifyErr := f.archive.Verify(t.Context())
		require.Empty(t, listGapBounds(f.shard.ListGaps()), "mount_point=%s", mountPoint)
		require.ErrorContains(t, verifyErr, "check its mount")

		f.close()
		f.options.Store = objectstore.NewDirectory(f.options.FS, "/objects")
		require.ErrorContains(t, f.tryOpen(f.options), "check the storage configuration and mounts")

		require.NoError(t, f.options.FS.RemoveAll(mountPoint))
		require.NoError(t, f.options.FS.Rename("/detached", mountPoint))
		f.open()
		f.requireState(10)
		f.requireIntact()
	}
}
