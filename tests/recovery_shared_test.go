package tests

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// waitUntilAppliedAfter waits until the named store has applied an entry after index in account's shard.
func (c *restoreCluster) waitUntilAppliedAfter(index uint64, name, account string) {
	c.waitUntil(func() error {
		actual := c.getReplica(name, account).GetAppliedIndex()
		return expectTrue(actual > index, "applied_index=%d, expected more than %d", actual, index)
	})
}

func subtractNames(names []string, excluded ...string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(excluded, name) })
}

// loseWritesOfOneShard recovers the shard of ledgerAccount from a store that has missed write. The cluster has six stores.
func (c *restoreCluster) loseWritesOfOneShard(write func()) recoveryOutput {
	leader := c.getReplica(c.waitForLeader(ledgerAccount, c.listGateways()...), ledgerAccount)
	lost, survivor := leader.GetVoters()[:2], leader.GetVoters()[2]
	c.waitUntilAppliedAfter(leader.GetCommitIndex(), survivor, ledgerAccount)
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

func TestAcceptanceNamesAnAbsentShardWhichSendsItsPrefixRevocationLater(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{DisableVault: true, NodesPerZone: 2, ShardCount: 2})
	subject := c.createAccountWithToken(ledgerAccount)
	status := c.loseWritesOfOneShard(func() { c.commitWrite(client.RevokePrefix{Prefix: "payments/"}) })
	c.waitUntilSafeToStopAZone()
	voters := c.getReplica(c.waitForLeader(ledgerAccount, c.listGateways()...), ledgerAccount).GetVoters()
	others := subtractNames(c.listGateways(), voters...)
	require.NoError(t, c.KillNodes(others...))
	accept := []string{"accept", "--missing-since", formatTime(status.MissingSince)}
	refusal := c.liveRunner.runJSON(exitFailure, append([]string{"--yes", "recovery"}, accept...)...)
	require.Contains(t, refusal.Error.Message, "--allow-missing-copies")
	for _, name := range others {
		require.Contains(t, refusal.Error.Message, name)
	}
	c.liveRunner.runRecoveryCommand(exitSuccess, append(accept, "--allow-missing-copies")...).requireShards(t, "accepted", "")
	c.startNodes(others...)
	c.waitUntil(func() error {
		return expectTrue(!c.checkUntilAnswered(c.operator, subject.Token).Valid, "a revoked token is valid")
	})
}

// The source shard merges the lost revocation under a temporary leader, while the target shard has no quorum.
func TestFormerLeaderForwardsARevocationThatAnotherLeaderHasMerged(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{DisableVault: true, NodesPerZone: 2, ShardCount: 2})
	sourceAccount, targetAccount := ledgerAccount, ledgerAccount
	for c.GetShard(targetAccount) == c.GetShard(sourceAccount) {
		targetAccount += "x"
	}
	getVoters := func(account string) []string {
		return slices.Sorted(slices.Values(c.getReplica(c.waitForLeader(account, c.listGateways()...), account).GetVoters()))
	}
	waitUntilRevoked := func(gateway, secret string) {
		gatewayClient := c.openGatewayClient(gateway)
		c.waitUntil(func() error {
			result, err := gatewayClient.Check(c.ctx, secret)
			return cmp.Or(err, expectTrue(result.Reason == reasonRevoked, "valid=%t reason=%s, expected %s", result.Valid, result.Reason, reasonRevoked))
		})
	}
	sourceToken, targetToken := c.createAccountWithToken(sourceAccount).Token, c.createAccountWithToken(targetAccount).Token
	for _, account := range []string{sourceAccount, targetAccount} {
		leader := c.getReplica(c.waitForLeader(account, c.listGateways()...), account)
		c.waitUntilAppliedAfter(leader.GetCommitIndex(), getVoters(account)[2], account)
	}
	holder := getVoters(sourceAccount)[0]
	require.NoError(t, c.KillNodes("c1", "c2"))
	c.commitWrite(client.RevokePrefix{Prefix: "payments/"})
	require.NoError(t, c.KillNodes(holder))
	c.replaceDisks(subtractNames([]string{"a1", "a2", "b1", "b2"}, holder)...)
	c.startNodes("c1", "c2")
	c.waitUntilLost(2, holder)
	c.liveRunner.runRecoveryCommand(exitSuccess, "force")
	status := c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait")
	sourceVoters := getVoters(sourceAccount)
	formerLeader, temporaryLeader := sourceVoters[1], sourceVoters[2]
	c.pinLeader(sourceAccount, formerLeader)
	c.acceptLoss(status)
	require.True(t, c.checkUntilAnswered(c.operator, targetToken).Valid)
	// Forwarding runs once a second, and a pass without rows is not observable. If formerLeader misses it, the test proves less but passes.
	time.Sleep(2 * time.Second)

	stopped := subtractNames(getVoters(targetAccount), sourceVoters...)
	require.Len(t, stopped, 2)
	require.NoError(t, c.KillNodes(stopped...))
	require.NoError(t, c.TransferLeader(c.ctx, c.GetShard(sourceAccount), temporaryLeader))
	c.startNodes(holder)
	waitUntilRevoked(temporaryLeader, sourceToken)
	// The last request of the merge must not reach formerLeader, which would forward because of it.
	c.waitUntil(func() error {
		return checkLogMatches(c.getNode(holder).LogFile, "the shard has the revocations of an abandoned replica")
	})
	require.NoError(t, c.TransferLeader(c.ctx, c.GetShard(sourceAccount), formerLeader))
	c.startNodes(stopped...)
	waitUntilRevoked(formerLeader, targetToken)
}

func TestAcceptanceResumesItsMergeAfterARestart(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{DisableVault: true, NodesPerZone: 2, ShardCount: 2})
	subject, unrelated := c.createAccountWithToken(ledgerAccount), c.commitWrite(client.IssueToken{Account: ledgerAccount})
	status := c.loseWritesOfOneShard(func() {
		// These take several batches of the merge.
		var operations []client.Operation
		for index := range 1200 {
			operations = append(operations, client.RevokeImportedToken{SHA256: client.ComputeSHA256(fmt.Sprint("secret-", index))})
		}
		c.waitUntil(func() error {
			_, err := c.operator.WriteBatch(c.ctx, operations)
			return err
		})
		c.revokeByDigest(subject.Token)
	})
	c.waitUntilSafeToStopAZone()
	request := &tessalyv1.AcceptLossRequest{Epochs: map[uint32]uint64{status.Shards[0].Shard: status.Shards[0].Epoch}, ReportsProgress: true}
	c.waitUntil(func() error {
		_, err := tessalyv1.NewRecoveryServiceClient(c.operator.Connection()).AcceptLoss(c.ctx, request)
		return err
	})
	// The first store runs the merge. On a fast machine it has ended already.
	require.NoError(t, c.KillNodes("a1"))
	c.startNodes("a1")
	c.acceptLoss(status)
	require.Equal(t, client.CheckResult{Reason: reasonRevoked}, c.checkUntilAnswered(c.operator, subject.Token))
	require.True(t, c.checkUntilAnswered(c.operator, unrelated.Token).Valid)
}
