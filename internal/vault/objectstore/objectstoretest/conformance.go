// Package objectstoretest is the conformance suite that every object store back end passes.
package objectstoretest

import (
	"bytes"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/vault/objectstore"
)

// shortLock is the lock on objects that a test does not need to keep.
const shortLock = 2 * time.Second

// WriteSource returns a source on the real file system that holds content.
func WriteSource(t *testing.T, content []byte) objectstore.Source {
	t.Helper()
	source := objectstore.Source{FS: vfs.Default, Path: filepath.Join(t.TempDir(), "source"), Size: int64(len(content))}
	file, err := source.FS.Create(source.Path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(bytes.Clone(content))
	require.NoError(t, err)
	require.NoError(t, file.Close())
	return source
}

// RunConformance runs the suite. newStore returns an empty store.
func RunConformance(t *testing.T, newStore func(t *testing.T) objectstore.Store) {
	for name, run := range map[string]func(*testing.T, objectstore.Store){
		"Read": testRead, "CreateIsExclusive": testCreateIsExclusive, "List": testList, "DeleteExpired": testDeleteExpired,
	} {
		t.Run(name, func(t *testing.T) { run(t, newStore(t)) })
	}
}

func createObject(t *testing.T, store objectstore.Store, name, content string) objectstore.Object {
	t.Helper()
	version, err := store.Create(t.Context(), name, WriteSource(t, []byte(content)), time.Now().Add(shortLock))
	require.NoError(t, err)
	return objectstore.Object{Name: name, Version: version}
}

func testRead(t *testing.T, store objectstore.Store) {
	created := createObject(t, store, "a/b/object", "0123456789")
	buffer := make([]byte, 4)
	for _, object := range []objectstore.Object{created, {Name: created.Name}} {
		require.NoError(t, store.ReadAt(t.Context(), object, buffer, 6))
		require.Equal(t, "6789", string(buffer))
		require.ErrorIs(t, store.ReadAt(t.Context(), object, buffer, 7), objectstore.ErrTruncated)
		require.ErrorIs(t, store.ReadAt(t.Context(), object, buffer, 20), objectstore.ErrTruncated)
		resolved, size, err := store.Stat(t.Context(), object)
		require.NoError(t, err)
		require.Equal(t, created, resolved)
		require.EqualValues(t, 10, size)
	}
	absent := objectstore.Object{Name: "a/b/obj"}
	require.ErrorIs(t, store.ReadAt(t.Context(), absent, buffer, 0), objectstore.ErrNotFound)
	_, _, err := store.Stat(t.Context(), absent)
	require.ErrorIs(t, err, objectstore.ErrNotFound)
}

func testCreateIsExclusive(t *testing.T, store objectstore.Store) {
	errs := make([]error, 4)
	var writers sync.WaitGroup
	for index := range errs {
		source := WriteSource(t, []byte{byte(index)})
		writers.Go(func() { _, errs[index] = store.Create(t.Context(), "object", source, time.Now().Add(shortLock)) })
	}
	writers.Wait()
	content := make([]byte, 1)
	require.NoError(t, store.ReadAt(t.Context(), objectstore.Object{Name: "object"}, content, 0))
	for index, err := range errs {
		if index == int(content[0]) {
			require.NoError(t, err)
		} else {
			require.ErrorIs(t, err, objectstore.ErrExists)
		}
	}
}

func testList(t *testing.T, store objectstore.Store) {
	names := []string{"a-1", "a/1/x", "a/1/y", "a/2/x", "b/1"}
	for _, name := range names {
		createObject(t, store, name, name)
	}
	for _, test := range []struct {
		prefix, after string
		limit         int
		expected      []string
	}{
		{"", "", 9, names},
		{"", "", 2, names[:2]},
		{"a/", "", 9, names[1:4]},
		{"a/1/y", "", 9, names[2:3]},
		{"a", "a/1/x", 9, names[2:4]},
		{"", "a/~", 9, names[4:]},
		{"c/", "", 9, nil},
	} {
		var listed []string
		require.NoError(t, store.List(t.Context(), test.prefix, test.after, func(name string) bool {
			listed = append(listed, name)
			return len(listed) < test.limit
		}))
		require.Equal(t, test.expected, listed, "prefix=%q after=%q", test.prefix, test.after)
	}
}

func testDeleteExpired(t *testing.T, store objectstore.Store) {
	object := createObject(t, store, "object", "content")
	require.NoError(t, store.ExtendLock(t.Context(), object, time.Now().Add(2*shortLock)))
	require.NoError(t, store.ExtendLock(t.Context(), object, time.Now().Add(shortLock)))
	require.Eventually(t, func() bool { return store.DeleteExpired(t.Context(), object) == nil }, time.Minute, 100*time.Millisecond)
	_, _, err := store.Stat(t.Context(), object)
	require.ErrorIs(t, err, objectstore.ErrNotFound)
	require.ErrorIs(t, store.ReadAt(t.Context(), object, make([]byte, 1), 0), objectstore.ErrNotFound)
	require.NoError(t, store.DeleteExpired(t.Context(), object))
}
