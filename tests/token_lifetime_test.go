package tests

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func requireRemainingLifetime(t *testing.T, expected time.Duration, tokenID string) {
	t.Helper()
	id, err := token.ParseID(tokenID)
	require.NoError(t, err)
	require.WithinDuration(t, time.Now().Add(expected), id.Expiry().Time(), 10*time.Minute)
}

// Commit times never go back, so they stay a day ahead.
func TestLifetimesFollowTheClocksAfterAForwardStepIsCorrected(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	earlier := c.commitWrite(client.IssueToken{Account: ledgerAccount})
	c.stepClocks(day)
	c.stepClocks(0)
	for _, name := range c.listGateways() {
		gateway := c.openGatewayClient(name)
		c.waitUntil(func() error {
			return checkCount("invalid_reason", int(c.checkUntilAnswered(gateway, earlier.Token).Reason), 0)
		})
	}

	issued := c.commitWrite(client.IssueToken{Account: ledgerAccount, TTL: 2 * time.Hour})
	requireRemainingLifetime(t, 2*time.Hour, c.commitWrite(client.RotateToken{TokenID: issued.TokenID}).TokenID)
	imported := describeImport(ledgerAccount, "secret")
	imported.ExpireTime = time.Now().Add(day / 2)
	id := c.requireImport(client.ImportImported, imported).TokenID
	c.requireValid("secret")
	requireRemainingLifetime(t, day/2, c.commitWrite(client.RotateToken{TokenID: id}).TokenID)
}

func TestLimitsOfANewTokensLifetime(t *testing.T) {
	const maxLifetime = 30 * day
	options := avoidElections(devcluster.Options{ShardCount: 1})
	options.ConfigOverrides["store.max_token_lifetime"] = maxLifetime.String()
	cluster := startCluster(t, options)
	cluster.commitWrite(client.CreateAccount{Name: ledgerAccount})
	service := tessalyv1.NewRegistryServiceClient(cluster.dialGateway("a1"))

	for name, scenario := range map[string]func(t *testing.T, c *testCluster, old client.WriteResult){
		"a rotation to an expired ID is rejected": func(t *testing.T, c *testCluster, old client.WriteResult) {
			_, id := client.GenerateToken(ledgerAccount, time.Now().Add(-10*time.Minute))
			_, err := c.operator.Write(c.ctx, client.RotateToken{TokenID: old.TokenID, NewTokenID: id})
			require.ErrorContains(t, err, "expired")
		},
		"too long a lifetime rejects its batch": func(t *testing.T, c *testCluster, old client.WriteResult) {
			_, err := c.operator.WriteBatch(c.ctx, []client.Operation{client.IssueToken{Account: ledgerAccount, TTL: maxLifetime + day}, client.RevokeToken{TokenID: old.TokenID}})
			require.ErrorContains(t, err, "lifetime")
		},
		"a client secret's default lifetime is capped": func(t *testing.T, c *testCluster, _ client.WriteResult) {
			secret := client.IssueToken{Account: ledgerAccount, ClientSecret: true}
			requireRemainingLifetime(t, maxLifetime, c.commitWrite(secret).TokenID)
			results, err := c.operator.WriteBatch(c.ctx, []client.Operation{&secret, client.IssueToken{Account: ledgerAccount}})
			require.NoError(t, err)
			requireRemainingLifetime(t, maxLifetime, results[0].TokenID)
			requireRemainingLifetime(t, client.DefaultTTL, results[1].TokenID)
		},
		"a generated client secret's default lifetime is capped": func(t *testing.T, c *testCluster, _ client.WriteResult) {
			generated, err := callUntilAnswered(c, func() (*tessalyv1.WriteResult, error) {
				return service.IssueToken(c.ctx, &tessalyv1.IssueTokenRequest{Account: ledgerAccount, ClientSecret: true})
			})
			require.NoError(t, err)
			requireRemainingLifetime(t, maxLifetime, generated.GetTokenId())
		},
		"times need both scopes on the account": func(t *testing.T, c *testCluster, old client.WriteResult) {
			admin := c.createAccountWithToken("admin", "tessaly:revoke:other/", "tessaly:write:payments/")
			_, err := callUntilAnswered(c, func() (*tessalyv1.Token, error) {
				return service.GetToken(metadata.AppendToOutgoingContext(c.ctx, "authorization", "Bearer "+admin.Token), &tessalyv1.GetTokenRequest{TokenId: old.TokenID, TimesOnly: true})
			})
			require.Equal(t, client.ReasonPermissionDenied, client.ReasonOf(err))
		},
		"an imported token's replacement has the longest lifetime": func(t *testing.T, c *testCluster, _ client.WriteResult) {
			id := c.requireImport(client.ImportImported, describeImport(ledgerAccount, "rotated")).TokenID
			requireRemainingLifetime(t, maxLifetime, c.commitWrite(client.RotateToken{TokenID: id}).TokenID)
		},
		"a deleted imported token fails only its own rotation": func(t *testing.T, c *testCluster, _ client.WriteResult) {
			id := c.requireImport(client.ImportImported, describeImport(ledgerAccount, "deleted")).TokenID
			c.commitWrite(client.DeleteToken{TokenID: id})
			results, _ := c.operator.WriteBatch(c.ctx, []client.Operation{client.RotateToken{TokenID: id}, client.IssueToken{Account: ledgerAccount}})
			assert.Equal(t, client.ReasonNotFound, client.ReasonOf(results[0].Err))
			assert.NoError(t, results[1].Err)
			_, err := callUntilAnswered(c, func() (*tessalyv1.WriteResult, error) {
				return service.RotateToken(c.ctx, &tessalyv1.RotateTokenRequest{TokenId: id})
			})
			require.Equal(t, client.ReasonNotFound, client.ReasonOf(err))
		},
		"a valid secret is not reported as expired": func(t *testing.T, c *testCluster, _ client.WriteResult) {
			imported := describeImport(ledgerAccount, "ended")
			c.requireImport(client.ImportImported, imported)
			imported.ExpireTime = time.Now().Add(-time.Minute)
			require.Equal(t, client.ReasonFailedPrecondition, client.ReasonOf(c.importToken(imported).Err))
			imported.SHA256 = client.ComputeSHA256("never imported")
			c.requireImport(client.ImportExpired, imported)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := cluster.withTest(t)
			old := c.commitWrite(client.IssueToken{Account: ledgerAccount})
			scenario(t, c, old)
			c.requireValid(old.Token)
		})
	}
}
