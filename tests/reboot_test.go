package tests

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devcluster"
)

// The end of a1's log is not committed, but b1 and c1 cannot know that after a reboot.
func TestTwoVerifiedVotersServeWithoutTheLongestLog(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	monitor, token := c.startMonitor(ledgerAccount)
	c.waitUntil(func() error {
		c.startNodes("b1", "c1")
		c.pinLeader(ledgerAccount, "a1")
		registryClient := c.openGatewayClient("a1")
		c.checkUntilAnswered(registryClient, token.Token)
		require.NoError(t, c.KillNodes("b1", "c1"))
		ctx, cancel := context.WithTimeout(c.ctx, time.Second)
		defer cancel()
		_, err := registryClient.Write(ctx, client.IssueToken{Account: ledgerAccount})
		require.Error(t, err)
		replica := c.getReplica("a1", ledgerAccount)
		return expectTrue(replica.GetLastIndex() > replica.GetCommitIndex(), "a1 stepped down before the write")
	})
	require.NoError(t, c.KillNodes("a1"))
	require.NoError(t, c.SetNetworkDelay("zone-a", 300*time.Millisecond))
	for _, name := range c.listGateways() {
		require.NoError(t, c.ClearRuntimeDirectory(name))
		c.startNodes(name)
	}
	c.waitUntilVerified("b1", "c1")
	require.NoError(t, c.KillNodes("a1"))
	monitor.waitForAnswers("b1", "c1")
	monitor.revokeToken(token, "b1")
}
