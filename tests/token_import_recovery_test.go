package tests

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// aliasLoss is a cluster in which a recovery of the shard of ledgerAccount loses aliases, and the other shard keeps the tokens.
type aliasLoss struct {
	*restoreCluster
	// survivor lacks the aliases, which only the paused nodes have.
	survivor     string
	paused       []string
	attemptCount int
}

func startAliasLoss(t *testing.T) *aliasLoss {
	c := &aliasLoss{restoreCluster: startIdleRestoreCluster(t, devcluster.Options{DisableVault: true, NodesPerZone: 2, ShardCount: 2})}
	voters := c.getReplica(c.waitForLeader(ledgerAccount, c.listGateways()...), ledgerAccount).GetVoters()
	c.survivor, c.paused = voters[2], voters[:2]
	c.pinLeader(ledgerAccount, c.paused[0])
	require.NoError(t, c.KillNodes(c.survivor))
	return c
}

// createAccount creates an account on the shard that is not recovered.
func (c *aliasLoss) createAccount() string {
	for ; ; c.attemptCount++ {
		if account := fmt.Sprint("other-", c.attemptCount); c.GetShard(account) != c.GetShard(ledgerAccount) {
			c.attemptCount++
			c.commitWrite(client.CreateAccount{Name: account})
			return account
		}
	}
}

// importSecret imports a secret whose digest has the slot of ledgerAccount, and waits until the nodes to pause have it.
func (c *aliasLoss) importSecret(account string) (secret, id string) {
	for ; secret == ""; c.attemptCount++ {
		if digest, _ := token.ComputeImportedDigest(fmt.Sprint("secret-", c.attemptCount)); digest.Slot() == token.SlotOf(ledgerAccount) {
			secret = fmt.Sprint("secret-", c.attemptCount)
		}
	}
	id = c.requireImport(client.ImportImported, describeImport(account, secret)).TokenID
	for _, name := range c.paused {
		require.True(c.t, c.checkUntilAnswered(c.openGatewayClient(name), secret).Valid)
	}
	return secret, id
}

// forceRecovery returns once the recovered shard is quarantined.
func (c *aliasLoss) forceRecovery() recoveryOutput {
	for _, name := range c.paused {
		require.NoError(c.t, c.PauseNode(name))
	}
	c.startNodes(c.survivor)
	c.waitUntilLost(1, c.paused...)
	c.liveRunner.runRecoveryCommand(exitSuccess, "force")
	return c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait")
}

func (c *aliasLoss) resumeNodes() {
	for _, name := range c.paused {
		require.NoError(c.t, c.ResumeNode(name))
	}
}

// The revocation of the secret is only a tombstone. The paused nodes resume with the lost alias in their gateways' indexes.
func TestSecretStaysRevokedAfterARecoveryLostItsAlias(t *testing.T) {
	c := startAliasLoss(t)
	account := c.createAccount()
	secret, id := c.importSecret(account)
	status := c.forceRecovery()
	current := c.openGatewayClient(c.survivor)
	service := tessalyv1.NewRegistryServiceClient(c.dialGateway(c.survivor))
	_, err := callUntilAnswered(c.testCluster, func() (*tessalyv1.Token, error) {
		return service.GetToken(c.ctx, &tessalyv1.GetTokenRequest{TokenId: id})
	})
	require.NoError(t, err)
	_, err = service.RotateToken(c.ctx, &tessalyv1.RotateTokenRequest{TokenId: id})
	require.Equal(t, client.ReasonUnavailable, client.ReasonOf(err), "the recovery may have lost a tombstone")

	c.acceptLoss(status)
	require.Equal(t, client.InvalidMalformed, c.checkUntilAnswered(current, secret).Reason)
	_, err = current.Write(c.ctx, client.RevokeImportedToken{SHA256: client.ComputeSHA256(secret)})
	require.NoError(t, err)

	record, err := current.GetToken(c.ctx, id)
	require.NoError(t, err)
	assert.Equal(t, client.StateRevoked, record.State, "GetToken")
	page, err := service.ListTokens(c.ctx, &tessalyv1.ListTokensRequest{Account: account})
	require.NoError(t, err)
	assert.Equal(t, client.StateRevoked, page.GetTokens()[0].GetState(), "ListTokens")
	_, err = current.Write(c.ctx, client.RotateToken{TokenID: id})
	assert.Equal(t, client.ReasonFailedPrecondition, client.ReasonOf(err), "RotateToken")

	c.watchNeverValid(secret)
	c.resumeNodes()
	c.requireInvalid(secret, client.InvalidRevoked)
}

// requireNoSecondID requires that a secret cannot be imported with another account or expiry.
func (c *testCluster) requireNoSecondID(account, otherAccount, secret string) {
	c.t.Helper()
	expiring := describeImport(account, secret)
	expiring.ExpireTime = time.Now().Add(time.Hour)
	for _, imported := range []client.ImportedToken{expiring, describeImport(otherAccount, secret)} {
		assert.Equal(c.t, client.ReasonFailedPrecondition, client.ReasonOf(c.importToken(imported).Err), "secret=%s account=%s", secret, imported.Account)
	}
	assert.False(c.t, c.checkUntilAnswered(c.operator, secret).Valid, "secret=%s", secret)
}

func TestSecretKeepsItsIDAfterARecoveryLostItsAlias(t *testing.T) {
	c := startAliasLoss(t)
	account, revokedAccount, otherAccount := c.createAccount(), c.createAccount(), c.createAccount()
	revokedByID, id := c.importSecret(account)
	revokedByName, _ := c.importSecret(revokedAccount)
	live, liveID := c.importSecret(account)
	c.commitWrite(client.RevokeToken{TokenID: id})
	c.commitWrite(client.RevokeAccountTokens{Account: revokedAccount})
	c.acceptLoss(c.forceRecovery())
	c.resumeNodes()
	require.NoError(t, c.WaitUntilReady(c.ctx))

	c.requireNoSecondID(account, otherAccount, revokedByID)
	c.requireNoSecondID(revokedAccount, otherAccount, revokedByName)
	c.requireNoSecondID(account, otherAccount, live)

	c.requireImport(client.ImportRevoked, describeImport(account, revokedByID))
	c.requireInvalid(revokedByID, client.InvalidRevoked)
	require.Equal(t, liveID, c.requireImport(client.ImportExisting, describeImport(account, live)).TokenID)
	c.requireValid(live)
	c.importSecret(otherAccount)
}

// Only the vault has the import and the revocation of the account's tokens.
func TestSecretKeepsItsIDAfterARecoveryLostItsWholeImport(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 2})
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	c.commitWrite(client.CreateAccount{Name: "other"})
	c.waitUntilSafeToStopAZone()
	require.NoError(t, c.KillNodes("c1"))
	c.requireImport(client.ImportImported, describeImport(ledgerAccount, "secret"))
	c.waitForArchive(c.commitWrite(client.RevokeAccountTokens{Account: ledgerAccount}).CommitTime)
	c.replaceDisks("a1", "b1")
	c.startNodes("c1")
	c.waitUntilListening(c.listGateways()...)
	c.waitUntilLost(2)
	c.liveRunner.runRecoveryCommand(exitSuccess, "force", "--without-vault")
	missingSince := c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait").MissingSince
	c.runner.runRecoveryCommand(exitSuccess, "accept", "--missing-since", formatTime(missingSince))

	c.requireNoSecondID(ledgerAccount, "other", "secret")
	c.requireImport(client.ImportRevoked, describeImport(ledgerAccount, "secret"))
}

// A gateway that cannot prove an alias has perhaps one that a recovery lost. Revoking its ID would leave the secret
// without a tombstone.
func TestRevocationOfASecretNeedsTheShardOfItsAlias(t *testing.T) {
	c := startAliasLoss(t)
	secret, id := c.importSecret(c.createAccount())
	// The gateway has the alias, and the shard of the token keeps its quorum.
	require.NoError(t, c.KillNodes(c.paused[1]))
	service := tessalyv1.NewRegistryServiceClient(c.dialGateway(c.paused[0]))
	_, err := callUntilAnswered(c.testCluster, func() (*tessalyv1.WriteResult, error) {
		return service.UpdateToken(c.ctx, &tessalyv1.UpdateTokenRequest{TokenId: id, Document: []byte("document")})
	})
	require.NoError(t, err)
	_, err = service.RevokeToken(c.ctx, &tessalyv1.RevokeTokenRequest{ImportedSha256: client.ComputeSHA256(secret)})
	require.Equal(t, client.ReasonUnavailable, client.ReasonOf(err))
}

// The merge of the lost revocation gives the secret a tombstone beside its alias.
func TestSecretCanBeRevokedAgainAfterARecoveryMergedItsRevocation(t *testing.T) {
	c := startLifeCycle(t, 1)
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	c.requireImport(client.ImportImported, describeImport(ledgerAccount, "secret"))
	survivor, destroyed := c.pickSurvivor()
	c.killWithEveryWrite(survivor, destroyed[0])
	revocation := client.RevokeImportedToken{SHA256: client.ComputeSHA256("secret")}
	c.commitWrite(revocation)
	c.loseStoresWithArchivedWrites(destroyed)
	c.commitWrite(revocation)
	c.requireInvalid("secret", client.InvalidRevoked)
}
