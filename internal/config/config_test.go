package config_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/config"
)

const minimalNode = `name = "a1"
zone = "a"
data_directory = "data"
[listen]
node_address = "127.0.0.1:7402"
grpc_address = "127.0.0.1:7400"
http_address = "127.0.0.1:7401"
[tls]
certificate_file = "node.crt"
key_file = "/keys/node.key"
ca_file = "../ca.crt"
`

func writeFile(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file.toml")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestLoadNodeAppliesDefaultsAndResolvesPaths(t *testing.T) {
	path := writeFile(t, "\uFEFF"+strings.ReplaceAll(minimalNode+"[lease]\nduration = \"0s\"\n", "\n", "\r\n"))
	node, err := config.LoadNode(path)
	require.NoError(t, err)

	directory := filepath.Dir(path)
	require.Equal(t, filepath.Join(directory, "data"), node.DataDirectory)
	require.Equal(t, config.TLS{
		CertificateFile: filepath.Join(directory, "node.crt"), KeyFile: "/keys/node.key", CAFile: filepath.Join(directory, "..", "ca.crt"),
	}, node.TLS)
	require.Zero(t, node.Lease.Duration)
	require.Equal(t, 110*time.Millisecond, node.Lease.Margin.Duration)
	require.Equal(t, node.Listen, node.AdvertisedAddresses())
	require.True(t, node.HasRole(config.RoleGateway) && node.HasRole(config.RoleStore))
	require.Zero(t, node.Gateway)
	require.Zero(t, node.Testing)
}

func TestNodeRoundTrip(t *testing.T) {
	expected, err := config.LoadNode(writeFile(t, `roles = ["store"]`+"\n"+minimalNode))
	require.NoError(t, err)
	require.Equal(t, []string{config.RoleStore}, expected.Roles)
	expected.Peers = map[string]string{"b1.example": "127.0.0.1:7412"}
	expected.Advertise.GRPCAddress = "localhost:443"
	expected.Lease.Duration = config.Duration{}
	expected.Vault.BacklogBudget = 1536*config.MiB + 1
	expected.Testing.FaultInjection = true

	path := filepath.Join(t.TempDir(), "node.toml")
	require.NoError(t, config.Write(path, expected))
	loaded, err := config.LoadNode(path)
	require.NoError(t, err)
	require.Equal(t, expected, loaded)
}

func TestLoadNodeNamesTheCause(t *testing.T) {
	for _, test := range []struct{ content, expected string }{
		{minimalNode + "[lease]\nduraton = \"1s\"\n", `file.toml:13: unknown key "lease.duraton"`},
		{minimalNode + "[leases]\n", `file.toml:12: unknown key "leases"`},
		{minimalNode + "[lease]\nduration = 750\n", `750`},
		{minimalNode + "[lease]\nduration = \"-1s\"\n", `file.toml:13: key "lease.duration"`},
		{minimalNode + "[lease]\nmargin = \"100ms\"\n", "lease.margin=100ms"},
		{minimalNode + "[lease]\nmax_holders = \"3\"\n", `file.toml:13: key "lease.max_holders"`},
		{minimalNode + "[store]\nblock_cache_size = \"1GB\"\n", `size="1GB"`},
		{minimalNode + "[store]\nblock_cache_size = \"99999999999TiB\"\n", `size="99999999999TiB"`},
		{minimalNode + "[vault]\nbacklog_budget = 32\n", "vault.backlog_budget=32B"},
		{minimalNode + "[vault]\nbacklog_budget = \"1KiB\"\n", "vault.backlog_budget=1KiB"},
		{minimalNode + "[store]\nminimum_free_space = \"10\"\n", "store.minimum_free_space=10B"},
		{minimalNode + "[store]\nminimum_free_space = -1\n", "store.minimum_free_space=-1B"},
		{minimalNode + "[raft]\nretained_log_size = 512\n", "raft.retained_log_size=512B"},
		{minimalNode + "[raft]\nelection_timeout = \"1ms\"\n", "raft.election_timeout=1ms"},
		{minimalNode + "[vault]\nexpected = true\n", "requires tls.vault_ca_file"},
		{minimalNode + "[peers]\nb1 = \"nowhere\"\n", `peers.b1="nowhere"`},
		{minimalNode + "[tls\n", "file.toml:12"},
		{"roles = [\"vault\"]\n" + minimalNode, `roles=["vault"]`},
		{"runtime_directory = \"data/run\"\n" + minimalNode, "outside data_directory"},
		{strings.Replace(minimalNode, "127.0.0.1:7400", "0.0.0.0:7400", 1), `advertise.grpc_address="0.0.0.0:7400"`},
		{strings.Replace(minimalNode, `"a1"`, `"A 1"`, 1), `name="A 1"`},
		{"", `name=""`},
	} {
		_, err := config.LoadNode(writeFile(t, test.content))
		require.ErrorContains(t, err, test.expected)
	}
}

func TestLoadProfile(t *testing.T) {
	const endpoints = "[[endpoints]]\naddress = \"127.0.0.1:7400\"\nzone = \"a\"\n"
	path := writeFile(t, "ca_file = \"/ca.crt\"\ntoken_file = \"token\"\n"+endpoints)
	profile, err := config.LoadProfile(path)
	require.NoError(t, err)
	require.Equal(t, &config.Profile{
		CAFile: "/ca.crt", TokenFile: filepath.Join(filepath.Dir(path), "token"), Endpoints: []config.Endpoint{{Address: "127.0.0.1:7400", Zone: "a"}},
	}, profile)

	for content, expected := range map[string]string{
		"ca_file = \"c\"\ntoken_file = \"t\"\n":                   "[[endpoints]]",
		"ca_file = \"c\"\n" + endpoints:                           "exactly one of",
		"ca_file = \"c\"\ncertificate_file = \"x\"\n" + endpoints: "set together",
		"token_file = \"t\"\n" + endpoints:                        "ca_file is required",
		minimalNode:                                               `unknown key "name"`,
	} {
		_, err := config.LoadProfile(writeFile(t, content))
		require.ErrorContains(t, err, expected)
	}
}
