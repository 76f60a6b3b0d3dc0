package tests

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/metadata"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// Each holder retries until its token exists, so some tokens appear between the read of their lifetime and the write.
func TestRotationOfATokenThatHasJustAppearedKeepsItsLifetime(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	var holders errgroup.Group
	results := make([]client.WriteResult, 30)
	for index := range results {
		_, id := client.GenerateToken(ledgerAccount, time.Now().Add(30*day))
		holders.Go(func() (err error) {
			for isMissing := true; isMissing; isMissing = client.ReasonOf(err) == client.ReasonNotFound {
				results[index], err = c.operator.Write(c.ctx, client.RotateToken{TokenID: id})
			}
			return err
		})
		time.Sleep(time.Duration(index) * time.Millisecond)
		c.commitWrite(client.IssueToken{Account: ledgerAccount, TokenID: id})
	}
	require.NoError(t, holders.Wait())
	for _, result := range results {
		id, err := token.ParseID(result.TokenID)
		require.NoError(t, err)
		require.WithinDuration(t, time.Now().Add(30*day), id.Expiry().Time(), time.Hour)
	}
}

// The reads of the batch's lifetimes would take over a minute across the slow link.
func TestBatchOfRotationsIsChargedBeforeItsReads(t *testing.T) {
	c := startCluster(t, avoidElections(devcluster.Options{ShardCount: 1, GatewaysPerZone: 1}))
	admin, batch := c.createAccountWithToken("admin", "tessaly:revoke", "tessaly:write").Token, new(tessalyv1.BatchWriteRequest)
	for range registry.MaxBatchOperations {
		_, id := client.GenerateToken(ledgerAccount, time.Now().Add(time.Hour))
		batch.Operations = append(batch.Operations, &tessalyv1.Operation{Kind: &tessalyv1.Operation_RotateToken{RotateToken: &tessalyv1.RotateTokenRequest{TokenId: id}}})
	}
	require.NoError(t, c.SetNetworkDelay("gateway-a1", 50*time.Millisecond))
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(c.ctx, "authorization", "Bearer "+admin), 30*time.Second)
	defer cancel()
	_, err := tessalyv1.NewRegistryServiceClient(c.dialGateway("gateway-a1")).BatchWrite(ctx, batch)
	require.Equal(t, client.ReasonLimitExceeded, client.ReasonOf(err), "error: %v", err)
}

// The first token commits with 10 s less than its requested lifetime, as after a slow write.
func TestWriteLatencyDoesNotShortenTheLifetimeOfLaterRotations(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	service := tessalyv1.NewRegistryServiceClient(c.dialGateway("a1"))
	_, tokenID := client.GenerateToken(ledgerAccount, time.Now().Add(2*time.Hour-10*time.Second))
	_, err := callUntilAnswered(c, func() (*tessalyv1.WriteResult, error) {
		return service.IssueToken(c.ctx, &tessalyv1.IssueTokenRequest{RequestId: "issue", Account: ledgerAccount, TokenId: tokenID, LifetimeSeconds: 7200})
	})
	require.NoError(t, err)
	for range 3 {
		tokenID = c.commitWrite(client.RotateToken{TokenID: tokenID}).TokenID
		times, err := callUntilAnswered(c, func() (*tessalyv1.Token, error) {
			return service.GetToken(c.ctx, &tessalyv1.GetTokenRequest{TokenId: tokenID, TimesOnly: true})
		})
		require.NoError(t, err)
		require.Equal(t, 2*time.Hour, times.GetRotationTtl().AsDuration())
	}
}
