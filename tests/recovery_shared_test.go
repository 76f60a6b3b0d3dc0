package tests

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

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
	leader := c.getReplica(c.waitForLeader(ledgerAccount, c.listGateways()...), ledgerAccount)
	lost, survivor := leader.GetVoters()[:2], leader.GetVoters()[2]
	c.waitUntil(func() error {
		actual := c.getReplica(survivor, ledgerAccount).GetAppliedIndex()
		return expectTrue(actual > leader.GetCommitIndex(), "applied_index=%d, expected more than %d", actual, leader.GetCommitIndex())
	})
	require.NoError(t, c.KillNodes(survivor))
	c.commitWrite(client.RevokePrefix{Prefix: "payments/"})
	c.revokeByDigest(native.Token)
	c.revokeByDigest("imported-secret")
	c.revokeByDigest(unimported)

	c.replaceDisks(lost...)
	c.startNodes(survivor)
	c.waitUntilLost(1)
	c.liveRunner.runRecoveryCommand(exitSuccess, "force")
	status := c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait")
	replacement := c.commitWrite(client.IssueToken{Account: ledgerAccount})
	c.acceptLoss(status)
	for index, secret := range []string{underPrefix.Token, native.Token, "imported-secret", unimported} {
		require.Equal(t, client.CheckResult{Reason: reasonRevoked}, c.checkUntilAnswered(c.operator, secret), "index=%d", index)
	}
	require.True(t, c.checkUntilAnswered(c.operator, unrelated.Token).Valid)
	require.True(t, c.checkUntilAnswered(c.operator, replacement.Token).Valid)
}
