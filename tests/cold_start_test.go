package tests

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// The stores verify each other's backups. Only one copy has the revocation, and the other two agree with the backups.
func TestStoresThatBootFromBackupsAcceptNoRevokedToken(t *testing.T) {
	t.Parallel()
	for name, enableLeases := range map[string]bool{"lease": true, "barrier": false} {
		t.Run(name, func(t *testing.T) {
			c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1, EnableLeases: enableLeases})
			subject := c.createAccountWithToken(ledgerAccount)
			c.waitForArchive(subject.CommitTime)
			require.NoError(t, c.Isolate("vault-a"))
			require.NoError(t, c.Isolate("vault-b"))
			restoreDisks := c.backUpDisksWithoutWaiting()
			c.reportEmptyCopies("vault-a", "vault-b")
			c.waitUntilCopyHas("zone-c", c.commitWrite(client.RevokeToken{TokenID: subject.TokenID}).CommitTime)
			require.NoError(t, c.KillNodes(c.listGateways()...))
			require.NoError(t, c.Heal())
			restoreDisks()
			c.waitUntilListening(c.listGateways()...)
			c.watchNeverValid(subject.Token)
			c.waitUntilNodesReport(contradictedProblem, c.listGateways()...)

			// The marks now vouch for the disks.
			require.NoError(t, c.KillNodes(c.listGateways()...))
			c.startNodes(c.listGateways()...)
			c.waitUntilListening(c.listGateways()...)
			c.watchNeverValid(subject.Token)
			c.waitUntilNodesReport(contradictedProblem, c.listGateways()...)
		})
	}
}

// Without the vault, only the stored evidence tells the operator that the shard needs a recovery.
func TestReportedForkOutlastsARestartWithoutTheVault(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	subject := c.createAccountWithToken(ledgerAccount)
	restoreDisks := c.backUpDisks()
	c.waitForArchive(c.commitWrite(client.RevokeToken{TokenID: subject.TokenID}).CommitTime)
	restoreDisks()
	c.requireRefusedEpoch()

	require.NoError(t, c.KillNodes(append(c.listVaultNodes(), c.listGateways()...)...))
	c.startNodes(c.listGateways()...)
	c.waitUntilVerified(c.listGateways()...)
	require.False(t, c.pollForCheckResult("a1", subject.Token, tessalyv1.CheckResult_CHECK_RESULT_VALID, 8*time.Second))
	c.waitUntilNodesReport(contradictedProblem, c.listGateways()...)

	c.startVaultNodes(c.listVaultNodes()...)
	c.recoverFromFork()
	c.requireInvalid(subject.Token, reasonRevoked)
}

// requireColdStartWait requires that the status names the missing vault, and that the token stays refused for longer than any copy
// may take to report.
func (c *testCluster) requireColdStartWait(store, secret string) {
	c.t.Helper()
	require.False(c.t, c.pollForCheckResult(store, secret, tessalyv1.CheckResult_CHECK_RESULT_VALID, 9*time.Second), "gateway=%s: the token is valid", store)
	c.waitForProblem(store, "trust-disk --without-vault")
}

func (c *restoreCluster) rebootStores(names ...string) {
	require.NoError(c.t, c.KillNodes(names...))
	for _, name := range names {
		require.NoError(c.t, c.ClearRuntimeDirectory(name))
	}
	c.startNodes(names...)
	c.waitUntilListening(names...)
}

func TestBackupsWaitForAMajorityOfTheCopies(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	subject := c.createAccountWithToken(ledgerAccount)
	require.NoError(t, c.KillNodes("vault-a"))
	restoreDisks := c.backUpDisks()
	revocation := c.commitWrite(client.RevokeToken{TokenID: subject.TokenID})
	c.waitUntilCopyHas("zone-c", revocation.CommitTime)
	require.NoError(t, c.KillNodes("vault-b", "vault-c"))
	c.watchNeverValid(subject.Token)
	restoreDisks()
	c.startNodes("vault-a")
	c.waitUntilVerified(c.listGateways()...)
	c.requireColdStartWait("a1", subject.Token)
	c.startNodes("vault-c")
	c.waitUntilNodesReport(contradictedProblem, c.listGateways()...)
}

// c1 misses the revocation, and has the newest log once the others have returned to their backups.
func TestLaggingVoterDoesNotEndTheWaitOfBackups(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	subject := c.createAccountWithToken(ledgerAccount)
	restored := []string{"a1", "b1"}
	require.NoError(t, c.KillNodes(restored...))
	require.NoError(t, errors.Join(c.SaveData("a1"), c.SaveData("b1")))
	c.startNodes(restored...)
	require.NoError(t, c.WaitUntilReady(c.ctx, c.listGateways()...))
	// A partition only withholds bytes. What another leader has sent to c1's store or gateway would arrive after a quick Heal, but a
	// new leader sends them no write until they answer.
	c.pinLeader(ledgerAccount, "c1")
	require.NoError(t, c.Isolate("c1"))
	c.waitForArchive(c.commitWrite(client.RevokeToken{TokenID: subject.TokenID}).CommitTime)
	require.NoError(t, c.KillNodes(append(c.listVaultNodes(), restored...)...))
	require.NoError(t, errors.Join(c.RestoreData("a1"), c.RestoreData("b1"), c.Heal()))
	c.watchNeverValid(subject.Token)
	c.rebootStores(restored...)
	c.waitUntilVerified(restored...)
	c.requireColdStartWait("a1", subject.Token)

	// The marks now vouch for the backups.
	require.NoError(t, c.KillNodes(restored...))
	c.startNodes(restored...)
	c.waitUntilNodesReport("trust-disk --without-vault", restored...)
	c.startNodes(c.listVaultNodes()...)
	c.waitUntilNodesReport(contradictedProblem, c.listGateways()...)
}

func TestPowerLossNeedsNoOperatorWithOneCopyDead(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 2})
	subject := c.createAccountWithToken(ledgerAccount)
	require.NoError(t, c.KillNodes(c.listVaultNodes()...))
	c.rebootStores(c.listGateways()...)
	c.startNodes("vault-b", "vault-c")
	require.NoError(t, c.WaitUntilReady(c.ctx, c.listGateways()...))
	c.requireValid(subject.Token)
}

func TestRestartsAndPausesNeedNoVault(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 2})
	subject := c.createAccountWithToken(ledgerAccount)
	require.NoError(t, c.KillNodes(c.listVaultNodes()...))
	for _, name := range c.listGateways() {
		c.rebootStores(name)
		require.NoError(t, c.WaitUntilReady(c.ctx, name))
	}

	require.NoError(t, c.KillNodes("a1", "b1"))
	c.startNodes("b1")
	require.NoError(t, c.WaitUntilReady(c.ctx, "b1"))
	c.startNodes("a1")
	require.NoError(t, c.WaitUntilReady(c.ctx, "a1"))

	c.pauseForTimeGap("c1")
	c.commitWrite(client.IssueToken{Account: ledgerAccount})
	require.True(t, c.pollForCheckResult("c1", subject.Token, tessalyv1.CheckResult_CHECK_RESULT_VALID, testTimeout))
}

// pauseForTimeGap stops the processes for long enough that they cannot tell it from a snapshot of their memory.
func (c *testCluster) pauseForTimeGap(names ...string) {
	for _, name := range names {
		require.NoError(c.t, c.PauseNode(name))
	}
	time.Sleep(4 * time.Second)
	for _, name := range names {
		require.NoError(c.t, c.ResumeNode(name))
	}
}

func TestStoresWaitForTheVaultAfterAGapInTime(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	subject := c.createAccountWithToken(ledgerAccount)
	c.waitForArchive(subject.CommitTime)
	require.NoError(t, c.KillNodes(c.listVaultNodes()...))
	c.pauseForTimeGap(c.listGateways()...)
	c.requireColdStartWait("a1", subject.Token)
	c.startNodes(c.listVaultNodes()...)
	require.True(t, c.pollForCheckResult("a1", subject.Token, tessalyv1.CheckResult_CHECK_RESULT_VALID, testTimeout))
}

func TestTrustDiskEndsAColdStartWithoutTheVault(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 2})
	subject := c.createAccountWithToken(ledgerAccount)
	require.NoError(t, c.KillNodes(c.listVaultNodes()...))
	c.rebootStores(c.listGateways()...)
	c.waitUntilNodesReport("shards [0 1]: this store's checks wait until a majority", c.listGateways()...)
	output, err := c.liveRunner.buildCommand("--yes", "cluster", "trust-disk").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "pass --without-vault")

	require.Len(t, c.trustDisks(nil, "--without-vault").Shards, 2)
	require.NoError(t, c.WaitUntilReady(c.ctx, c.listGateways()...))
	c.requireValid(subject.Token)
	revocation := c.commitWrite(client.RevokeToken{TokenID: subject.TokenID})
	c.startVaultNodes(c.listVaultNodes()...)
	c.waitUntil(func() error { return c.vaultRunner.buildCommand("--yes", "vault", "epoch", "open").Run() })
	c.waitForArchive(revocation.CommitTime)
}

// The three stores that keep running are in every quorum of the six voters, but not of the five that acknowledge the revocation.
func TestDemotedVoterDoesNotEndTheWaitOfBackups(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1, NodesPerZone: 2, VotersPerZone: 2})
	subject := c.createAccountWithToken(ledgerAccount)
	restored := []string{"a1", "a2", "b1"}
	countVoters := func(expected int) func() error {
		return func() error {
			return checkCount("voter_count", len(c.getReplica("b2", ledgerAccount).GetVoters()), expected)
		}
	}
	for _, name := range restored {
		require.NoError(t, errors.Join(c.KillNodes(name), c.SaveData(name)))
		c.startNodes(name)
		require.NoError(t, c.WaitUntilReady(c.ctx, name))
	}
	c.waitUntil(countVoters(6))
	require.NoError(t, errors.Join(c.Isolate("c1"), c.Isolate("c2")))
	c.waitUntil(countVoters(5))
	c.waitForArchive(c.commitWrite(client.IssueToken{Account: ledgerAccount}).CommitTime)
	// As in the test of the lagging voter, neither the store nor the gateway of a leader receives anything late.
	c.pinLeader(ledgerAccount, "b2")
	require.NoError(t, c.Isolate("b2"))
	c.waitForArchive(c.commitWrite(client.RevokeToken{TokenID: subject.TokenID}).CommitTime)
	require.NoError(t, c.KillNodes(append(c.listVaultNodes(), restored...)...))
	for _, name := range restored {
		require.NoError(t, c.RestoreData(name))
	}
	require.NoError(t, c.Heal())
	c.watchNeverValid(subject.Token)
	c.rebootStores(restored...)
	c.waitUntilVerified(restored...)
	c.requireColdStartWait("a1", subject.Token)
}

// The lagging zone c and the late b2 are in every quorum, and the backups may have overwritten the revocation in the log of b2.
func TestLateVoterDoesNotEndTheWaitOfBackups(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1, NodesPerZone: 2, VotersPerZone: 2})
	subject := c.createAccountWithToken(ledgerAccount)
	restored := []string{"a1", "a2", "b1"}
	for _, name := range restored {
		require.NoError(t, errors.Join(c.KillNodes(name), c.SaveData(name)))
		c.startNodes(name)
		require.NoError(t, c.WaitUntilReady(c.ctx, name))
		c.testCluster.waitForVoters(6, survivesTwoStores)
	}
	c.waitForArchive(c.commitWrite(client.IssueToken{Account: ledgerAccount}).CommitTime)
	// As a follower, b2 stops before it knows of the commit.
	c.pinLeader(ledgerAccount, "a1")
	leaderClient := c.openGatewayClient("a1")
	require.NoError(t, errors.Join(c.Isolate("c1"), c.Isolate("c2")))
	require.NoError(t, c.writeUntilAnswered(leaderClient, client.RevokeToken{TokenID: subject.TokenID}))
	require.NoError(t, c.KillNodes(slices.Concat([]string{"b2"}, restored, c.listVaultNodes())...))
	// The partition withholds the revocation from zone c, which would still receive it unless its streams time out first.
	time.Sleep(4 * time.Second)
	for _, name := range restored {
		require.NoError(t, c.RestoreData(name))
	}
	require.NoError(t, c.Heal())
	c.watchNeverValid(subject.Token)
	c.rebootStores(restored...)
	c.waitUntilVerified(restored...)
	// The delay lets the backups commit. The shard may also be contradicted, if a gateway of zone c was ahead of its store.
	require.False(t, c.pollForCheckResult("c1", subject.Token, tessalyv1.CheckResult_CHECK_RESULT_VALID, 2*time.Second))
	c.startNodes("b2")
	c.waitUntilListening("b2")
	require.False(t, c.pollForCheckResult("c1", subject.Token, tessalyv1.CheckResult_CHECK_RESULT_VALID, 5*time.Second))
}

func TestVaultEndsTheWaitOfTwoRebootedZonesWithADeadMachine(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1, NodesPerZone: 2, VotersPerZone: 2})
	subject := c.createAccountWithToken(ledgerAccount)
	c.testCluster.waitForVoters(6, survivesTwoStores)
	require.NoError(t, c.KillNodes("a1", "a2", "b1", "b2"))
	c.bootMachines("a1", "a2", "b1")
	require.NoError(t, c.WaitUntilReady(c.ctx, "a1", "a2", "b1", "c1", "c2"))
	require.True(t, c.pollForCheckResult("c1", subject.Token, tessalyv1.CheckResult_CHECK_RESULT_VALID, testTimeout))
}
