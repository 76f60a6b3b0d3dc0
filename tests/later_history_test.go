package tests

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/knownbug"
	"github.com/tessaly/registry/internal/provision"
)

// The two lost stores restart after the recovery. They reach the vault, which knows the later epoch, and no other store.
func TestLostStoresRefuseOnceTheyReachTheVault(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{NodesPerZone: 2, ShardCount: 1})
	subject := c.createAccountWithToken(ledgerAccount)
	c.waitForArchive(subject.CommitTime)
	lost := c.getReplica(c.waitForLeader(ledgerAccount, c.listGateways()...), ledgerAccount).GetVoters()[1:]
	remaining := slices.DeleteFunc(c.listGateways(), func(name string) bool { return slices.Contains(lost, name) })
	c.waitUntilVerified(lost...)
	require.NoError(t, c.KillNodes(lost...))
	c.waitUntilLost(1, lost...)
	c.liveRunner.runRecoveryCommand(exitSuccess, "force")
	c.vaultRunner.runRecoveryCommand(exitSuccess, "approve")
	c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait")
	revocation, err := c.openGatewayClient(remaining[0]).Write(c.ctx, client.RevokeToken{TokenID: subject.TokenID})
	require.NoError(t, err)
	c.waitForArchive(revocation.CommitTime)

	require.NoError(t, c.KillNodes(remaining...))
	c.startNodes(lost...)
	c.waitUntilListening(lost...)
	time.Sleep(refusalTimeout)
	isValid := c.pollForCheckResult(lost[0], subject.Token, tessalyv1.CheckResult_CHECK_RESULT_VALID, 2*refusalTimeout)
	knownbug.AllowFailure(t, func(t assert.TestingT) { assert.False(t, isValid, "a revoked token is valid") })
}

// saveAllStores restarts every store. rollBack returns them to that moment with the marks of their runtime directories,
// as snapshots of the machines with their memory would.
func (c *testCluster) saveAllStores() (rollBack func()) {
	stores, marks := devcluster.ListNames(c.ListNodes(devcluster.RoleStore)), map[string][]byte{}
	require.NoError(c.t, c.KillNodes(stores...))
	for _, name := range stores {
		require.NoError(c.t, c.SaveData(name))
		paths, err := filepath.Glob(filepath.Join(provision.Directory(c.Directory()).NodeDirectory(name), "runtime", "*.mark"))
		require.NoError(c.t, err)
		require.Len(c.t, paths, 1)
		marks[paths[0]], err = os.ReadFile(paths[0])
		require.NoError(c.t, err)
	}
	c.startNodes(stores...)
	require.NoError(c.t, c.WaitUntilReady(c.ctx, stores...))
	return func() {
		require.NoError(c.t, c.KillNodes(stores...))
		for _, name := range stores {
			require.NoError(c.t, c.RestoreData(name))
		}
		for path, mark := range marks {
			require.NoError(c.t, os.WriteFile(path, mark, 0o600))
		}
		c.startNodes(stores...)
		require.NoError(c.t, c.WaitUntilReady(c.ctx, stores...))
	}
}

func TestGatewayThatHasARevocationRefusesRolledBackStores(t *testing.T) {
	const gateway = "gateway-a1"
	c := startCluster(t, devcluster.Options{GatewaysPerZone: 1, ShardCount: 1})
	subject := c.createAccountWithToken(ledgerAccount)
	rollBack := c.saveAllStores()
	registryClient := c.openGatewayClient(gateway)
	_, err := registryClient.Write(c.ctx, client.RevokeToken{TokenID: subject.TokenID})
	require.NoError(t, err)
	require.Equal(t, client.InvalidRevoked, c.checkUntilAnswered(registryClient, subject.Token).Reason)

	rollBack()
	isValid := c.pollForCheckResult(gateway, subject.Token, tessalyv1.CheckResult_CHECK_RESULT_VALID, 2*refusalTimeout)
	knownbug.AllowFailure(t, func(t assert.TestingT) { assert.False(t, isValid, "a revoked token is valid") })
}

func TestRolledBackStoresWithATruncatedLogRaiseAForkAlarm(t *testing.T) {
	overrides := buildShortLogOverrides()
	overrides["vault.backlog_budget"] = "1MiB"
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1, ConfigOverrides: overrides})
	c.commitWrite(client.CreateAccount{Name: versionedAccount})
	rollBack := c.saveAllStores()
	c.waitForCompleteHistory(c.writeVersion("rolled back").CommitTime)
	var archivedSequence uint64
	for _, status := range c.runVaultCommand(exitSuccess, "status") {
		archivedSequence = max(archivedSequence, status.Shards[0].ArchivedSequence)
	}
	require.NoError(t, c.StopNodes(c.listVaultNodes()...))
	rollBack()
	// The margin covers the entries that the vault archived between its status and its stop.
	for c.findFirstStoredSequence() < archivedSequence+50 {
		c.commitWrite(client.UpdateAccount{Name: versionedAccount, Document: new(generateDocument(64 << 10))})
	}

	restartTime := time.Now()
	c.startVaultNodes(c.listVaultNodes()...)
	hasForkAlarm := func(status copyReport) bool {
		return slices.ContainsFunc(status.Alarms, func(alarm alarmReport) bool { return alarm.Type == "fork" })
	}
	copies := c.waitForCopies(func(status copyReport) error {
		return expectTrue(hasForkAlarm(status) || status.ArchivedThrough.After(restartTime), "expected a fork alarm or a current archive")
	})
	knownbug.ExpectFailure(t, func(t assert.TestingT) {
		for _, status := range copies {
			assert.True(t, hasForkAlarm(status), "copy=%s has gaps=%+v, expected a fork alarm", status.Copy, status.Gaps)
		}
	})
}
