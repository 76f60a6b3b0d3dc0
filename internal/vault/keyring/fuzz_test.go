package keyring

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzLoad requires that an accepted key file can read what it writes, and that an error quotes no content.
func FuzzLoad(f *testing.F) {
	path := filepath.Join(f.TempDir(), "keys.json")
	generated, err := Generate()
	require.NoError(f, err)
	require.NoError(f, generated.Create(path))
	seed, err := os.ReadFile(path)
	require.NoError(f, err)
	f.Add(seed)
	f.Add([]byte(`{"version":1,"encryption":{},"signing":null}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		require.NoError(t, os.WriteFile(path, content, 0o600))
		loaded, err := Load(path)
		if err != nil {
			require.NotRegexp(t, `[A-Za-z0-9+]{40}`, err.Error())
			return
		}
		encrypted, err := loaded.Encrypt(content, nil)
		require.NoError(t, err)
		decrypted, err := loaded.Decrypt(encrypted, nil)
		require.NoError(t, err)
		require.Equal(t, content, decrypted)
		signature, err := loaded.Sign(content)
		require.NoError(t, err)
		require.NoError(t, loaded.Verify(signature, content))
		require.False(t, loaded.NamesUnknownKey(signature))
	})
}
