package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newClientWithStandby returns a client without goroutines, whose checks use its first gateway. The second is the standby.
func newClientWithStandby(t *testing.T) (*Client, *routing) {
	c, gateways := &Client{}, []*gateway{{isLocal: true}, {}, {}}
	for _, g := range gateways {
		g.probeSignal = make(chan struct{}, 1)
	}
	gateways[0].hasChecks.Store(true)
	gateways[0].checkLatency.observe(time.Millisecond)
	c.openStandby(buildRouting(gateways[:2]), time.Second)
	require.True(t, gateways[1].isStandby, "the first standby opens at once")
	return c, buildRouting(gateways)
}

func TestClientsSpreadTheReplacementOfALostStandby(t *testing.T) {
	const clientCount, lossTime = 1000, time.Minute
	earlyCount := 0
	for index := range clientCount {
		c, current := newClientWithStandby(t)
		current.gateways[index%2].health.Store(int32(disconnected))
		c.openStandby(current, lossTime)
		c.openStandby(current, lossTime+maxStandbyDelay/2)
		if current.gateways[2].isStandby {
			earlyCount++
		}
		c.openStandby(current, lossTime+maxStandbyDelay)
		require.True(t, current.gateways[2].isStandby)
	}
	require.InDelta(t, clientCount/2, earlyCount, clientCount/5)
}

func TestRecoveredGatewayCancelsTheReplacementOfItsStream(t *testing.T) {
	c, current := newClientWithStandby(t)
	current.gateways[0].health.Store(int32(degraded))
	c.standbyOpenTime = time.Minute
	c.openStandby(current, time.Second)
	current.gateways[0].health.Store(int32(healthy))
	c.openStandby(current, time.Hour)
	require.False(t, current.gateways[2].isStandby)
	require.Zero(t, c.standbyOpenTime)
}
