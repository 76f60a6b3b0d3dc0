package tests

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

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
