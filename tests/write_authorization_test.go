package tests

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// The gateway reads the lifetime of each rotated token, 16 at a time and across slow links, before it sends the batch.
func TestRevokedAdminTokenCannotFinishASlowBatch(t *testing.T) {
	const rotationCount, linkDelay, maxCommitDelay = 2400, 20 * time.Millisecond, 2 * time.Second
	c := startCluster(t, avoidElections(devcluster.Options{ShardCount: 1}))
	scopes := []string{"tessaly:revoke:payments/", "tessaly:write:payments/"}
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	c.commitWrite(client.CreateAccount{Name: "admin", Scopes: scopes})
	admin := c.commitWrite(client.IssueToken{Account: "admin", Scopes: scopes, RevocationsPerMinute: 10 * rotationCount})
	batch := new(tessalyv1.BatchWriteRequest)
	for range rotationCount {
		_, id := client.GenerateToken(ledgerAccount, time.Now().Add(time.Hour))
		batch.Operations = append(batch.Operations, &tessalyv1.Operation{Kind: &tessalyv1.Operation_RotateToken{RotateToken: &tessalyv1.RotateTokenRequest{TokenId: id}}})
	}
	secret, id := client.GenerateToken(ledgerAccount, time.Now().Add(time.Hour))
	batch.Operations = append(batch.Operations, &tessalyv1.Operation{Kind: &tessalyv1.Operation_IssueToken{
		IssueToken: &tessalyv1.IssueTokenRequest{Account: ledgerAccount, TokenId: id},
	}})
	require.NoError(t, c.SetNetworkDelay("a1", linkDelay))
	service, finished := tessalyv1.NewRegistryServiceClient(c.dialGateway("a1")), make(chan error)
	var issuance *tessalyv1.WriteResult
	go func() {
		response, err := service.BatchWrite(metadata.AppendToOutgoingContext(c.ctx, "authorization", "Bearer "+admin.Token), batch)
		if err == nil {
			issuance = response.GetResults()[rotationCount]
			err = apierror.FromProto(issuance.GetError())
		}
		finished <- err
	}()

	time.Sleep(500 * time.Millisecond)
	c.commitWrite(client.RevokeToken{TokenID: admin.TokenID})
	revocationTime := time.Now()
	switch err := <-finished; client.OutcomeOf(err) {
	case client.OutcomeCommitted:
		require.Less(t, issuance.GetCommitTime().AsTime().Sub(revocationTime), maxCommitDelay)
	case client.OutcomeRejected:
		c.requireInvalid(secret, client.InvalidUnknown)
	default:
		t.Logf("the gateway could not finish the batch: %v", err)
	}
}
