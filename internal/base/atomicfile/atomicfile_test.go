package atomicfile_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/base/atomicfile"
)

func TestCreateWriteRemove(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "file")
	requireContent := func(expected string) {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected, string(content))
	}
	require.NoError(t, atomicfile.Create(path, []byte("first"), 0o600))
	require.ErrorIs(t, atomicfile.Create(path, []byte("second"), 0o600), fs.ErrExist)
	requireContent("first")
	require.NoError(t, atomicfile.Write(path, []byte("third"), 0o600))
	requireContent("third")

	require.NoError(t, atomicfile.Remove(path))
	require.NoError(t, atomicfile.Remove(path))
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries, "no temporary file remains")
}
