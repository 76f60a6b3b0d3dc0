package tests

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/vault/setup"
)

func (c *restoreCluster) getVaultDataDirectory(name string) string {
	vaultConfig, err := setup.LoadConfig(setup.Directory(c.Directory()).NodeConfigFile(name))
	require.NoError(c.t, err)
	return vaultConfig.DataDirectory
}

// When a divided copy is joined again, a node has its old index and checkpoints, and the objects of a node that
// started the shard empty.
func TestRestoreFromAShardThatReturnedWithAnotherChain(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	data := c.getVaultDataDirectory("vault-a")
	disabled := c.createAccountWithToken("app/disabled")
	c.waitForCompleteHistory(disabled.CommitTime)
	require.NoError(t, c.StopNodes("vault-a"))
	require.NoError(t, os.Rename(data, data+".first"))

	c.commitWrite(client.UpdateAccount{Name: "app/disabled", Disabled: new(true)})
	c.commitWrite(client.CreateAccount{Name: "app/new"})
	// Each stop seals a segment.
	for range 3 {
		c.startVaultNodes("vault-a")
		c.waitForCompleteHistory(time.Now())
		require.NoError(t, c.StopNodes("vault-a"))
	}
	for _, name := range []string{"index", "checkpoints"} {
		require.NoError(t, os.RemoveAll(filepath.Join(data, name)))
		require.NoError(t, os.Rename(filepath.Join(data+".first", name), filepath.Join(data, name)))
	}
	c.startVaultNodes("vault-a")

	names := []string{"app/disabled", "app/new"}
	target := c.commitWrite(client.CreateAccount{Name: "target"}).CommitTime
	for _, name := range names {
		c.commitWrite(client.UpdateAccount{Name: name, Scopes: new([]string{"damaged"})})
	}
	require.NoError(t, c.KillNodes("vault-b", "vault-c"))
	c.restorePrefix("app/", target)
	require.Equal(t, names, c.listAccountNames("app/"))
	require.False(t, c.checkUntilAnswered(c.operator, disabled.Token).Valid)
}

func TestPolicySurvivesTheRefillOfEveryCopy(t *testing.T) {
	const shardCount = 2
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: shardCount})
	c.runVaultCommand(exitSuccess, "retention", "extend", "--days", "90", "--yes")
	c.runVaultCommand(exitSuccess, "hold", "add", "released")
	c.runVaultCommand(exitSuccess, "hold", "add", "case-1")
	c.runVaultCommand(exitSuccess, "hold", "release", "released", "--yes")
	for _, node := range c.ListNodes(devcluster.RoleVault) {
		require.NoError(t, c.KillNodes(node.Name))
		require.NoError(t, os.RemoveAll(c.getVaultDataDirectory(node.Name)))
		c.startVaultNodes(node.Name)
		c.waitUntil(func() error {
			var status struct {
				Shards []struct {
					RetentionDays float64  `json:"retention_days"`
					LegalHolds    []string `json:"legal_holds"`
				} `json:"shards"`
			}
			c.vaultRunner.decodeJSON(&status, exitSuccess, "vault", "status", "--copy", node.Zone)
			for _, shard := range status.Shards {
				if shard.RetentionDays != 90 || !slices.Equal(shard.LegalHolds, []string{"case-1"}) {
					return fmt.Errorf("node=%s has policy=%+v, expected 90 days and case-1", node.Name, shard)
				}
			}
			return checkCount("shard_count", len(status.Shards), shardCount)
		})
	}
}
