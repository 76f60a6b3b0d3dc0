package tests

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// waitUntilDegraded waits until the node is ready although its gateway lacks a shard.
func (c *testCluster) waitUntilDegraded(name string) {
	c.t.Helper()
	for _, path := range []string{"/readyz/gateway", "/readyz"} {
		c.waitUntil(func() error {
			if statusCode, body := c.getHTTP(name, path); statusCode != http.StatusOK || !strings.HasPrefix(body, "degraded") {
				return fmt.Errorf("node=%s, path=%s: status=%d body=%q, expected 200 and degraded", name, path, statusCode, body)
			}
			return nil
		})
	}
}

// No store loses a link, so the leaders stay where the gateways cannot reach them.
func TestBrokenLinksFailOnlyTheReadinessOfGatewaysBelowTheMedian(t *testing.T) {
	c := startCluster(t, devcluster.Options{GatewaysPerZone: 2})
	require.NoError(t, c.CutBothWays("gateway-a1", "b1"))
	c.waitForHTTPStatus("gateway-a1", "/readyz/gateway", http.StatusServiceUnavailable)

	for _, name := range []string{"gateway-a2", "gateway-b1", "gateway-b2", "gateway-c1", "gateway-c2"} {
		require.NoError(t, c.CutBothWays(name, "b1"))
	}
	c.waitUntilDegraded("gateway-a1")
	c.waitUntilDegraded("gateway-c2")
}

func TestNodeIsNotReadyUntilItsStoreVotes(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	c.pinLeader(ledgerAccount, "b1")
	// After a crash and a reboot, a1 votes only once both other stores have answered it.
	require.NoError(t, c.KillNodes("a1"))
	require.NoError(t, c.ClearRuntimeDirectory("a1"))
	require.NoError(t, c.CutBothWays("a1", "c1"))
	c.startNodes("a1")
	c.waitUntil(func() error {
		// A stall may have moved the leader out of the gateway's reach.
		require.NoError(t, c.TransferLeader(c.ctx, 0, "b1"))
		if statusCode, body, err := c.GetHTTP(c.ctx, "a1", "/readyz/gateway"); statusCode != http.StatusOK {
			return fmt.Errorf("status=%d body=%q, expected 200: %w", statusCode, body, err)
		}
		return nil
	})
	statusCode, _ := c.getHTTP("a1", "/readyz")
	require.Equal(t, http.StatusServiceUnavailable, statusCode)

	require.NoError(t, c.Heal())
	c.waitForHTTPStatus("a1", "/readyz", http.StatusOK)
}

func TestStatusWaitEndsAtItsTimeout(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	require.NoError(t, c.KillNodes("c1"))
	c.newRunner().runText(exitUnavailable, "--timeout", "1s", "cluster", "status", "--wait")
}
