package tests

import (
	"archive/zip"
	"io/fs"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func TestSupportBundleHasEveryRunningNodeAndNoSecret(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	issued, path := c.createAccountWithToken(ledgerAccount), filepath.Join(t.TempDir(), "support.zip")
	c.requireValid(issued.Token)
	require.NoError(t, c.KillNodes("c1", "vault-c"))
	var output struct{ Problems []string }
	c.runner.decodeJSON(&output, exitSuccess, "cluster", "support-bundle", path, "--cpu-duration", "1s")
	require.Len(t, output.Problems, 5)
	require.Contains(t, output.Problems[0], "nodes/c1/")
	require.Contains(t, output.Problems[4], "vault copy zone-c")

	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer archive.Close()
	for _, name := range []string{"cluster-status.json", "vault-status.json", "nodes/a1/metrics.txt", "nodes/a1/goroutines.txt", "nodes/b1/heap.pprof", "nodes/b1/cpu.pprof"} {
		content, err := fs.ReadFile(archive, name)
		require.NoError(t, err)
		require.NotEmpty(t, content, name)
		require.NotRegexp(t, "tsr_|PRIVATE KEY", string(content), name)
	}
	c.runner.runText(exitUsage, "cluster", "support-bundle", path)
}

func TestProfilesRequireAnOperator(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1, ConfigOverrides: map[string]any{"testing.fault_injection": false}})
	require.Equal(t, http.StatusForbidden, c.openWorkloadCaller("a1").sendUntilAnswered(http.MethodGet, "/debug/pprof/heap", "").statusCode)
	operator := c.openProtocolCaller("a1", c.getOperatorFiles())
	require.Equal(t, http.StatusOK, operator.sendUntilAnswered(http.MethodGet, "/debug/pprof/heap", "").statusCode)
	require.Equal(t, http.StatusNotFound, operator.sendUntilAnswered(http.MethodGet, "/debug/pprof/cmdline", "").statusCode)
}
