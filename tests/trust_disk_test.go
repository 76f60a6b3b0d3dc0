package tests

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

type trustDiskOutput struct {
	Groups []uint32 `json:"groups"`
	Shards []struct {
		Shard          uint32   `json:"shard"`
		ContradictedBy []string `json:"contradicted_by"`
	} `json:"shards"`
}

// trustDisks runs the command once the running stores reach each other, so that its plan is not refused.
func (c *restoreCluster) trustDisks(running []string, args ...string) (output trustDiskOutput) {
	c.t.Helper()
	for _, name := range running {
		c.getReplica(name, ledgerAccount)
	}
	// Any node may take the command, and each reconnects by itself.
	for _, name := range c.listGateways() {
		if node := c.getNode(name); node.PID != 0 {
			c.waitUntil(func() error {
				stdout, err := c.liveRunner.buildCommand(append([]string{"--json", "cluster", "trust-disk", "--dry-run", "--endpoint", node.GRPCAddress}, args...)...).Output()
				return expectTrue(err == nil, "node=%s plan=%s error=%v, expected no refusal", name, stdout, err)
			})
		}
	}
	c.liveRunner.decodeJSON(&output, exitSuccess, append([]string{"--timeout", "1m", "--yes", "cluster", "trust-disk", "--witness-stopped"}, args...)...)
	return output
}

// loseWritesOfA1 acknowledges a revocation and further writes that only a1 keeps, stops a1, and starts b1 and c1.
func (c *restoreCluster) loseWritesOfA1(revoked client.WriteResult) (last client.WriteResult) {
	require.NoError(c.t, c.KillNodes("b1"))
	require.NoError(c.t, c.SaveData("b1"))
	c.startNodes("b1")
	c.waitUntilVerified("b1")
	require.NoError(c.t, c.KillNodes("c1"))
	c.commitWrite(client.RevokeToken{TokenID: revoked.TokenID})
	for range 60 {
		last = c.commitWrite(client.IssueToken{Account: ledgerAccount})
	}
	if len(c.listVaultNodes()) > 0 {
		c.waitUntil(func() error {
			var status struct {
				ArchivedThrough string `json:"archived_through"`
			}
			stdout, _ := c.vaultRunner.buildCommand("--json", "vault", "status").Output()
			_ = json.Unmarshal(stdout, &status) // Without a result, the time below is zero.
			archived, _ := time.Parse(time.RFC3339Nano, status.ArchivedThrough)
			return expectTrue(!archived.Before(last.CommitTime), "archived_through=%s, expected %s", archived, last.CommitTime)
		})
	}
	require.NoError(c.t, c.KillNodes("a1", "b1"))
	require.NoError(c.t, c.RestoreData("b1"))
	require.NoError(c.t, c.ClearRuntimeDirectory("b1"))
	c.startNodes("b1", "c1")
	return last
}

func TestRevocationAfterTrustingAnOlderDiskHolds(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{DisableVault: true, GatewaysPerZone: 1})
	lost, subject := c.createAccountWithToken(ledgerAccount), c.commitWrite(client.IssueToken{Account: ledgerAccount})
	last := c.loseWritesOfA1(lost)
	c.watchNeverValid(lost.Token)
	trusted := c.trustDisks([]string{"b1", "c1"}, "b1")
	c.commitWrite(client.RevokeToken{TokenID: subject.TokenID})
	c.watchNeverValid(subject.Token)

	// The replica of a1 has more entries than the group, so only the epoch makes it follow.
	c.startNodes("a1")
	c.waitUntilSafeToStopAZone()
	require.Contains(t, trusted.Shards[c.GetShard(ledgerAccount)].ContradictedBy, "gateway:gateway-b1")
	c.requireAbandonedSequence("a1", c.GetShard(ledgerAccount), last.Revision)
	c.requireQuarantined(ledgerAccount, lost.Token)
	c.acceptLoss(c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait"))
	require.NoError(t, c.KillNodes("c1"))
	c.commitWrite(client.IssueToken{Account: ledgerAccount})
	for _, name := range []string{"a1", "gateway-a1", "gateway-b1", "gateway-c1"} {
		require.Equal(t, client.CheckResult{Reason: reasonRevoked}, c.checkUntilAnswered(c.openGatewayClient(name), subject.Token), "gateway=%s", name)
	}
}

func TestTrustingAnOlderDiskWaitsForTheVaultAndKeepsItsRevocations(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 2})
	lost := c.createAccountWithToken(ledgerAccount)
	c.loseWritesOfA1(lost)
	// A restart makes the stores forget what the vault has reported.
	require.NoError(t, c.KillNodes(append(c.listVaultNodes(), "b1", "c1")...))
	c.startNodes("b1", "c1")
	c.watchNeverValid(lost.Token)
	c.waitUntil(func() error {
		actual := len(c.trustDisks([]string{"b1", "c1"}, "--dry-run").Shards)
		return expectTrue(actual == 2, "shard_count=%d, expected 2 that wait", actual)
	})
	_, stderr := c.liveRunner.runText(exitFailure, "--timeout", "1m", "--yes", "cluster", "trust-disk")
	require.Contains(t, stderr, "--without-vault")
	_, err := callUntilAnswered(c.testCluster, func() (*tessalyv1.ForceVerificationResponse, error) {
		return tessalyv1.NewClusterServiceClient(c.dialGateway("b1")).ForceVerification(c.ctx, &tessalyv1.ForceVerificationRequest{AllStores: true})
	})
	require.ErrorContains(t, err, "without_vault")

	c.startVaultNodes(c.listVaultNodes()...)
	require.Contains(t, fmt.Sprint(c.trustDisks(nil).Shards[c.GetShard(ledgerAccount)].ContradictedBy), "vault:")
	missingSince := c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait").MissingSince
	c.runner.runRecoveryCommand(exitSuccess, "accept", "--missing-since", formatTime(missingSince))
	require.Equal(t, client.CheckResult{Reason: reasonRevoked}, c.checkUntilAnswered(c.openGatewayClient("b1"), lost.Token))
}

func TestTrustingAnOlderDiskCanContinueFromTheVault(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	lost := c.createAccountWithToken(ledgerAccount)
	last := c.loseWritesOfA1(lost)
	c.watchNeverValid(lost.Token)
	require.Contains(t, fmt.Sprint(c.trustDisks([]string{"b1", "c1"}, "--from-vault").Shards[0].ContradictedBy), "vault:")
	c.vaultRunner.runRecoveryCommand(exitSuccess, "approve").requireShards(t, "forming", "vault:")
	c.acceptLoss(c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait"))
	registryClient := c.openGatewayClient("b1")
	require.Equal(t, client.CheckResult{Reason: reasonRevoked}, c.checkUntilAnswered(registryClient, lost.Token))
	require.True(t, c.checkUntilAnswered(registryClient, last.Token).Valid)
}

// No disk is older, so nothing is lost or copied.
func TestOneCommandEndsTheWaitOfRebootedStores(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{DisableVault: true, NodesPerZone: 2, ShardCount: 4})
	monitor, token := c.startMonitor(ledgerAccount)
	survivors, rebooted := []string{"a1", "a2", "b1", "b2"}, []string{"b1", "b2"}
	require.Empty(t, c.trustDisks(nil).Groups)
	c.waitUntilSafeToStopAZone()
	// Zone b misses some writes.
	require.NoError(t, c.KillNodes(rebooted...))
	var issued []client.WriteResult
	for index := range 20 {
		issued = append(issued, c.createAccountWithToken(fmt.Sprint("account/", index)))
	}
	require.NoError(t, c.KillNodes("c1", "c2"))
	reboot := func() {
		for _, name := range rebooted {
			require.NoError(t, c.ClearRuntimeDirectory(name))
		}
		c.startNodes(rebooted...)
		c.waitUntilListening(rebooted...)
	}
	reboot()
	c.waitUntil(func() error {
		actual := len(c.trustDisks(nil, "--dry-run").Shards)
		return expectTrue(actual == 4, "shard_count=%d, expected 4", actual)
	})
	require.Len(t, c.trustDisks(nil, "--dry-run", "b1").Shards, 2)
	for _, shard := range c.trustDisks(nil).Shards {
		require.Empty(t, shard.ContradictedBy)
	}
	c.acceptLoss(c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait"))
	monitor.waitForAnswers(survivors...)
	for _, name := range survivors {
		require.NoDirExists(t, filepath.Join(c.getNode(name).DataDirectory, "abandoned"))
	}

	// The epoch's voters are those of two zones, which verify each other.
	require.NoError(t, c.KillNodes(rebooted...))
	reboot()
	monitor.revokeToken(token, "a1")
	c.startNodes("c1", "c2")
	c.waitUntilSafeToStopAZone()
	require.NoError(t, c.KillNodes("a1", "a2"))
	monitor.waitForAnswers("b1", "c1")
	registryClient := c.openGatewayClient("c1")
	for _, result := range issued {
		require.True(t, c.checkUntilAnswered(registryClient, result.Token).Valid)
	}
}

func (c *restoreCluster) waitUntilSafeToStopAZone() {
	c.t.Helper()
	c.liveRunner.runText(exitSuccess, "--timeout", "2m", "cluster", "status", "--wait")
}

// Commit times never go back, so an epoch must not take its time from one node's clock.
func TestEpochStartsAtTheMajoritysTime(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{DisableVault: true, ShardCount: 1})
	c.createAccountWithToken(ledgerAccount)
	c.replaceDisks("a1", "b1")
	c.waitUntilLost(1)
	require.NoError(t, c.SetClockOffset(c.ctx, "c1", 24*time.Hour))
	c.liveRunner.runRecoveryCommand(exitSuccess, "force", "--endpoint", c.getNode("c1").GRPCAddress)
	require.NoError(t, c.WaitUntilReady(c.ctx, "a1"))
	require.WithinDuration(t, time.Now(), c.commitWrite(client.IssueToken{Account: ledgerAccount}).CommitTime, time.Hour)
	require.WithinDuration(t, time.Now(), time.UnixMicro(int64(c.getReplica("a1", ledgerAccount).GetTerm())), time.Hour)
}
