package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A repeat of 'federation create' compares the text, so it must not depend on the editor or on Git's autocrlf.
func TestPublicKeyFileHasTheSameTextWithCRLFAndAByteOrderMark(t *testing.T) {
	const expected = "{\n  \"keys\": []\n}\n"
	for _, content := range []string{expected, "\uFEFF" + strings.ReplaceAll(expected, "\n", "\r\n"), strings.TrimSpace(expected), expected + "\n"} {
		app := &application{stdin: strings.NewReader(content)}
		actual, err := app.readPublicKeyFile("--jwks-file", "-")
		require.NoError(t, err)
		require.Equal(t, strings.TrimSpace(expected), actual)
	}
	_, err := (&application{stdin: strings.NewReader("\r\n")}).readPublicKeyFile("--jwks-file", "-")
	require.ErrorContains(t, err, "expected 1 to")
}

func TestUnusableRenewalFileIsAUsageError(t *testing.T) {
	mock, directory := startMockRegistry(t), t.TempDir()
	identityPath := filepath.Join(directory, "identity.jwt")
	require.NoError(t, os.WriteFile(identityPath, []byte("a.b.c"), 0o600))
	for flags, expectedMessage := range map[string]string{
		"--identity-file " + directory + "/absent --token-file " + directory + "/token":    "identity_file",
		"--identity-file " + identityPath + " --token-file " + directory + "/absent/token": "directory of token_file",
	} {
		_, stderr := mock.runCommand(t, exitUsage, "", "agent --listen 127.0.0.1:0 "+flags)
		require.Contains(t, stderr, expectedMessage)
	}
}
