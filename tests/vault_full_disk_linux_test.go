//go:build integration

package tests

import (
	"os"
	"path/filepath"
	"syscall"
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

	filler, err := os.Create(filepath.Join(c.getNode(name).DataDirectory, "filler"))
	require.NoError(t, err)
	for block := make([]byte, 1<<20); err == nil; {
		_, err = filler.Write(block)
	}
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.NoError(t, filler.Close())

	c.startNodes(name)
	require.NoError(t, c.WaitUntilReady(c.ctx, name))
	c.requireRestoredVersion(intact.CommitTime, "intact")
}
