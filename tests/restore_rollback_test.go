package tests

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// An undetected rollback starts no epoch on the stores, so only a job sends them the lost revocation.
func TestRestoreReappliesARevocationThatARollbackLost(t *testing.T) {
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
	revoked := c.createAccountWithToken(versionedAccount)
	restartStores(c.SaveData)
	for range 40 {
		c.writeVersion("lost")
	}
	c.waitForCompleteHistory(c.commitWrite(client.RevokeAccountTokens{Account: versionedAccount}).CommitTime)
	restartStores(c.RestoreData)
	// Its sequence is below that of the lost revocation.
	later := c.commitWrite(client.IssueToken{Account: versionedAccount})
	c.waitForAlarm("fork", true)
	c.runVaultCommand(exitSuccess, "epoch", "open", "--yes")
	for range 80 {
		c.writeVersion("second epoch")
	}
	c.waitForAlarm("fork", false)
	// The alarm ends before a copy has the image at which the new epoch's restorable interval starts.
	c.waitForArchive(time.Now())

	var report struct {
		RevocationsReapplied int `json:"revocations_reapplied"`
	}
	target := c.writeVersion("target").CommitTime
	c.waitForArchive(target)
	c.runner.decodeJSON(&report, exitSuccess, "restore", "run", "--yes", "--timeout", "1m", "--prefix", "app/", "--to", formatTime(target))
	require.Equal(t, 1, report.RevocationsReapplied)
	c.requireInvalid(revoked.Token, reasonRevoked)
	c.requireValid(later.Token)
}
