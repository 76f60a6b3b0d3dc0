package tests

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func TestTemporaryClusterDiesWithItsParent(t *testing.T) {
	runner, directory := newStandaloneRunner(t)
	c := &testCluster{Cluster: signalDemo(runner, directory, syscall.SIGKILL), t: t, ctx: runner.ctx}
	c.waitUntil(func() error {
		usages, err := c.ReadUsage()
		if len(usages) > 0 || c.Manifest().ProxyPID != 0 {
			return fmt.Errorf("processes are still running: nodes=%v, proxy_pid=%d", usages, c.Manifest().ProxyPID)
		}
		return err
	})
}

func TestUsageCoversEveryRunningNode(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	require.NoError(t, c.KillNodes("c1"))
	usages, err := c.ReadUsage()
	require.NoError(t, err)
	require.Len(t, usages, 2)
	require.Positive(t, usages["a1"].ResidentBytes)
	proxyUsage, err := c.ReadProxyUsage()
	require.NoError(t, err)
	require.Positive(t, proxyUsage.ResidentBytes)
}
