package config_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/config"
)

func loadProfileText(t *testing.T, text string) error {
	path := filepath.Join(t.TempDir(), "client.toml")
	require.NoError(t, os.WriteFile(path, []byte("ca_file = 'ca.crt'\r\ntoken_file = 'token'\r\n"+text), 0o600))
	_, err := config.LoadProfile(path)
	return err
}

func TestUnusableEndpointIsRefusedByName(t *testing.T) {
	for _, address := range []string{" 10.0.0.2:7400", "b1 :7400", "b1:7400 ", "b1,c1:7400", "b1:7400,c1:7400", "10.0.2:7400"} {
		err := loadProfileText(t, "endpoints = [{address = 'a1:7400'}, {address = '"+address+"'}]")
		require.ErrorContains(t, err, `endpoints[1].address="`+address+`"`)
	}
}

func TestSyntaxErrorNamesTheCharacterInTheFile(t *testing.T) {
	for text, expected := range map[string]string{
		"zone =\u00a0'a'":        "U+00A0",
		"zone = \u201ca\u201d":   "U+201C",
		"zone = '\u00e9' \u2013": "U+2013",
		"\u200bzone = 'a'":       "U+200B",
		"zone = \"\\\u00e9\"":    "U+00E9",
		"zone = \xa0'a'":         "not UTF-8",
	} {
		require.ErrorContains(t, loadProfileText(t, text), expected)
	}
}
