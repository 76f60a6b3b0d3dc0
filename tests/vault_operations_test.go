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
	c.commitWrite(client.CreateAccount{Name: versionedAccount})
	restoreDisks := c.backUpDisks()
	lost := c.writeVersion("lost by the cluster")
	c.waitForCompleteHistory(lost.CommitTime)
	restoreDisks()
	c.recoverFromFork()
	c.startBackgroundLoad()

	c.waitForCopies(func(status copyReport) error {
		// The forked entries before the recovery adjoin the boundary as gaps of their own.
		boundaryCount := 0
		for index, gap := range status.Gaps {
			if index > 0 && !gap.Start.Equal(status.Gaps[index-1].End) {
				return fmt.Errorf("gaps=%+v, expected one interval", status.Gaps)
			} else if gap.Reason == "epoch_boundary" {
				boundaryCount++
			}
		}
		return expectTrue(boundaryCount == 1, "gaps=%+v, expected one epoch boundary", status.Gaps)
	})
	latest := c.writeVersion("second epoch")
	c.requireRestoredVersion(lost.CommitTime, "lost by the cluster")
	c.requireRestoredVersion(latest.CommitTime, "second epoch")
}
