package tests

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/knownbug"
)

func (c *testCluster) revokeByDigest(secret string) client.WriteResult {
	c.t.Helper()
	return c.commitWrite(client.RevokeImportedToken{SHA256: client.ComputeSHA256(secret)})
}

func TestRevocationByDigestCoversANativeTokenThatAppearsLater(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	for _, name := range c.createAccountOnEveryShard() {
		old := c.commitWrite(client.IssueToken{Account: name})
		secret, id := token.Generate(token.SlotOf(name), token.ExpiryAt(time.Now().Add(time.Hour)))
		require.Zero(t, c.revokeByDigest(secret).AccountUID)
		for _, operation := range []client.Operation{
			client.IssueToken{Account: name, TokenID: id.String()}, client.RotateToken{TokenID: old.TokenID, NewTokenID: id.String()},
		} {
			_, err := callUntilAnswered(c, func() (client.WriteResult, error) { return c.operator.Write(c.ctx, operation) })
			require.Equal(t, client.ReasonFailedPrecondition, client.ReasonOf(err), "operation=%+v", operation)
		}
		c.requireInvalid(secret, client.InvalidUnknown)
		c.requireValid(old.Token)

		_, err := callUntilAnswered(c, func() (client.WriteResult, error) {
			return c.operator.Write(c.ctx, client.RevokeToken{TokenID: id.Digest().BuildWildcardID().String()})
		})
		require.Equal(t, client.ReasonInvalidArgument, client.ReasonOf(err), "a wildcard ID has no quota")
	}
}

func TestOpenRestoreRecreatesNoNativeTokenThatIsRevokedByDigest(t *testing.T) {
	c := startRestoreCluster(t, devcluster.Options{})
	deleted, orphaned := c.createAccountWithToken(ledgerAccount), c.createAccountWithToken("payments/deleted")
	kept := c.commitWrite(client.IssueToken{Account: ledgerAccount})
	c.commitWrite(client.DeleteToken{TokenID: deleted.TokenID})
	c.commitWrite(client.DeleteToken{TokenID: kept.TokenID})
	c.commitWrite(client.DeleteAccount{Name: "payments/deleted"})
	c.waitForArchive(time.Now())
	jobID := c.openRestore("payments/", kept.CommitTime)
	c.revokeByDigest(deleted.Token)
	c.revokeByDigest(orphaned.Token)

	var report struct {
		TokensSkipped int `json:"tokens_skipped"`
	}
	c.runner.decodeJSON(&report, exitSuccess, "--timeout", "1m", "restore", "approve", jobID, "--wait")
	require.Equal(t, 1, report.TokensSkipped)
	c.requireValid(kept.Token)
	c.requireInvalid(deleted.Token, client.InvalidUnknown)
	c.requireInvalid(orphaned.Token, client.InvalidRevoked)
}

func TestRevocationByDigestCoversANativeTokenThatIsImportedOnAnotherShard(t *testing.T) {
	c := startCluster(t, avoidElections(devcluster.Options{ShardCount: 2, GatewaysPerZone: 1}))
	names := c.createAccountOnEveryShard()
	c.pinLeader(names[0], "a1")
	c.pinLeader(names[1], "c1")
	service := tessalyv1.NewRegistryServiceClient(c.dialGateway("gateway-a1"))
	importAndRevoke := func(secret string) {
		require.NoError(t, c.importToken(describeImport(names[0], secret)).Err)
		// After this check the gateway's index has the token.
		require.True(t, c.checkUntilAnswered(c.openGatewayClient("gateway-a1"), secret).Valid)
		_, err := callUntilAnswered(c, func() (*tessalyv1.WriteResult, error) {
			return service.RevokeToken(c.ctx, &tessalyv1.RevokeTokenRequest{ImportedSha256: client.ComputeSHA256(secret)})
		})
		require.NoError(t, err)
		c.requireInvalid(secret, client.InvalidRevoked)
	}
	importAndRevoke(c.commitWrite(client.IssueToken{Account: names[1]}).Token)

	// The revocation of an imported token does not need the other shard.
	require.NoError(t, c.CutBothWays("gateway-a1", "c1"))
	for secret := "secret"; ; secret += "+" {
		if digest, _ := token.ComputeImportedDigest(secret); digest.Slot().Shard(2) == 0 {
			importAndRevoke(secret)
			return
		}
	}
}

func TestRevocationOfAnImportedDigestCoversANativeTokenThatAppearsLater(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	secret, id := client.GenerateToken(ledgerAccount, time.Now().Add(time.Hour))
	require.NoError(t, c.importToken(describeImport(ledgerAccount, secret)).Err)
	c.revokeByDigest(secret)
	_, err := callUntilAnswered(c, func() (client.WriteResult, error) {
		return c.operator.Write(c.ctx, client.IssueToken{Account: ledgerAccount, TokenID: id})
	})
	require.NotEqual(t, client.OutcomeUnknown, client.OutcomeOf(err))
	isValid := c.checkUntilAnswered(c.operator, secret).Valid
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.False(t, isValid) })
}
