package tests

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func TestAttemptsOfOneRevocationAreChargedOnce(t *testing.T) {
	c := startCluster(t, avoidElections(devcluster.Options{ShardCount: 1}))
	scopes := []string{"tessaly:revoke"}
	c.commitWrite(client.CreateAccount{Name: "admins/revoker", Scopes: scopes})
	admin := c.commitWrite(client.IssueToken{Account: "admins/revoker", Scopes: scopes, RevocationsPerMinute: 1})
	first, second := c.createAccountWithToken("payments/first"), c.createAccountWithToken("payments/second")
	c.pinLeader("payments/first", "a1")
	ctx := metadata.AppendToOutgoingContext(c.ctx, "authorization", "Bearer "+admin.Token)
	revokeToken := func(gateway, requestID, tokenID string) error {
		_, err := callUntilAnswered(c, func() (*tessalyv1.WriteResult, error) {
			return tessalyv1.NewRegistryServiceClient(c.dialGateway(gateway)).RevokeToken(ctx, &tessalyv1.RevokeTokenRequest{RequestId: requestID, TokenId: tokenID})
		})
		return err
	}

	for _, gateway := range []string{"a1", "a1", "b1", "c1"} {
		require.NoError(t, revokeToken(gateway, "first-request", first.TokenID))
	}
	require.ErrorContains(t, revokeToken("a1", "second-request", second.TokenID), "revocations_per_minute")
	c.requireValid(second.Token)
}
