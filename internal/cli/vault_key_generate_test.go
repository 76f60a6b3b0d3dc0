package cli

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/vault/keyring"
)

func TestGenerateKeyringsWritesDistinctPrivateFilesOnce(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "escrow")
	first, second, third := filepath.Join(directory, "a.json"), filepath.Join(directory, "b.json"), filepath.Join(directory, "c.json")
	readKeyID := func(path string) uint32 {
		keys, err := keyring.Load(path)
		require.NoError(t, err)
		encryptionID, _ := keys.GetPrimaryKeyIDs()
		return encryptionID
	}
	require.NoError(t, generateKeyrings([]string{first, second}))
	expected := readKeyID(first)
	require.NotEqual(t, expected, readKeyID(second))
	info, err := os.Stat(first)
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o600), info.Mode())

	require.ErrorIs(t, generateKeyrings([]string{third, first}), fs.ErrExist)
	require.Equal(t, expected, readKeyID(first))
	require.NoFileExists(t, third)
}
