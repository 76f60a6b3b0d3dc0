package tests

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func TestStatusMetricsAndLogsShowTheVersion(t *testing.T) {
	c := startClusterWithVault(t, devcluster.Options{})
	stdout, _ := c.newRunner().runText(exitSuccess, "--version")
	version := strings.TrimSpace(strings.TrimPrefix(stdout, "tessaly version "))
	status, _ := c.newRunner().runText(exitSuccess, "cluster", "status", "--timeout", testTimeout.String())
	require.Contains(t, status, version)
	for _, name := range []string{"a1", "vault-a"} {
		_, metrics := c.getHTTP(name, "/metrics")
		require.Contains(t, metrics, fmt.Sprintf("tessaly_build_info{version=%q} 1", version))
		log, err := os.ReadFile(c.getNode(name).LogFile)
		require.NoError(t, err)
		require.Contains(t, string(log), version)
	}
}
