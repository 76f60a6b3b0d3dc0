package tests

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/vault/setup"
)

func TestEscrowedKeysAndObjectsSufficeAfterARotation(t *testing.T) {
	const name = "vault-a"
	c := startRestoreCluster(t, devcluster.Options{ShardCount: 1, ConfigOverrides: buildShortLogOverrides()})
	configFile, escrowFile := setup.Directory(c.Directory()).NodeConfigFile(name), filepath.Join(t.TempDir(), "escrow.json")
	first := c.commitWrite(client.CreateAccount{Name: versionedAccount, Document: []byte("first key")})
	c.waitForCompleteHistory(first.CommitTime)
	require.NoError(t, c.StopNodes(name))
	c.vaultRunner.runText(exitSuccess, "vault", "key", "rotate", "--config", configFile)
	c.vaultRunner.runText(exitSuccess, "vault", "key", "export", "--config", configFile, escrowFile)
	c.startVaultNodes(name)
	second := c.writeVersion("second key")
	c.waitForCompleteHistory(second.CommitTime)
	c.truncateLogs()

	// No store and no other copy can supply the entries again.
	require.NoError(t, c.StopNodes(c.listVaultNodes()...))
	vaultConfig, err := setup.LoadConfig(configFile)
	require.NoError(t, err)
	for _, directory := range []string{"index", "checkpoints", "staging"} {
		require.NoError(t, os.RemoveAll(filepath.Join(vaultConfig.DataDirectory, directory)))
	}
	require.NoError(t, os.Rename(escrowFile, vaultConfig.KeysFile))
	require.GreaterOrEqual(t, c.verifyOffline(exitSuccess, name).Heads[0].Sequence, second.Revision)
	c.startVaultNodes(name)
	c.requireRestoredVersion(first.CommitTime, "first key")
	c.requireRestoredVersion(second.CommitTime, "second key")
}

// Every store returns to an older disk at once, which the cluster itself cannot notice.
func TestRolledBackClusterRaisesAForkAlarmAndLosesNoHistory(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	stores := c.listGateways()
	restartStores := func(changeData func(name string) error) {
		require.NoError(t, c.StopNodes(stores...))
		for _, name := range stores {
			require.NoError(t, changeData(name))
		}
		c.startNodes(stores...)
		require.NoError(t, c.WaitUntilReady(c.ctx, stores...))
	}
	c.commitWrite(client.CreateAccount{Name: versionedAccount})
	restartStores(c.SaveData)
	lost := c.writeVersion("lost by the cluster")
	c.waitForCompleteHistory(lost.CommitTime)
	restartStores(c.RestoreData)
	c.startBackgroundLoad()

	c.waitForAlarm("fork", true)
	c.runVaultCommand(exitSuccess, "epoch", "open", "--yes")
	c.waitForAlarm("fork", false)
	c.waitForCopies(func(status copyReport) error {
		if len(status.Gaps) != 1 || status.Gaps[0].Reason != "epoch_boundary" {
			return fmt.Errorf("gap_count=%d, expected one epoch boundary", len(status.Gaps))
		}
		return nil
	})
	latest := c.writeVersion("second epoch")
	c.requireRestoredVersion(lost.CommitTime, "lost by the cluster")
	c.requireRestoredVersion(latest.CommitTime, "second epoch")
}
