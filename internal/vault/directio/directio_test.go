package directio_test

import (
	"bytes"
	"crypto/rand"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/vault/directio"
)

// TestCachedReadsSeeEveryWrite appends sectors to a page that is cached, and then writes that no disk can take directly.
func TestCachedReadsSeeEveryWrite(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	created, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	file := directio.Wrap(created)
	defer file.Close()
	var expected []byte
	buffer := make([]byte, 1<<20)
	for _, size := range []int{4096, 512, 512, 64 << 10, 1536, 100, 4096} {
		_, _ = rand.Read(buffer[:size])
		expected = append(expected, buffer[:size]...)
		count, err := file.Write(buffer[:size])
		require.NoError(t, err)
		require.Equal(t, size, count)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, content), "size=%d", size)
	}

	for _, read := range []struct{ offset, size int }{{0, 8192}, {512, 512}, {3, 1000}, {4096, len(buffer)}} {
		opened, err := vfs.Default.Open(path)
		require.NoError(t, err)
		count, err := directio.Wrap(opened).ReadAt(buffer[:read.size], int64(read.offset))
		if require.NoError(t, opened.Close()); read.offset+read.size > len(expected) {
			require.ErrorIs(t, err, io.EOF)
		} else {
			require.NoError(t, err)
		}
		require.True(t, bytes.Equal(expected[read.offset:min(read.offset+read.size, len(expected))], buffer[:count]), "offset=%d", read.offset)
	}
}
