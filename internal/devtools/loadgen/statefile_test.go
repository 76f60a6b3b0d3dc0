package loadgen

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStateFileKeepsTheSecretKeyPrivate(t *testing.T) {
	saved := newModel(Dataset{Kind: DatasetVaried, Prefix: "bench/", AccountCount: 1, TokenCount: 1, SecretKey: GenerateSecretKey()})
	path := filepath.Join(t.TempDir(), "dataset.json")
	require.NoError(t, saved.Save(path))
	require.NoError(t, os.Chmod(path, 0o644))

	acquired, err := AcquireModel(path)
	require.NoError(t, err)
	require.Equal(t, saved.buildTokenID(tokenKey{}), acquired.buildTokenID(tokenKey{}))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode().Perm())
}
