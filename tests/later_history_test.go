package tests

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/knownbug"
	"github.com/tessaly/registry/internal/provision"
)

// The two lost stores restart after the recovery. They reach nobody, and then only the vault, which knows the later epoch.
func TestLostStoresRefuseWithAndWithoutTheVault(t *testing.T) {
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

	require.NoError(t, c.KillNodes(append(c.listVaultNodes(), remaining...)...))
	c.startNodes(lost...)
	c.waitUntilListening(lost...)
	c.requireColdStartWait(lost[0], subject.Token)
	c.startNodes(c.listVaultNodes()...)
	c.waitUntilNodesReport(contradictedProblem, lost...)
	c.requireNeverValid(lost[0], subject.Token)

	// The evidence outlasts its observer and a restart, and stops writes too.
	require.NoError(t, c.KillNodes(append(c.listVaultNodes(), lost...)...))
	c.startNodes(lost...)
	c.waitUntilNodesReport(contradictedProblem, lost...)
	ctx, cancel := context.WithTimeout(c.ctx, 4*time.Second)
	defer cancel()
	_, err = c.openGatewayClient(lost[0]).Write(ctx, client.CreateAccount{Name: "abandoned"})
	require.Error(t, err)

	c.startNodes(append(c.listVaultNodes(), remaining...)...)
	c.waitUntilRevoked(subject.TokenID)
}

// The lost stores cannot connect to a node that knows the recovery, and only a gateway connects to them.
func TestGatewayTellsLostStoresOfTheRecovery(t *testing.T) {
	const gateway = "gateway-a1"
	c := startIdleRestoreCluster(t, devcluster.Options{DisableVault: true, NodesPerZone: 2, GatewaysPerZone: 1, ShardCount: 1})
	c.createAccountWithToken(ledgerAccount)
	stores := devcluster.ListNames(c.ListNodes(devcluster.RoleStore))
	lost := c.getReplica(c.waitForLeader(ledgerAccount, stores...), ledgerAccount).GetVoters()[1:]
	require.NoError(t, c.KillNodes(lost...))
	c.waitUntilLost(1, lost...)
	c.liveRunner.runRecoveryCommand(exitSuccess, "force")
	epoch := c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait").Shards[0].Epoch
	require.NoError(t, c.WaitUntilReady(c.ctx, gateway))

	require.NoError(t, c.KillNodes(append(stores, "gateway-b1", "gateway-c1")...))
	for _, name := range lost {
		path := provision.Directory(c.Directory()).NodeConfigFile(name)
		node, err := config.LoadNode(path)
		require.NoError(t, err)
		delete(node.Peers, gateway)
		require.NoError(t, config.Write(path, node))
	}
	c.startNodes(lost...)
	c.waitUntil(func() error {
		status, err := c.GetNodeStatus(c.ctx, lost[0])
		return errors.Join(err, expectTrue(status.GetTopologyVersion() >= epoch, "topology_version=%d, expected at least %d", status.GetTopologyVersion(), epoch))
	})
}

const contradictedProblem = "see 'Contradicted history' in the runbook"

func (c *testCluster) waitUntilNodesReport(expected string, names ...string) {
	c.t.Helper()
	for _, name := range names {
		c.waitForProblem(name, expected)
	}
}

func (c *testCluster) requireNeverValid(gateway, secret string) {
	c.t.Helper()
	require.False(c.t, c.pollForCheckResult(gateway, secret, tessalyv1.CheckResult_CHECK_RESULT_VALID, 2*refusalTimeout), "gateway=%s: a revoked token is valid", gateway)
}

// saveStores restarts the named stores, or all. rollBack returns them to that moment with the marks of their runtime directories,
// as snapshots of the machines with their memory would.
func (c *testCluster) saveStores(stores ...string) (rollBack func()) {
	if len(stores) == 0 {
		stores = devcluster.ListNames(c.ListNodes(devcluster.RoleStore))
	}
	marks := map[string][]byte{}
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
	voters := c.getReplica(c.waitForLeader(ledgerAccount, devcluster.ListNames(c.ListNodes(devcluster.RoleStore))...), ledgerAccount).GetVoters()
	return func() {
		require.NoError(c.t, c.KillNodes(stores...))
		for _, name := range stores {
			require.NoError(c.t, c.RestoreData(name))
		}
		for path, mark := range marks {
			require.NoError(c.t, os.WriteFile(path, mark, 0o600))
		}
		c.startNodes(stores...)
		c.waitUntilVerified(slices.DeleteFunc(slices.Clone(stores), func(name string) bool { return !slices.Contains(voters, name) })...)
	}
}

// The stores see exactly what they saw before the revocation, their marks included.
func TestRolledBackStoresRefuseBeforeTheVaultReturns(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	subject := c.createAccountWithToken(ledgerAccount)
	rollBack := c.saveStores()
	c.waitForArchive(c.commitWrite(client.RevokeToken{TokenID: subject.TokenID}).CommitTime)
	require.NoError(t, c.KillNodes(c.listVaultNodes()...))
	rollBack()
	c.watchNeverValid(subject.Token)
	c.requireColdStartWait("a1", subject.Token)
	c.startVaultNodes(c.listVaultNodes()...)
	c.waitUntilNodesReport(contradictedProblem, c.listGateways()...)
	c.requireNeverValid("a1", subject.Token)
}

func TestGatewayThatHasARevocationRefusesRolledBackStores(t *testing.T) {
	const observer, restarted = "gateway-a1", "gateway-b1"
	c := startIdleRestoreCluster(t, devcluster.Options{DisableVault: true, GatewaysPerZone: 1, ShardCount: 1})
	subject, other := c.createAccountWithToken(ledgerAccount), c.createAccountWithToken("other")
	rollBack := c.saveStores()
	revocation := c.commitWrite(client.RevokeToken{TokenID: subject.TokenID})
	c.requireInvalid(subject.Token, reasonRevoked)

	require.NoError(t, c.KillNodes(restarted))
	rollBack()
	c.requireNeverValid(observer, subject.Token)
	c.waitUntilNodesReport(contradictedProblem, devcluster.ListNames(c.ListNodes(devcluster.RoleStore))...)
	c.startNodes(restarted)
	c.waitUntilListening(restarted)
	c.requireNeverValid(restarted, subject.Token)

	c.waitUntilLost(1)
	c.liveRunner.runRecoveryCommand(exitSuccess, "force")
	status := c.waitForQuarantine("store:", revocation)
	require.False(t, status.MissingSince.Before(other.CommitTime), "missing_since=%s", status.MissingSince)
	c.acceptLoss(status)
	c.requireValid(other.Token)
	// The gateway has unloaded the shard, and the recovery takes revocations only from stores and vault copies.
	result := c.checkOnEveryGateway(subject.Token)[observer].GetResult()
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, tessalyv1.CheckResult_CHECK_RESULT_INVALID, result) })
}

// No store has an entry with the gateway's sequence any more, so no hash can be compared.
func TestGatewayRefusesRolledBackStoresWithATruncatedLog(t *testing.T) {
	const observer = "gateway-a1"
	c := startIdleRestoreCluster(t, devcluster.Options{DisableVault: true, GatewaysPerZone: 1, ShardCount: 1, ConfigOverrides: buildShortLogOverrides()})
	stores := devcluster.ListNames(c.ListNodes(devcluster.RoleStore))
	subject := c.createAccountWithToken(ledgerAccount)
	rollBack := c.saveStores()
	c.commitWrite(client.RevokeToken{TokenID: subject.TokenID})
	c.requireInvalid(subject.Token, reasonRevoked)
	require.NoError(t, errors.Join(c.PauseNode(observer), c.KillNodes("gateway-b1", "gateway-c1")))
	observedIndex := c.getReplica(c.waitForLeader(ledgerAccount, stores...), ledgerAccount).GetLastIndex()
	rollBack()
	c.startNodes("gateway-b1")
	require.NoError(t, c.WaitUntilReady(c.ctx, "gateway-b1"))
	c.operator = c.openGatewayClient("gateway-b1")
	for _, name := range stores {
		// The margin covers the Raft entries that have no sequence.
		for c.getReplica(name, ledgerAccount).GetFirstIndex() < observedIndex+50 {
			c.commitWrite(client.UpdateAccount{Name: ledgerAccount, Document: new(generateDocument(64 << 10))})
		}
	}
	// A restart empties the stores' tails in memory.
	require.NoError(t, c.KillNodes(stores...))
	c.startNodes(stores...)

	require.NoError(t, c.ResumeNode(observer))
	c.requireNeverValid(observer, subject.Token)
	c.waitUntilNodesReport(contradictedProblem, observer, "gateway-b1")
}

// By Raft's rule the rolled-back stores have the newer log, so the recovery continues from them.
func TestIntactStoreSendsTheRevocationsThatARollbackLost(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{DisableVault: true, ShardCount: 1})
	subject := c.createAccountWithToken(ledgerAccount)
	rollBack := c.saveStores("a1", "b1")
	c.commitWrite(client.RevokeToken{TokenID: subject.TokenID})
	c.requireInvalid(subject.Token, reasonRevoked)
	lostTerm := c.getReplica("c1", ledgerAccount).GetTerm()
	require.NoError(t, c.PauseNode("c1"))
	rollBack()
	for c.getReplica("a1", ledgerAccount).GetTerm() <= lostTerm+1 {
		leader := c.waitForLeader(ledgerAccount, "a1", "b1")
		require.NoError(t, c.KillNodes(leader))
		c.startNodes(leader)
	}
	require.NoError(t, c.WaitUntilReady(c.ctx, "a1", "b1"))

	require.NoError(t, c.ResumeNode("c1"))
	c.waitUntilNodesReport(contradictedProblem, c.listGateways()...)
	c.waitUntilLost(1)
	c.liveRunner.runRecoveryCommand(exitSuccess, "force")
	c.acceptLoss(c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait"))
	c.requireInvalid(subject.Token, reasonRevoked)
}

func TestStoresThatResumeWithTheirMarksBesideARunningVaultNeverAnswer(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	subject := c.createAccountWithToken(ledgerAccount)
	rollBack := c.saveStores()
	c.waitForArchive(c.commitWrite(client.RevokeToken{TokenID: subject.TokenID}).CommitTime)
	c.watchNeverValid(subject.Token)
	rollBack()
	c.waitUntilNodesReport(contradictedProblem, c.listGateways()...)
}

func TestVaultStopsTheChecksOfRolledBackStoresUntilARecovery(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	subject, other := c.createAccountWithToken(ledgerAccount), c.createAccountWithToken("other")
	rollBack := c.saveStores()
	// The vault's history stays the longer one.
	for range 200 {
		c.commitWrite(client.IssueToken{Account: ledgerAccount})
	}
	revocation := c.commitWrite(client.RevokeAccountTokens{Account: ledgerAccount})
	c.waitForArchive(revocation.CommitTime)
	c.rollBackWithoutVault(rollBack)
	c.watchNeverValid(subject.Token)
	ctx, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	_, err := c.operator.Write(ctx, client.RotateToken{TokenID: subject.TokenID, TTL: time.Hour})
	require.Error(t, err)
	abandoned := c.createAccountWithToken("abandoned")
	c.commitWrite(client.RevokeAccountTokens{Account: "abandoned"})

	c.waitUntilLost(1)
	c.liveRunner.runRecoveryCommand(exitSuccess, "force")
	c.waitUntil(func() error { return c.vaultRunner.buildCommand("--yes", "recovery", "approve").Run() })
	c.acceptLoss(c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait"))
	c.requireInvalid(subject.Token, reasonRevoked)
	c.requireValid(other.Token)
	c.commitWrite(client.CreateAccount{Name: "abandoned"})
	_, err = c.operator.Write(c.ctx, client.IssueToken{Account: "abandoned", TokenID: abandoned.TokenID})
	require.ErrorContains(t, err, "was revoked")
}

func TestRolledBackStoresWithATruncatedLogRaiseAForkAlarm(t *testing.T) {
	overrides := buildShortLogOverrides()
	overrides["vault.backlog_budget"] = "1MiB"
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1, ConfigOverrides: overrides})
	c.commitWrite(client.CreateAccount{Name: versionedAccount})
	rollBack := c.saveStores()
	c.waitForCompleteHistory(c.writeVersion("rolled back").CommitTime)
	var archivedSequence uint64
	for _, status := range c.runVaultCommand(exitSuccess, "status") {
		archivedSequence = max(archivedSequence, status.Shards[0].ArchivedSequence)
	}
	require.NoError(t, c.StopNodes(c.listVaultNodes()...))
	rollBack()
	c.reportEmptyCopies(c.listVaultNodes()...)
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
	for _, status := range copies {
		require.True(t, hasForkAlarm(status), "copy=%s has gaps=%+v, expected a fork alarm", status.Copy, status.Gaps)
	}
	c.waitUntilNodesReport(contradictedProblem, c.listGateways()...)
}
