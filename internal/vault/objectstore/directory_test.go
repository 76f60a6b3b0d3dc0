package objectstore_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/vault/objectstore"
	"github.com/tessaly/registry/internal/vault/objectstore/objectstoretest"
)

func TestDirectoryConformance(t *testing.T) {
	t.Run("Link", func(t *testing.T) {
		objectstoretest.RunConformance(t, func(t *testing.T) objectstore.Store { return objectstore.NewDirectory(vfs.Default, t.TempDir()) })
	})
	t.Run("Copy", func(t *testing.T) {
		objectstoretest.RunConformance(t, func(*testing.T) objectstore.Store { return objectstore.NewDirectory(vfs.NewMem(), "/objects") })
	})
}

func TestDirectoryCreateSurvivesPowerLoss(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	source := objectstoretest.WriteSource(t, []byte("content"))
	_, err := objectstore.NewDirectory(fileSystem, "/objects").Create(t.Context(), "a/b/object", source, time.Time{})
	require.NoError(t, err)

	store := objectstore.NewDirectory(fileSystem.CrashClone(vfs.CrashCloneCfg{}), "/objects")
	content := make([]byte, source.Size)
	require.NoError(t, store.ReadAt(t.Context(), objectstore.Object{Name: "a/b/object"}, content, 0))
	require.Equal(t, "content", string(content))
}
