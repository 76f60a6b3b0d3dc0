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

func TestRebuildPassesOverACopyWhoseStorageHasStalled(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	created := c.commitWrite(client.CreateAccount{Name: ledgerAccount, Document: []byte("document")})
	c.waitForCompleteHistory(created.CommitTime)
	c.stopVaultAtOneSequence()
	require.NoError(t, c.KillNodes(c.listGateways()...))
	c.replaceDisks(c.listGateways()...)
	c.startNodes(c.listVaultNodes()...)
	require.NoError(t, c.WaitUntilReady(c.ctx, c.listVaultNodes()...))

	// Opening a FIFO blocks, and no context interrupts that.
	stalled := c.ListNodes(devcluster.RoleVault)[0]
	paths, err := filepath.Glob(filepath.Join(stalled.DataDirectory, "objects", "shard-0000", "segments", "*", "*"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		require.NoError(t, syscall.Mkfifo(path+".fifo", 0o600))
		require.NoError(t, os.Rename(path+".fifo", path))
	}
	c.liveRunner.runRecoveryCommand(exitSuccess, "rebuild", "--shards", "1")
	c.waitUntil(func() error { return c.vaultRunner.buildCommand("--yes", "recovery", "approve").Run() })
	c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait").requireShards(t, "quarantined", "vault:")
	require.Equal(t, "document", c.runner.runJSON(exitSuccess, "account", "get", ledgerAccount).Document)
	require.NoError(t, c.KillNodes(stalled.Name))
}
