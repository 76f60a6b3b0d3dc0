package tests

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// The keys are those that `cluster init` of the releases wrote, with a lease that would outlast the cut on a busy machine too.
func TestIsolatedGatewayRefusesItsFirstCheck(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1, ConfigOverrides: map[string]any{"lease.duration": "5s", "gateway.disable_leases": false}})
	subject, connection := c.createAccountWithToken(ledgerAccount), c.dialGateway("a1")
	c.requireValid(subject.Token)
	require.NoError(t, c.Isolate("zone-a"))
	_, err := sendCheck(c.ctx, connection, subject.Token)
	require.Equal(t, client.ReasonUnavailable, client.ReasonOf(err), "error=%v", err)
}
