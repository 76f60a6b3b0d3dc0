package tests

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devcluster"
	"github.com/tessaly/registry/internal/token"
)

// A recovery of the digest's shard loses the alias, and the account's shard keeps the token. The revocation of the secret
// is then only a tombstone. The two paused nodes resume with the lost alias in their gateways' indexes.
func TestSecretStaysRevokedAfterARecoveryLostItsAlias(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{DisableVault: true, NodesPerZone: 2, ShardCount: 2})
	account, secret := "other", ""
	for c.GetShard(account) == c.GetShard(ledgerAccount) {
		account += "x"
	}
	// The digest has the slot of an account name on the shard to recover.
	for index, slot := 0, token.SlotOf(ledgerAccount); secret == ""; index++ {
		if digest, _ := token.ComputeImportedDigest(fmt.Sprint("secret-", index)); digest.Slot() == slot {
			secret = fmt.Sprint("secret-", index)
		}
	}
	c.commitWrite(client.CreateAccount{Name: account})
	voters := c.getReplica(c.waitForLeader(ledgerAccount, c.listGateways()...), ledgerAccount).GetVoters()
	survivor, paused := voters[2], voters[:2]
	c.pinLeader(ledgerAccount, paused[0])
	require.NoError(t, c.KillNodes(survivor))
	id := c.requireImport(client.ImportImported, describeImport(account, secret)).TokenID
	for _, name := range paused {
		require.True(t, c.checkUntilAnswered(c.openGatewayClient(name), secret).Valid)
	}
	for _, name := range paused {
		require.NoError(t, c.PauseNode(name))
	}
	c.startNodes(survivor)
	c.waitUntilLost(1, paused...)
	c.liveRunner.runRecoveryCommand(exitSuccess, "force")
	c.acceptLoss(c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait"))
	current := c.openGatewayClient(survivor)
	require.Equal(t, client.InvalidMalformed, c.checkUntilAnswered(current, secret).Reason)
	_, err := current.Write(c.ctx, client.RevokeImportedToken{SHA256: client.ComputeSHA256(secret)})
	require.NoError(t, err)

	record, err := current.GetToken(c.ctx, id)
	require.NoError(t, err)
	assert.Equal(t, client.StateRevoked, record.State, "GetToken")
	page, err := tessalyv1.NewRegistryServiceClient(c.dialGateway(survivor)).ListTokens(c.ctx, &tessalyv1.ListTokensRequest{Account: account})
	require.NoError(t, err)
	assert.Equal(t, client.StateRevoked, page.GetTokens()[0].GetState(), "ListTokens")

	c.watchNeverValid(secret)
	for _, name := range paused {
		require.NoError(t, c.ResumeNode(name))
	}
	c.requireInvalid(secret, client.InvalidRevoked)
}
