package client_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tessaly/registry/client"
)

// BenchmarkLoadOnSlowGateways reports what hedges and probes add to the checks of small clients while every gateway is slow.
func BenchmarkLoadOnSlowGateways(b *testing.B) {
	const clientCount, checkInterval, duration = 20, 100 * time.Millisecond, 10 * time.Second
	cluster := startMockCluster(b, "a", "b", "c")
	for _, g := range cluster.gateways {
		g.answerDelay.Store(int64(client.DefaultHedgeDelay * 3 / 2))
	}
	var checkCount atomic.Int64
	var callers sync.WaitGroup
	for range clientCount {
		c := cluster.openClient(b)
		callers.Go(func() {
			for endTime := time.Now().Add(duration); time.Now().Before(endTime); checkCount.Add(1) {
				nextTime := time.Now().Add(checkInterval)
				_, err := c.Check(b.Context(), "valid")
				assert.NoError(b, err)
				time.Sleep(time.Until(nextTime))
			}
		})
	}
	callers.Wait()
	var receivedCount int64
	for _, g := range cluster.gateways {
		receivedCount += g.checkCount.Load()
	}
	b.ReportMetric(float64(receivedCount)/float64(checkCount.Load()), "received/check")
}
