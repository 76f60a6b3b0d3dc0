package vault_test

import (
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/vault"
)

func TestInitializeKeepsACAWhoseKeyIsOffline(t *testing.T) {
	directory := vault.Directory(t.TempDir())
	require.NoError(t, os.WriteFile(directory.CAFile(), nil, 0o600))
	require.ErrorIs(t, vault.Initialize(directory, vault.Deployment{}), fs.ErrExist)
}
