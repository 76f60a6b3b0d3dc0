package tests

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// The archive's newest epoch starts with an image of its release, and the upgraded vault never meets the lost stores.
func TestRebuildRefusesAnUncheckedImage(t *testing.T) {
	archive := filepath.Join(releaseDirectory, "3c33107.tar.zst")
	c, data := startFromArchive(t, archive)
	names := devcluster.ListNames(c.Manifest().Nodes)
	require.NoError(t, c.KillNodes(names...))
	for _, name := range names {
		require.NoError(t, c.WipeData(name))
	}
	writeArchiveFiles(t, c.Directory(), readArchive(t, archive))
	c.replaceDisks(c.listGateways()...)
	c.startNodes(c.listVaultNodes()...)
	c.liveRunner.runRecoveryCommand(exitSuccess, "rebuild", "--shards", fmt.Sprint(data.ShardCount))
	c.waitUntil(func() error {
		output, err := c.vaultRunner.buildCommand("--yes", "recovery", "approve").CombinedOutput()
		require.Error(t, err, "%s", output)
		return expectTrue(strings.Contains(string(output), "rests on an unchecked image"), "output=%s", output)
	})
	c.liveRunner.runRecoveryCommand(exitSuccess, "status").requireShards(t, "awaiting_vault", "")

	c.waitUntil(func() error {
		return c.vaultRunner.buildCommand("--yes", "recovery", "approve", "--allow-unchecked-image").Run()
	})
	c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait").requireShards(t, "quarantined", "vault")
	_, err := c.operator.GetAccount(c.ctx, data.UnissuedAccount)
	require.NoError(t, err)
}
