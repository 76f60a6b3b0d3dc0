package tests

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func (c *testCluster) waitForIndexedTokens(gateway string, expectedCount uint64) {
	c.waitUntil(func() error {
		status, err := c.GetNodeStatus(c.ctx, gateway)
		if actual := status.GetGateway(); err == nil && (!actual.GetReady() || actual.GetTokenCount() != expectedCount) {
			return fmt.Errorf("gateway=%s has ready=%t token_count=%d, expected %d", gateway, actual.GetReady(), actual.GetTokenCount(), expectedCount)
		}
		return err
	})
}

func (c *testCluster) stepAllClocks(offset time.Duration) {
	for _, name := range c.listGateways() {
		require.NoError(c.t, c.SetClockOffset(c.ctx, name, offset))
	}
}

// The horizon follows the monotonic clock, so this test takes up to 70 s.
func TestExpiredTokenIsEvictedAndNeverValidAgain(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	longLived := c.createAccountWithToken(ledgerAccount)
	expired := c.commitWrite(client.IssueToken{Account: ledgerAccount, TTL: 2 * time.Second})
	for _, gateway := range c.listGateways() {
		// The gateway has received the token once it has answered for it.
		c.checkUntilAnswered(c.openGatewayClient(gateway), expired.Token)
		require.Eventually(t, func() bool {
			status, _ := c.GetNodeStatus(c.ctx, gateway)
			return status.GetGateway().GetTokenCount() == 1
		}, 10*time.Minute, time.Second, "gateway=%s", gateway)
	}
	c.requireInvalid(expired.Token, tessalyv1.InvalidReason_INVALID_REASON_EXPIRED)

	c.stepAllClocks(-10 * time.Minute)
	for _, gateway := range c.listGateways() {
		connection := c.dialGateway(gateway)
		c.waitUntil(func() error {
			response, err := sendCheck(c.ctx, connection, expired.Token)
			if err != nil {
				return nil //nolint:nilerr // Unavailable is the expected result.
			}
			require.Equal(t, tessalyv1.InvalidReason_INVALID_REASON_EXPIRED, response.GetInvalidReason())
			return fmt.Errorf("gateway=%s has not followed the step", gateway)
		})
	}
	c.requireValid(longLived.Token)
}

func TestGatewayThatStartedUnderFastClocksServesOnceTheyAreCorrected(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	issued := c.createAccountWithToken(ledgerAccount)
	gateways := c.listGateways()
	require.NoError(t, c.KillNodes(gateways...))
	for _, name := range gateways {
		require.NoError(t, c.ClearRuntimeDirectory(name))
		require.NoError(t, c.SetStartClockOffset(name, 3*time.Hour))
	}
	c.startNodes(gateways...)
	for _, gateway := range gateways {
		c.waitForIndexedTokens(gateway, 0)
	}
	c.stepAllClocks(0)
	for _, gateway := range gateways {
		c.waitForIndexedTokens(gateway, 1)
		require.True(t, c.checkUntilAnswered(c.openGatewayClient(gateway), issued.Token).Valid)
	}
}
