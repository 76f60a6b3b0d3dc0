package tests

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// loseWritesOfOneShard recovers the shard of ledgerAccount from a store that has missed write. The cluster has six stores.
func (c *restoreCluster) loseWritesOfOneShard(write func()) recoveryOutput {
	leader := c.getReplica(c.waitForLeader(ledgerAccount, c.listGateways()...), ledgerAccount)
	lost, survivor := leader.GetVoters()[:2], leader.GetVoters()[2]
	c.waitUntil(func() error {
		actual := c.getReplica(survivor, ledgerAccount).GetAppliedIndex()
		return expectTrue(actual > leader.GetCommitIndex(), "applied_index=%d, expected more than %d", actual, leader.GetCommitIndex())
	})
	require.NoError(c.t, c.KillNodes(survivor))
	write()
	c.replaceDisks(lost...)
	c.startNodes(survivor)
	c.waitUntilLost(1)
	c.liveRunner.runRecoveryCommand(exitSuccess, "force")
	return c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait")
}

func TestRecoveredShardTakesRevocationsFromTheOtherShards(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{DisableVault: true, NodesPerZone: 2, ShardCount: 2})
	other, unimported := "other", "unimported"
	for c.GetShard(other) != c.GetShard(ledgerAccount) {
		other += "x"
	}
	for ; ; unimported += "x" {
		if digest, _ := token.ComputeImportedDigest(unimported); digest.Slot().Shard(2) == c.GetShard(ledgerAccount) {
			break
		}
	}
	underPrefix, native := c.createAccountWithToken(ledgerAccount), c.createAccountWithToken(other)
	c.requireImport(client.ImportImported, describeImport(other, "imported-secret"))
	unrelated := c.commitWrite(client.IssueToken{Account: other})
	status := c.loseWritesOfOneShard(func() {
		c.commitWrite(client.RevokePrefix{Prefix: "payments/"})
		c.revokeByDigest(native.Token)
		c.revokeByDigest("imported-secret")
		c.revokeByDigest(unimported)
	})
	replacement := c.commitWrite(client.IssueToken{Account: ledgerAccount})
	c.acceptLoss(status)
	for index, secret := range []string{underPrefix.Token, native.Token, "imported-secret", unimported} {
		require.Equal(t, client.CheckResult{Reason: reasonRevoked}, c.checkUntilAnswered(c.operator, secret), "index=%d", index)
	}
	require.True(t, c.checkUntilAnswered(c.operator, unrelated.Token).Valid)
	require.True(t, c.checkUntilAnswered(c.operator, replacement.Token).Valid)
}

func TestShardThatReturnsAfterTheAcceptanceSendsItsPrefixRevocation(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{DisableVault: true, NodesPerZone: 2, ShardCount: 2})
	subject := c.createAccountWithToken(ledgerAccount)
	status := c.loseWritesOfOneShard(func() { c.commitWrite(client.RevokePrefix{Prefix: "payments/"}) })
	c.waitUntilSafeToStopAZone()
	voters := c.getReplica(c.waitForLeader(ledgerAccount, c.listGateways()...), ledgerAccount).GetVoters()
	others := slices.DeleteFunc(c.listGateways(), func(name string) bool { return slices.Contains(voters, name) })
	require.NoError(t, c.KillNodes(others...))
	c.acceptLoss(status)
	c.startNodes(others...)
	c.waitUntil(func() error {
		return expectTrue(!c.checkUntilAnswered(c.operator, subject.Token).Valid, "a revoked token is valid")
	})
}
