package tests

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// The gateway's own zone has a replica that applies nothing, and the leader's log starts at a later snapshot.
func TestGatewayLoadsFromTheLeaderIfItsZoneIsBehindTheLog(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1, GatewaysPerZone: 1, DisableVault: true})
	c.pinLeader(ledgerAccount, "c1")
	require.NoError(t, c.SetApplyDelay(c.ctx, "a1", applyStall))
	issued := c.createAccountWithToken(ledgerAccount)
	c.waitForProblem("a1", "the state database is")

	require.NoError(t, c.KillNodes("b1"))
	require.NoError(t, c.WipeData("b1"))
	c.startNodes("b1")
	c.waitUntil(func() error { return c.SetBalancingSuspended(c.ctx, true) })
	c.pinLeader(ledgerAccount, "b1")

	require.NoError(t, c.StopNodes("gateway-a1"))
	c.startNodes("gateway-a1")
	require.True(t, c.checkUntilAnswered(c.openGatewayClient("gateway-a1"), issued.Token).Valid)
}
