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

	for _, ctx := range []context.Context{t.Context(), WithBulkReads(t.Context())} {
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
