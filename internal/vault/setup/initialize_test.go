package setup_test

import (
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/vault/setup"
)

func TestInitializeKeepsACAWhoseKeyIsOffline(t *testing.T) {
	directory := setup.Directory(t.TempDir())
	require.NoError(t, os.WriteFile(directory.CAFile(), nil, 0o600))
	require.ErrorIs(t, setup.Initialize(directory, setup.Deployment{}), fs.ErrExist)
}
