//go:build integration

package tests

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func TestVaultNodeStartsAndRestoresOnAFullDisk(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	name := c.listVaultNodes()[0]
	c.mountSmallDisk(name, "320m")
	c.commitWrite(client.CreateAccount{Name: versionedAccount})
	intact := c.writeVersion("intact")
	c.waitForCompleteHistory(c.writeVersion("damaged").CommitTime)
	require.NoError(t, c.KillNodes(c.listVaultNodes()...))

	c.takeFreeSpace(name)
	c.startNodes(name)
	require.NoError(t, c.WaitUntilReady(c.ctx, name))
	c.requireRestoredVersion(intact.CommitTime, "intact")
}
