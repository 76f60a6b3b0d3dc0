package directio

import (
	"context"
	"crypto/rand"
	"io"
	"io/fs"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestReadFileAtFillsTheBufferOrFails(t *testing.T) {
	path, content := filepath.Join(t.TempDir(), "file"), make([]byte, 3*maxWriteBytes)
	_, _ = rand.Read(content)
	created, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	count, err := Wrap(created).Write(content)
	require.NoError(t, err)
	require.NoError(t, created.Close())
	require.Len(t, content, count)

	bulkContext, finish := StartBulkReads(t.Context())
	defer finish()
	for _, ctx := range []context.Context{t.Context(), bulkContext} {
		for _, size := range []int{1, 512, minDirectReadSize, minDirectReadSize + 1} {
			buffer := make([]byte, size)
			require.NoError(t, ReadFileAt(ctx, vfs.Default, path, buffer, int64(len(content)-size)))
			require.Equal(t, content[len(content)-size:], buffer)
			require.ErrorIs(t, ReadFileAt(ctx, vfs.Default, path, buffer, int64(len(content)-size+512)), io.EOF)
			require.ErrorIs(t, ReadFileAt(ctx, vfs.Default, path+".absent", buffer, 0), fs.ErrNotExist)
		}
	}
	require.Zero(t, bulkReads.activeBytes)
}

// countingFS counts the files that were opened, and those of them that are still open.
type countingFS struct {
	vfs.FS
	totalCount, openCount int
}

type countedFile struct {
	vfs.File
	owner *countingFS
}

func (s *countingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	opened, err := s.FS.Open(path, options...)
	s.totalCount, s.openCount = s.totalCount+1, s.openCount+1
	return countedFile{opened, s}, err
}

func (f countedFile) Close() error {
	f.owner.openCount--
	return f.File.Close()
}

func TestBulkReadsKeepOnlyTheirLastFileOpen(t *testing.T) {
	fileSystem := &countingFS{FS: vfs.NewMem()}
	for _, path := range []string{"a", "b"} {
		created, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = created.Write([]byte(path))
		require.NoError(t, err)
		require.NoError(t, created.Close())
	}
	ctx, finish := StartBulkReads(t.Context())
	buffer := make([]byte, 1)
	for _, path := range []string{"a", "a", "b", "b", "a"} {
		require.NoError(t, ReadFileAt(ctx, fileSystem, path, buffer, 0))
		require.Equal(t, path, string(buffer))
		require.Equal(t, 1, fileSystem.openCount)
	}
	require.Equal(t, 3, fileSystem.totalCount)
	finish()
	require.Zero(t, fileSystem.openCount)
	require.NoError(t, ReadFileAt(ctx, fileSystem, "a", buffer, 0))
	require.Zero(t, fileSystem.openCount)
}
