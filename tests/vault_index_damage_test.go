package tests

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func TestVaultNodeRebuildsADamagedIndex(t *testing.T) {
	const accountCount = 2000
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	target := c.writeInBulk(accountCount, func(index int) client.Operation { return client.CreateAccount{Name: formatBulkName(index)} })
	c.waitForCompleteHistory(c.writeInBulk(accountCount, func(index int) client.Operation { return client.DeleteAccount{Name: formatBulkName(index)} }))
	// A stop flushes the index to a table.
	require.NoError(t, c.StopNodes(c.listVaultNodes()...))
	tables, err := filepath.Glob(filepath.Join(c.getVaultDataDirectory("vault-a"), "index", "*.sst"))
	require.NoError(t, err)
	content, err := os.ReadFile(tables[0])
	require.NoError(t, err)
	content[len(content)/4] ^= 1
	require.NoError(t, os.WriteFile(tables[0], content, 0o600))

	c.startVaultNodes("vault-a")
	c.waitUntil(func() error {
		// The verification that finds the damage fails.
		if err := c.vaultRunner.buildCommand("vault", "verify", "--copy", c.getNode("vault-a").Zone).Run(); err != nil {
			return err
		}
		return expectTrue(strings.Contains(c.readLog("vault-a"), "the index is damaged"), "the log does not name the damage")
	})
	require.Equal(t, restoreCounts{AccountsRecreated: accountCount}, c.restorePrefix("app/", target).restoreCounts)
}
