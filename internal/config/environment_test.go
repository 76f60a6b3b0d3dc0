package config_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/config"
)

func TestLoadNodeExpandsVariables(t *testing.T) {
	path := writeFile(t, strings.NewReplacer(
		`"a1"`, `"${TESSALY_NAME}"`, `"data"`, `"${TESSALY_ROOT}/${TESSALY_NAME}"`, `"node.crt"`, `"${HOME}.crt"`,
	).Replace(minimalNode)+`[advertise]
node_address = "${TESSALY_NAME}.nodes:7402"
[peers]
b1 = "b1.${TESSALY_DOMAIN}:7402"
`)
	t.Setenv("TESSALY_NAME", "store-0")
	t.Setenv("TESSALY_ROOT", `/"${TESSALY_NAME}\`)
	t.Setenv("TESSALY_DOMAIN", "nodes")
	node, err := config.LoadNode(path)
	require.NoError(t, err)
	require.Equal(t, "store-0", node.Name)
	require.Equal(t, `/"${TESSALY_NAME}\/store-0`, node.DataDirectory)
	require.Equal(t, filepath.Join(filepath.Dir(path), "${HOME}.crt"), node.TLS.CertificateFile)
	require.Equal(t, "store-0.nodes:7402", node.Advertise.NodeAddress)
	require.Equal(t, map[string]string{"b1": "b1.nodes:7402"}, node.Peers)

	t.Setenv("TESSALY_NAME", "Store 0")
	_, err = config.LoadNode(path)
	require.ErrorContains(t, err, `name="Store 0"`)

	t.Setenv("TESSALY_DOMAIN", "")
	_, err = config.LoadNode(path)
	require.ErrorContains(t, err, "the environment variable TESSALY_DOMAIN is unset or empty")
}

func TestLoadProfileExpandsVariables(t *testing.T) {
	t.Setenv("TESSALY_ZONE", "b")
	profile, err := config.LoadProfile(writeFile(t, `zone = "${TESSALY_ZONE}"
ca_file = "ca.crt"
token_file = "admin.token"
endpoints = [{address = "gateway-${TESSALY_ZONE}:7400"}]
`))
	require.NoError(t, err)
	require.Equal(t, "b", profile.Zone)
	require.Equal(t, []config.Endpoint{{Address: "gateway-b:7400"}}, profile.Endpoints)
}
