package tests

import (
	"context"
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// createRevokerContext returns the context of a principal with one revocation per minute.
func (c *testCluster) createRevokerContext() context.Context {
	scopes := []string{"tessaly:revoke"}
	c.commitWrite(client.CreateAccount{Name: "admins/revoker", Scopes: scopes})
	admin := c.commitWrite(client.IssueToken{Account: "admins/revoker", Scopes: scopes, RevocationsPerMinute: 1})
	return metadata.AppendToOutgoingContext(c.ctx, "authorization", "Bearer "+admin.Token)
}

func TestAttemptsOfOneRevocationAreChargedOnce(t *testing.T) {
	c := startCluster(t, avoidElections(devcluster.Options{ShardCount: 1}))
	first, second := c.createAccountWithToken("payments/first"), c.createAccountWithToken("payments/second")
	c.pinLeader("payments/first", "a1")
	ctx := c.createRevokerContext()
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

func TestEachAttemptOfARevocationByDigestIsCharged(t *testing.T) {
	c := startCluster(t, avoidElections(devcluster.Options{ShardCount: 1}))
	ctx, target, service := c.createRevokerContext(), c.createAccountWithToken(ledgerAccount), tessalyv1.NewRegistryServiceClient(c.dialGateway("a1"))
	request := &tessalyv1.RevokeTokenRequest{RequestId: "request", ImportedSha256: fmt.Sprintf("%x", sha256.Sum256([]byte(target.Token)))}
	_, err := service.RevokeToken(ctx, request)
	require.NoError(t, err)
	_, err = service.RevokeToken(ctx, request)
	require.ErrorContains(t, err, "revocations_per_minute")
}

func TestMalformedBatchWithARotationIsNotCharged(t *testing.T) {
	c := startCluster(t, avoidElections(devcluster.Options{ShardCount: 1}))
	scopes, issued := []string{"tessaly:revoke", "tessaly:write"}, c.createAccountWithToken(ledgerAccount)
	c.commitWrite(client.CreateAccount{Name: "admin", Scopes: scopes})
	admin := c.commitWrite(client.IssueToken{Account: "admin", Scopes: scopes, RevocationsPerMinute: 1})
	ctx, service := metadata.AppendToOutgoingContext(c.ctx, "authorization", "Bearer "+admin.Token), tessalyv1.NewRegistryServiceClient(c.dialGateway("a1"))
	sendBatch := func(requestID string, operations ...*tessalyv1.Operation) (*tessalyv1.BatchWriteResponse, error) {
		return callUntilAnswered(c, func() (*tessalyv1.BatchWriteResponse, error) {
			return service.BatchWrite(ctx, &tessalyv1.BatchWriteRequest{RequestId: requestID, Operations: operations})
		})
	}
	rotation := &tessalyv1.Operation{Kind: &tessalyv1.Operation_RotateToken{RotateToken: &tessalyv1.RotateTokenRequest{TokenId: issued.TokenID}}}
	_, err := sendBatch("malformed", rotation, new(tessalyv1.Operation))
	require.Equal(t, client.ReasonInvalidArgument, client.ReasonOf(err))
	_, err = sendBatch("corrected", rotation)
	require.NoError(t, err)
	c.requireInvalid(issued.Token, client.InvalidRevoked)
}
