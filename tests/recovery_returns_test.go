package tests

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/provision"
	"github.com/tessaly/registry/internal/vault/setup"
)

func TestLostRevocationOfASecretCoversItsSecondImport(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 2})
	accounts := []string{ledgerAccount, "other-0"}
	for index := 1; c.GetShard(accounts[1]) == c.GetShard(ledgerAccount); index++ {
		accounts[1] = fmt.Sprint("other-", index)
	}
	for _, account := range accounts {
		c.commitWrite(client.CreateAccount{Name: account})
	}
	c.stopC1WithEveryWrite()
	// An attempt that a change of leader interrupts makes the next one find the token.
	importToken := func(imported client.ImportedToken) string {
		result := c.importToken(imported)
		require.Contains(t, []client.ImportOutcome{client.ImportImported, client.ImportExisting}, result.Outcome, "error=%v", result.Err)
		return result.TokenID
	}
	importToken(describeImport(ledgerAccount, "unrevoked"))
	for _, account := range accounts {
		c.commitWrite(client.RevokeToken{TokenID: importToken(describeImport(ledgerAccount, "secret-"+account))})
	}
	c.waitForArchive(time.Now())
	require.NoError(t, c.KillNodes(c.listVaultNodes()...))
	c.replaceDisks("a1", "b1")
	c.startNodes("c1")
	c.waitUntilLost(2)
	c.liveRunner.runRecoveryCommand(exitSuccess, "force", "--without-vault")
	missingSince := c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait").MissingSince
	c.liveRunner.runRecoveryCommand(exitSuccess, "accept", "--missing-since", formatTime(missingSince), "--without-vault")
	importAgain := func(account, secret string) string {
		imported := describeImport(account, secret)
		imported.ExpireTime = time.Now().Add(3 * day)
		return importToken(imported)
	}
	importAgain(ledgerAccount, "unrevoked")
	tokenIDs := []string{importAgain(accounts[0], "secret-"+accounts[0]), importAgain(accounts[1], "secret-"+accounts[1])}

	c.startVaultNodes(c.listVaultNodes()...)
	for index, account := range accounts {
		c.waitUntilRevoked(tokenIDs[index])
		c.requireInvalid("secret-"+account, reasonRevoked)
	}
	c.requireValid("unrevoked")
}

// The returned store resolves the leader's name to itself, as a machine does whose replacement leads.
func TestStoreThatReachesNoLeaderSendsItsRevocationsThroughAnother(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{DisableVault: true, ShardCount: 1})
	revoked := c.createAccountWithToken(ledgerAccount)
	c.stopC1WithEveryWrite()
	c.commitWrite(client.RevokeToken{TokenID: revoked.TokenID})
	c.forceRecoveryFromC1()
	c.waitUntilSafeToStopAZone()

	require.NoError(t, errors.Join(c.KillNodes("a1"), c.RestoreData("a1")))
	node := c.loadNodeConfiguration("a1")
	node.Peers[c.waitForLeader(ledgerAccount, "b1", "c1")] = c.getNode("a1").NodeAddress
	require.NoError(t, config.Write(provision.Directory(c.Directory()).NodeConfigFile("a1"), node))
	c.startNodes("a1")
	c.waitUntilRevoked(revoked.TokenID)
}

func TestCopyThatBackfillsALostRevocationAfterItsReportStopsTheChecks(t *testing.T) {
	c, revoked, _ := rebuildWithoutVaultA(t)
	c.waitUntil(func() error {
		pending := c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait").Shards[0].PendingCopies
		return expectTrue(slices.Equal(pending, []string{"zone-a"}), "pending_copies=%v", pending)
	})
	restartCopy := func(name string, adjust func(*setup.Config)) {
		path := setup.Directory(c.Directory()).NodeConfigFile(name)
		node, err := setup.LoadConfig(path)
		require.NoError(t, err)
		adjust(node)
		require.NoError(t, errors.Join(c.KillNodes(name), config.Write(path, node)))
		c.startNodes(name)
	}
	// A copy retries an epoch boundary after 120 flush intervals.
	restartCopy("vault-b", func(node *setup.Config) { node.FlushInterval.Duration = 20 * time.Millisecond })
	require.NoError(t, c.WaitUntilReady(c.ctx, "vault-b"))
	c.waitUntilCopyHas("zone-b", time.Now())
	var stores map[string]string
	restartCopy("vault-a", func(node *setup.Config) {
		stores, node.Stores = node.Stores, map[string]string{"a1": c.getNode("vault-a").GRPCAddress}
	})
	c.waitUntilNodesReport(contradictedProblem, c.listGateways()...)

	restartCopy("vault-a", func(node *setup.Config) { node.Stores = stores })
	c.waitUntilRevoked(revoked.TokenID)
}

func TestApprovalContinuesFromAStoreThatTheSurvivorDoesNotKnow(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{NodesPerZone: 2, ShardCount: 1})
	c.waitForArchive(c.createAccountWithToken(ledgerAccount).CommitTime)
	for _, name := range []string{"a2", "c2", "b2"} {
		c.changeMembership("drain-node", name)
		c.changeMembership("remove-node", name)
	}
	require.NoError(t, c.KillNodes("a2", "c2"))
	c.waitUntil(func() error {
		output, err := c.liveRunner.buildCommand("cluster", "status", "--endpoint", c.getNode("a1").GRPCAddress).Output()
		return errors.Join(err, expectTrue(!regexp.MustCompile(`\bb2\b`).Match(output), "a1 still lists b2"))
	})
	require.NoError(t, c.KillNodes("a1"))
	c.changeMembership("add-node", "b2", "--address", c.getNode("b2").NodeAddress)
	c.changeMembership("drain-node", "b1", "--detach")
	c.waitUntil(func() error {
		voters := c.getReplica("c1", ledgerAccount).GetVoters()
		return expectTrue(!slices.Contains(voters, "b1"), "voters=%v", voters)
	})
	require.NoError(t, c.KillNodes(c.listVaultNodes()...))
	c.commitWrite(client.CreateAccount{Name: "acknowledged"})
	require.NoError(t, c.KillNodes("b2"))
	c.replaceDisks("b1", "c1")
	c.startNodes("a1")
	c.startVaultNodes(c.listVaultNodes()...)
	c.waitUntilLost(1)
	c.liveRunner.runRecoveryCommand(exitSuccess, "force")
	plannedEpoch := c.liveRunner.runRecoveryCommand(exitSuccess, "status").Shards[0].Epoch

	c.startNodes("b2")
	c.waitUntil(func() error {
		epoch := c.liveRunner.runRecoveryCommand(exitSuccess, "status").Shards[0].Epoch
		return expectTrue(epoch > plannedEpoch, "epoch=%d, expected a later one with another seed", epoch)
	})
	c.waitUntil(func() error { return c.vaultRunner.buildCommand("--yes", "recovery", "approve").Run() })
	c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait").requireShards(t, "quarantined", "store:b2")
	require.Equal(t, []string{"acknowledged"}, c.listAccountNames("acknowledged"))
}

func TestForcedRecoveryKeepsTheBacklogOfADrainedStore(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{NodesPerZone: 2, ShardCount: 1})
	c.waitForArchive(c.createAccountWithToken(versionedAccount).CommitTime)
	voters := c.getReplica(c.waitForLeader(ledgerAccount, c.listGateways()...), ledgerAccount).GetVoters()
	require.NoError(t, c.KillNodes(c.listVaultNodes()...))
	backlog := c.writeVersion("in the backlog")
	c.writeVersion("last of the first epoch")
	c.changeMembership("drain-node", voters[0], "--detach")
	c.waitUntilNoVoter(voters[0])
	require.NoError(t, c.KillNodes(voters[1]))
	c.writeVersion("on the new voter")
	require.NoError(t, c.KillNodes(voters[2]))
	c.waitUntilLost(1, voters[1:]...)
	c.liveRunner.runRecoveryCommand(exitSuccess, "force", "--without-vault")
	c.waitUntil(func() error {
		return checkLogMatches(c.getNode(voters[0]).LogFile, "has the revocations of an abandoned replica")
	})

	c.requireForkUntilAnEpochIsOpened(c.writeVersion("second epoch").CommitTime)
	c.requireRestoredVersion(backlog.CommitTime, "in the backlog")
}

func TestTrustThatHelpsOnlySomeShardsFails(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{DisableVault: true, NodesPerZone: 2, ShardCount: 2})
	trusted := c.getReplica(c.waitForLeader(ledgerAccount, c.listGateways()...), ledgerAccount).GetVoters()[:2]
	c.waitUntilSafeToStopAZone()
	require.NoError(t, errors.Join(c.KillNodes(c.listGateways()...), c.ClearRuntimeDirectory(trusted[0]), c.ClearRuntimeDirectory(trusted[1])))
	c.startNodes(trusted...)
	arguments := []string{"--timeout", "1m", "--yes", "cluster", "trust-disk", "--witness-stopped", "--endpoint", c.getNode(trusted[0]).GRPCAddress}
	c.waitUntil(func() error { return c.liveRunner.buildCommand(append(slices.Clip(arguments), "--dry-run")...).Run() })
	_, stderr := c.liveRunner.runText(exitFailure, arguments...)
	require.Contains(t, stderr, "stay down")
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
}

func TestVaultCommandOutlastsSlowHandshakes(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	for _, name := range c.listVaultNodes() {
		require.NoError(t, c.PauseNode(name))
	}
	command := c.vaultRunner.buildCommand("--timeout", "1m", "vault", "status")
	require.NoError(t, command.Start())
	time.Sleep(3 * time.Second)
	for _, name := range c.listVaultNodes() {
		require.NoError(t, c.ResumeNode(name))
	}
	require.NoError(t, command.Wait())
}
