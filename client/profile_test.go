package client_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/pki/pkitest"
)

func TestProfileTurnsOnDiscovery(t *testing.T) {
	files := pkitest.NewCluster(t).IssueFiles(t, pki.Identity{Role: pki.RoleOperator, Name: "tester"})
	for setting, expected := range map[string]bool{"": false, "discover_endpoints = true": true} {
		path := filepath.Join(t.TempDir(), "client.toml")
		profile := fmt.Sprintf("%s\nca_file = %q\ncertificate_file = %q\nkey_file = %q\n[[endpoints]]\naddress = \"127.0.0.1:7400\"\n",
			setting, files.LiveCAFile, files.CertificateFile, files.KeyFile)
		require.NoError(t, os.WriteFile(path, []byte(profile), 0o600))
		options, err := client.LoadProfile(path)
		require.NoError(t, err)
		require.Equal(t, expected, options.DiscoverEndpoints, setting)
	}
}
