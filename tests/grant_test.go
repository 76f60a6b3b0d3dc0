package tests

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// The delay of the gateway keeps writes in transit that it has authenticated with the grant.
func TestScopeIsAddedOnlyWhileTheWriterHasItsGrant(t *testing.T) {
	c := startCluster(t, avoidElections(devcluster.Options{ShardCount: 1, GatewaysPerZone: 1}))
	adminToken := c.createAccountWithToken("admins/maps", "tessaly:grant:maps:", "tessaly:write:maps/").Token
	admin := c.openAdminClient("gateway-a1", adminToken)
	require.NoError(t, c.writeUntilAnswered(admin, client.CreateAccount{Name: "maps/own", Scopes: []string{"maps:read"}}))
	err := c.writeUntilAnswered(admin, client.CreateAccount{Name: "maps/foreign", Scopes: []string{"ledger:read"}})
	require.Equal(t, client.ReasonPermissionDenied, client.ReasonOf(err))
	require.ErrorContains(t, err, "tessaly:grant:ledger:read")

	require.NoError(t, c.SetNetworkDelay("gateway-a1", 100*time.Millisecond))
	service := tessalyv1.NewRegistryServiceClient(c.dialGateway("gateway-a1"))
	ctx := metadata.AppendToOutgoingContext(c.ctx, "authorization", "Bearer "+adminToken)
	var writes sync.WaitGroup
	results := make([]*tessalyv1.WriteResult, 60)
	for index := range results {
		writes.Go(func() {
			results[index], _ = service.CreateAccount(ctx, &tessalyv1.CreateAccountRequest{Name: fmt.Sprint("maps/", index), Scopes: []string{"maps:read"}})
		})
		time.Sleep(10 * time.Millisecond)
	}
	c.commitWrite(client.UpdateAccount{Name: "admins/maps", Scopes: &[]string{"tessaly:write:maps/"}})
	returnTime := time.Now()
	writes.Wait()
	for _, result := range results {
		require.Less(t, result.GetCommitTime().AsTime(), returnTime)
	}
	require.ErrorContains(t, c.writeUntilAnswered(admin, client.CreateAccount{Name: "maps/late", Scopes: []string{"maps:read"}}), "tessaly:grant:maps:read")
}
