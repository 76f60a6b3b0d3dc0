package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
)

// downToken is on shard 0, which every mockGateway names as down for it.
const downToken = "down"

func requireDownShard(t *testing.T, c *client.Client, token string) {
	t.Helper()
	_, err := c.Check(t.Context(), token)
	require.Equal(t, client.ReasonUnavailable, client.ReasonOf(err))
	require.ErrorContains(t, err, "is down")
}

func TestChecksOfADownShardAreRetriedWithinABudget(t *testing.T) {
	const checkCount = 500
	cluster := startMockCluster(t, "a", "b", "b", "c", "c")
	c, startTime := cluster.openClient(t, disableHedging), time.Now()
	for range checkCount {
		requireDownShard(t, c, downToken)
	}
	var retryCount int64
	for _, g := range cluster.gateways[1:] {
		retryCount += g.checkCount.Load()
	}
	require.EqualValues(t, checkCount, cluster.gateways[0].checkCount.Load(), "the local gateway stays preferred")
	require.GreaterOrEqual(t, retryCount, int64(2))
	require.LessOrEqual(t, retryCount, 2*(2+time.Since(startTime).Milliseconds()/100))
	require.Equal(t, "a", checkZone(t, c))
}

func TestShardThatOneZoneServesFailsNoCheckWhileAnotherIsDown(t *testing.T) {
	cluster := startMockCluster(t, "a", "a", "b", "b", "c")
	for _, g := range cluster.gateways[:4] {
		g.setMode(modeShardDown)
	}
	c := cluster.openClient(t, disableHedging)
	for range 100 {
		requireDownShard(t, c, downToken)
		result, err := c.Check(t.Context(), "valid-1")
		require.NoError(t, err)
		require.Equal(t, []string{"c"}, result.Audiences)
	}
}

func TestAnswerOfAnotherGatewayEndsAConfirmedOutage(t *testing.T) {
	cluster := startMockCluster(t, "a", "b")
	cluster.gateways[0].setMode(modeShardDown)
	cluster.gateways[1].setMode(modeShardDown)
	c := cluster.openClient(t, disableHedging)
	requireDownShard(t, c, "valid-1")

	cluster.gateways[1].setMode(modeAnswer)
	isAnswered := func() bool {
		_, err := c.Check(t.Context(), "valid-1")
		return err == nil
	}
	waitUntil(t, isAnswered)
	for range 100 {
		require.True(t, isAnswered())
	}
}

func TestDownShardIsReportedWhileTheOtherGatewaysFail(t *testing.T) {
	cluster := startMockCluster(t, "a", "b", "c")
	cluster.gateways[1].server.Stop()
	cluster.gateways[2].setMode(modeUnavailable)
	requireDownShard(t, cluster.openClient(t, disableHedging), downToken)
}

func TestChecksReturnToAGatewayWhoseProbesMeetADownShard(t *testing.T) {
	cluster := startMockCluster(t, "a", "b")
	c := cluster.openClient(t, disableHedging)
	cluster.gateways[0].setMode(modeUnavailable)
	require.Equal(t, "b", checkZone(t, c))
	cluster.gateways[0].setMode(modeShardDown)
	waitUntil(t, func() bool { return checkZone(t, c) == "a" })
}

// quarantinedToken is refused as quarantined by every mockGateway.
const quarantinedToken = "quarantined"

func TestCheckOfAQuarantinedTokenIsNotRetried(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, cluster *mockCluster) {
		c, startTime := cluster.openClient(t, disableHedging), time.Now()
		_, err := c.Check(t.Context(), quarantinedToken)
		require.Equal(t, client.ReasonUnavailable, client.ReasonOf(err))
		require.ErrorContains(t, err, "is quarantined")
		require.Less(t, time.Since(startTime), client.DefaultHedgeDelay)
		require.Zero(t, cluster.gateways[1].checkCount.Load())
		require.Equal(t, "a", checkZone(t, c), "the local gateway stays preferred")
	})
}
