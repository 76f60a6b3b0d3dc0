package cli

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSecretFileServesOneReissueAtATime(t *testing.T) {
	path := filepath.Join(t.TempDir(), "secrets.jsonl")
	first, err := openSecretFile(path)
	require.NoError(t, err)
	_, err = openSecretFile(path)
	require.ErrorContains(t, err, "another reissue")
	require.NoError(t, first.file.Close())
	second, err := openSecretFile(path)
	require.NoError(t, err)
	require.NoError(t, second.file.Close())
}
