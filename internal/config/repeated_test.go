package config

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeyRepeatedInAnotherCaseIsRejected(t *testing.T) {
	path := filepath.Join(t.TempDir(), "client.toml")
	require.NoError(t, os.WriteFile(path, []byte("ca_file = 'ca'\ntoken_file = 't'\n[[endpoints]]\naddress = 'a:1'\nAddress = 'b:1'\n"), 0o600))
	_, err := LoadProfile(path)
	require.ErrorContains(t, err, `key "address" repeats "Address"`)
}
