package tests

import (
	"context"
	"errors"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// waitUntilCopyHas waits until one copy has archived instant, whichever others run.
func (c *restoreCluster) waitUntilCopyHas(copyName string, instant time.Time) {
	c.t.Helper()
	c.waitUntil(func() error {
		archived := c.runVaultCommand(exitSuccess, "status", "--copy", copyName)[0].ArchivedThrough
		return expectTrue(!archived.Before(instant), "copy=%s has archived_through=%s, expected %s", copyName, archived, instant)
	})
}

func (c *restoreCluster) waitUntilRevoked(tokenID string) {
	c.t.Helper()
	c.waitUntil(func() error {
		token, err := c.operator.GetToken(c.ctx, tokenID)
		return errors.Join(err, expectTrue(token.State == client.StateRevoked, "state=%v, expected revoked", token.State))
	})
}

// rebuildOneShard replaces every live disk, and rebuilds the cluster from the running copies.
func (c *restoreCluster) rebuildOneShard() recoveryOutput {
	c.replaceDisks(c.listGateways()...)
	c.liveRunner.runRecoveryCommand(exitSuccess, "rebuild", "--shards", "1")
	c.waitUntil(func() error { return c.vaultRunner.buildCommand("--yes", "recovery", "approve").Run() })
	return c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait")
}

func TestApprovalContinuesFromAStoreThatHasReturned(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{NodesPerZone: 2, ShardCount: 1})
	subject := c.createAccountWithToken(ledgerAccount)
	voters := c.getReplica(c.waitForLeader(ledgerAccount, c.listGateways()...), ledgerAccount).GetVoters()
	c.waitForArchive(subject.CommitTime)
	require.NoError(t, c.KillNodes(append(c.listVaultNodes(), voters[2])...))
	c.commitWrite(client.RevokeToken{TokenID: subject.TokenID})
	kept := c.createAccountWithToken("acknowledged")
	require.NoError(t, c.KillNodes(voters[:2]...))
	c.startNodes(voters[2])
	c.startVaultNodes(c.listVaultNodes()...)
	c.waitUntilLost(1, voters[:2]...)
	c.liveRunner.runRecoveryCommand(exitSuccess, "force")
	plannedEpoch := c.liveRunner.runRecoveryCommand(exitSuccess, "status").Shards[0].Epoch

	c.startNodes(voters[:2]...)
	c.watchNeverValid(subject.Token)
	c.waitUntil(func() error {
		epoch := c.liveRunner.runRecoveryCommand(exitSuccess, "status").Shards[0].Epoch
		return expectTrue(epoch > plannedEpoch, "epoch=%d, expected a later one with another seed", epoch)
	})
	c.waitUntil(func() error { return c.vaultRunner.buildCommand("--yes", "recovery", "approve").Run() })
	c.acceptLoss(c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait"))
	c.requireInvalid(subject.Token, reasonRevoked)
	c.requireValid(kept.Token)
}

// rebuildWithoutVaultA loses a revocation that only the stopped vault-a has.
func rebuildWithoutVaultA(t *testing.T) (c *restoreCluster, revoked client.WriteResult, status recoveryOutput) {
	c = startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	revoked = c.createAccountWithToken(ledgerAccount)
	c.waitForArchive(revoked.CommitTime)
	require.NoError(t, c.KillNodes("vault-b", "vault-c"))
	c.waitUntilCopyHas("zone-a", c.commitWrite(client.RevokeAccountTokens{Account: ledgerAccount}).CommitTime)
	require.NoError(t, c.KillNodes(append(c.listGateways(), "vault-a")...))
	c.startVaultNodes("vault-b", "vault-c")
	return c, revoked, c.rebuildOneShard()
}

func TestAcceptanceIncludesACopyThatMissedTheApproval(t *testing.T) {
	c, revoked, status := rebuildWithoutVaultA(t)
	c.watchNeverValid(revoked.Token)
	c.startVaultNodes("vault-a")
	c.waitUntilCopyHas("zone-a", time.Now())
	c.acceptLoss(status)
	c.requireInvalid(revoked.Token, reasonRevoked)
}

func TestCopyThatReturnsAfterTheAcceptanceRevokes(t *testing.T) {
	c, revoked, status := rebuildWithoutVaultA(t)
	accept := []string{"accept", "--missing-since", formatTime(status.MissingSince)}
	c.waitUntil(func() error {
		output, err := c.liveRunner.buildCommand(append([]string{"--yes", "--timeout", "2s", "recovery"}, accept...)...).CombinedOutput()
		require.Error(t, err)
		return expectTrue(strings.Contains(string(output), "[zone-a] have; start them, or pass --allow-missing-copies"), "output=%s", output)
	})
	c.liveRunner.runRecoveryCommand(exitSuccess, append(accept, "--allow-missing-copies")...).requireShards(t, "accepted", "")
	require.Equal(t, []string{"zone-a"}, c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait").Shards[0].PendingCopies)
	later := c.commitWrite(client.IssueToken{Account: ledgerAccount})

	// Until then the vault itself refuses a restore across the recovery, whichever client asks.
	job, err := c.operator.GetRestore(c.ctx, c.openRestore(ledgerAccount, revoked.CommitTime))
	require.NoError(t, err)
	service := vaultv1.NewRestoreServiceClient(c.dialVault(c.VaultClientConfigFile(), c.getNode("vault-b").GRPCAddress))
	request := &vaultv1.ApproveRestoreRequest{JobId: job.GetJobId(), Specification: job.GetSpecification(), ValidateOnly: true}
	approve := func() error {
		_, err := callUntilAnswered(c.testCluster, func() (*vaultv1.ApproveRestoreResponse, error) { return service.ApproveRestore(c.ctx, request) })
		return err
	}
	require.ErrorContains(t, approve(), "allow_missing_copies")

	c.startVaultNodes("vault-a")
	c.waitUntilRevoked(revoked.TokenID)
	c.waitUntil(approve)
	c.requireInvalid(revoked.Token, reasonRevoked)
	c.requireValid(later.Token)
}

func TestFormerDiskOfAReplacedCopyRevokes(t *testing.T) {
	c, revoked, status := rebuildWithoutVaultA(t)
	require.NoError(t, errors.Join(c.SaveData("vault-a"), c.WipeData("vault-a")))
	c.startVaultNodes("vault-a")
	c.waitUntilCopyHas("zone-a", time.Now())
	c.acceptLoss(status)
	later := c.commitWrite(client.IssueToken{Account: ledgerAccount})

	require.NoError(t, errors.Join(c.KillNodes("vault-a"), c.RestoreData("vault-a")))
	c.startVaultNodes("vault-a")
	c.waitUntilRevoked(revoked.TokenID)
	c.requireValid(later.Token)
}

// The shard hears a copy once in an epoch, and an older disk of the copy has used that report.
func TestCopyWhoseOlderDiskHasReportedStopsTheChecks(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	revoked := c.createAccountWithToken(ledgerAccount)
	c.waitForArchive(revoked.CommitTime)
	require.NoError(t, errors.Join(c.KillNodes(c.listVaultNodes()...), c.SaveData("vault-a")))
	c.startVaultNodes("vault-a")
	c.stopC1WithEveryWrite()
	c.waitUntilCopyHas("zone-a", c.commitWrite(client.RevokeAccountTokens{Account: ledgerAccount}).CommitTime)
	directory := c.getNode("vault-a").DataDirectory
	require.NoError(t, errors.Join(c.KillNodes("vault-a"), os.Rename(directory, directory+".newer"), c.RestoreData("vault-a")))
	c.forceRecoveryFromC1()
	c.startVaultNodes("vault-a")
	c.waitUntil(func() error {
		pending := c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait").Shards[0].PendingCopies
		return expectTrue(slices.Equal(pending, []string{"zone-b", "zone-c"}), "pending_copies=%v", pending)
	})

	require.NoError(t, errors.Join(c.KillNodes("vault-a"), os.RemoveAll(directory), os.Rename(directory+".newer", directory)))
	c.startVaultNodes("vault-a")
	c.waitUntilNodesReport(contradictedProblem, c.listGateways()...)
	c.waitUntilLost(1)
	c.liveRunner.runRecoveryCommand(exitSuccess, "force", "--without-vault")
	c.waitUntilRevoked(revoked.TokenID)
}

func TestRebuildFromACopyThatMissedTwoEpochsStartsAboveThem(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	subject := c.createAccountWithToken(ledgerAccount)
	c.waitForArchive(subject.CommitTime)
	require.NoError(t, c.KillNodes("vault-b", "vault-c"))
	for range 2 {
		c.rebuildOneShard()
		c.waitUntilCopyHas("zone-a", time.Now())
	}
	c.commitWrite(client.RevokeAccountTokens{Account: ledgerAccount})
	abandoned := c.commitWrite(client.CreateAccount{Name: "abandoned"})
	c.waitUntilCopyHas("zone-a", abandoned.CommitTime)
	require.NoError(t, c.KillNodes(append(c.listGateways(), "vault-a")...))
	c.startVaultNodes("vault-c")
	status := c.rebuildOneShard()
	later := c.commitWrite(client.IssueToken{Account: ledgerAccount})
	require.Greater(t, later.Revision, abandoned.Revision)

	c.startVaultNodes("vault-a")
	c.waitUntilCopyHas("zone-a", time.Now())
	c.liveRunner.runRecoveryCommand(exitSuccess, "accept", "--missing-since", formatTime(status.MissingSince), "--allow-missing-copies")
	c.requireInvalid(subject.Token, reasonRevoked)
	c.requireValid(later.Token)
}

// stopC1WithEveryWrite kills c1 once its log has every acknowledged write.
func (c *restoreCluster) stopC1WithEveryWrite() {
	require.NoError(c.t, c.KillNodes("b1"))
	c.commitWrite(client.RevokePrefix{Prefix: "unused/"})
	require.NoError(c.t, c.KillNodes("c1"))
	c.startNodes("b1")
}

// forceRecoveryFromC1 loses every write since stopC1WithEveryWrite.
func (c *restoreCluster) forceRecoveryFromC1() {
	c.replaceDisks("a1", "b1")
	c.startNodes("c1")
	c.waitUntilLost(1)
	c.liveRunner.runRecoveryCommand(exitSuccess, "force", "--without-vault")
	c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait")
}

func TestReplacedDiskThatReturnsAfterTheAcceptanceRevokes(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{DisableVault: true, ShardCount: 1})
	revoked := c.createAccountWithToken(ledgerAccount)
	c.stopC1WithEveryWrite()
	c.commitWrite(client.RevokeAccountTokens{Account: ledgerAccount})
	c.forceRecoveryFromC1()
	c.acceptLoss(c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait"))
	later := c.commitWrite(client.IssueToken{Account: ledgerAccount})
	c.waitUntilSafeToStopAZone()

	require.NoError(t, c.KillNodes("a1"))
	require.NoError(t, c.RestoreData("a1"))
	c.startNodes("a1")
	c.waitUntilRevoked(revoked.TokenID)
	require.True(t, c.checkUntilAnswered(c.openGatewayClient("c1"), later.Token).Valid)
}

func TestRestoreWhoseEndARecoveryLostIsCancelled(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	jobID := c.openRestore(ledgerAccount, c.createAccountWithToken(ledgerAccount).CommitTime)
	c.stopC1WithEveryWrite()
	c.commitWrite(client.CreateAccount{Name: "lost"})
	c.vaultRunner.runRestoreCommand(exitSuccess, "approve", jobID, "--wait")
	for _, name := range c.listVaultNodes() {
		service := vaultv1.NewRestoreServiceClient(c.dialVault(c.VaultClientConfigFile(), c.getNode(name).GRPCAddress))
		c.waitUntil(func() error {
			response, err := service.GetApproval(c.ctx, &vaultv1.RestoreJobRequest{JobId: jobID})
			return errors.Join(err, expectTrue(response.GetApproval() == nil || response.GetApproval().GetClosed(), "node=%s still runs the job", name))
		})
	}
	c.forceRecoveryFromC1()
	c.waitUntil(func() error {
		job, err := c.operator.GetRestore(c.ctx, jobID)
		return errors.Join(err, expectTrue(job.GetState() == tessalyv1.RestoreState_RESTORE_STATE_CANCELLED, "state=%v, expected cancelled", job.GetState()))
	})
}

// No quarantine would cover the token of the account whose creation was repeated.
func TestQuarantineRefusesARepeatedIssuanceOnARepeatedAccount(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{DisableVault: true, ShardCount: 1})
	c.commitWrite(client.CreateAccount{Name: "older"})
	c.stopC1WithEveryWrite()
	issued := map[string]client.WriteResult{"older": c.commitWrite(client.IssueToken{Account: "older"}), "lost": c.createAccountWithToken("lost")}
	for _, result := range issued {
		c.commitWrite(client.RevokeToken{TokenID: result.TokenID})
	}
	c.forceRecoveryFromC1()
	require.NoError(t, c.WaitUntilReady(c.ctx))

	c.commitWrite(client.CreateAccount{Name: "lost"})
	service := tessalyv1.NewRegistryServiceClient(c.dialGateway("c1"))
	repeatIssuance := func(account string) (*tessalyv1.WriteResult, error) {
		return service.IssueToken(c.ctx, &tessalyv1.IssueTokenRequest{Account: account, TokenId: issued[account].TokenID, RequestId: account})
	}
	_, err := callUntilAnswered(c.testCluster, func() (*tessalyv1.WriteResult, error) { return repeatIssuance("older") })
	require.NoError(t, err)
	c.waitUntil(func() error {
		_, err := repeatIssuance("lost")
		require.Equal(t, client.ReasonUnavailable, client.ReasonOf(err))
		return expectTrue(strings.Contains(err.Error(), "may predate a recovery"), "error=%v, expected the shard's answer", err)
	})
	// The Go client gives this repetition a new request ID.
	ctx, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	_, err = c.operator.Write(ctx, client.IssueToken{Account: "lost", TokenID: issued["lost"].TokenID})
	require.Error(t, err)
	c.requireQuarantined("older", issued["older"].Token, issued["lost"].Token)
}

func TestRecoveryIsNeverKnownToOneCrashedNodeAlone(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{DisableVault: true, NodesPerZone: 2, ShardCount: 1})
	c.createAccountWithToken(ledgerAccount)
	lost := c.getReplica(c.waitForLeader(ledgerAccount, c.listGateways()...), ledgerAccount).GetVoters()[1:]
	require.NoError(t, c.KillNodes(lost...))
	c.waitUntilLost(1, lost...)
	// The first store by name decides. The delay keeps its probes from spreading the topology before the kill.
	require.NoError(t, c.SetNetworkDelay("a1", 50*time.Millisecond))
	decider := c.getNode("a1")
	path := filepath.Join(decider.DataDirectory, "topology")
	before, err := os.ReadFile(path)
	require.NoError(t, err)
	command := c.liveRunner.buildCommand("--yes", "--timeout", "1m", "recovery", "force", "--endpoint", decider.GRPCAddress)
	require.NoError(t, command.Start())
	for current := before; slices.Equal(current, before); time.Sleep(time.Millisecond) {
		current, err = os.ReadFile(path)
		require.NoError(t, errors.Join(err, c.ctx.Err()))
	}
	require.NoError(t, c.KillNodes("a1"))
	_ = errors.Join(command.Process.Kill(), command.Wait()) // The command may have ended either way.

	var newestVersion uint64
	for _, name := range c.listGateways() {
		status, _ := c.GetNodeStatus(c.ctx, name) // A stopped node counts as zero.
		newestVersion = max(newestVersion, status.GetTopologyVersion())
	}
	require.Greater(t, newestVersion, uint64(math.MaxUint32), "the recovery would start only when a1 restarts")
}

// The two shards have no store in common, so the other one's transfer succeeds.
func TestApprovalFailsWhileTheSeedOfAShardIsDown(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{NodesPerZone: 2, ShardCount: 2})
	c.waitForArchive(c.createAccountWithToken(ledgerAccount).CommitTime)
	c.replaceDisks(c.listGateways()...)
	c.liveRunner.runRecoveryCommand(exitSuccess, "rebuild", "--shards", "2")
	var seeds [][]string
	c.waitUntil(func() error {
		output, _ := c.vaultRunner.buildCommand("recovery", "approve").CombinedOutput() // Without --yes it only prints its plan.
		seeds = regexp.MustCompile(`on store (\w+);`).FindAllStringSubmatch(string(output), -1)
		return expectTrue(len(seeds) == 2, "output=%s, expected two shards", output)
	})
	require.NoError(t, c.KillNodes(seeds[1][1]))
	c.waitUntil(func() error {
		output, err := c.vaultRunner.buildCommand("--yes", "recovery", "approve").CombinedOutput()
		require.Error(t, err, "output=%s", output)
		return expectTrue(strings.Contains(string(output), "shard=1 may still wait"), "output=%s, expected the waiting shard", output)
	})
}
