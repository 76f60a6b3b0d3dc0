package loadgen

import (
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStateFileKeepsTheSecretSaltPrivate(t *testing.T) {
	saved := newModel(Dataset{Prefix: "bench/", AccountCount: 1, TokenCount: 1, SecretSalt: math.MaxUint64 - 1})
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
