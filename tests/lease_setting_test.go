package tests

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// This is the state of a rolling upgrade from a release that has leases by default.
func TestLeaderWithoutLeasesWaitsForThoseOfItsPredecessor(t *testing.T) {
	const holder = "gateway-a1"
	c := startCluster(t, devcluster.Options{EnableLeases: true, ShardCount: 1, GatewaysPerZone: 1, ConfigOverrides: map[string]any{"lease.duration": "4s"}})
	subject, connection := c.createAccountWithToken(ledgerAccount), c.dialGateway(holder)
	checkToken := func(ctx context.Context) error {
		_, err := sendCheck(ctx, connection, subject.Token)
		return err
	}
	c.reconfigureNode("b1", func(node *config.Node) { node.Lease = config.DefaultNode().Lease })
	c.waitUntilHealthy()
	c.pinLeader(ledgerAccount, "c1")
	c.waitForLeasePath(holder, checkToken)

	require.NoError(t, c.Isolate("zone-a"))
	require.NoError(t, c.TransferLeader(c.ctx, c.GetShard(ledgerAccount), "b1"))
	_, err := c.openGatewayClient("b1").Write(c.ctx, client.RevokeToken{TokenID: subject.TokenID})
	require.NoError(t, err)
	require.Equal(t, client.ReasonUnavailable, client.ReasonOf(checkToken(c.ctx)))
}
