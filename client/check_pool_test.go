package client_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
)

const (
	saturatedCheckCount  = 512
	maxStreamsPerGateway = 8
)

var discardAnswer = client.CheckHandlerFunc(func(client.CheckResult, error) {})

func TestUnsaturatedStreamCarriesEveryCheck(t *testing.T) {
	cluster := startMockCluster(t, "a")
	c := cluster.openClient(t)
	for range 20 {
		var answers sync.WaitGroup
		for range saturatedCheckCount - 1 {
			answers.Add(1)
			c.CheckAsync("valid", client.CheckHandlerFunc(func(client.CheckResult, error) { answers.Done() }))
		}
		answers.Wait()
	}
	require.EqualValues(t, 1, cluster.gateways[0].streamCount.Load())
}

func TestChecksBypassSaturatedStreams(t *testing.T) {
	cluster := startMockCluster(t, "a")
	c, g := cluster.openClient(t, func(options *client.Options) { options.CheckTimeout = time.Hour }), cluster.gateways[0]
	g.setMode(modeSilent)
	var sentCount int64
	sendUnansweredChecks := func(count int) {
		for range count {
			c.CheckAsync("valid", discardAnswer)
		}
		sentCount += int64(count)
		waitUntil(t, func() bool { return g.checkCount.Load() == sentCount })
	}
	sendUnansweredChecks(1)
	sendUnansweredChecks(saturatedCheckCount - 1)
	waitUntil(t, func() bool { return g.streamCount.Load() == 2 })
	g.setMode(modeAnswer)
	checkZone(t, c)
	sentCount++

	g.setMode(modeSilent)
	waitUntil(t, func() bool {
		sendUnansweredChecks(saturatedCheckCount)
		return g.streamCount.Load() == maxStreamsPerGateway
	})
	sendUnansweredChecks(maxStreamsPerGateway * saturatedCheckCount)
	require.EqualValues(t, maxStreamsPerGateway, g.streamCount.Load())
}

func TestRefusedStreamLeavesTheFirstStreamInUse(t *testing.T) {
	cluster := startMockCluster(t, "a", "b")
	c, g := cluster.openClient(t, disableHedging), cluster.gateways[0]
	checkZone(t, c)
	g.refusesStreams.Store(true)
	g.setMode(modeSilent)
	// The third call shows that the client has handled the failure of the second.
	var sentCount int64
	waitUntil(t, func() bool {
		for range saturatedCheckCount {
			c.CheckAsync("valid", discardAnswer)
			sentCount++
		}
		return g.streamCount.Load() >= 3
	})
	waitUntil(t, func() bool { return g.checkCount.Load()+cluster.gateways[1].checkCount.Load() > sentCount })
	// Probes still fail, so a gateway that had been marked unhealthy would receive no further check.
	receivedCount := g.checkCount.Load()
	waitUntil(t, func() bool {
		c.CheckAsync("valid", discardAnswer)
		return g.checkCount.Load() > receivedCount
	})
}
