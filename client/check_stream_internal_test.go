package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBatchIsDelayedOnlyAtARateThatFillsIt(t *testing.T) {
	for _, test := range []struct {
		latency, elapsed time.Duration
		checksPerSecond  int
		expectedDelay    bool
	}{
		{latency: 2400 * time.Microsecond, checksPerSecond: 2_000},
		{latency: 2400 * time.Microsecond, checksPerSecond: 20_000, expectedDelay: true},
		{latency: 2400 * time.Microsecond, checksPerSecond: 20_000, elapsed: 300 * time.Microsecond},
		{latency: 200 * time.Microsecond, checksPerSecond: 5_000},
		{latency: 200 * time.Microsecond, checksPerSecond: 20_000, expectedDelay: true},
	} {
		stream := &checkStream{gateway: new(gateway)}
		stream.gateway.checkLatency.observe(test.latency)
		stream.unansweredCount.Store(int32(test.latency.Seconds() * float64(test.checksPerSecond)))
		require.Equal(t, test.expectedDelay, stream.shouldDelayBatch(test.elapsed), "%+v", test)
	}
}
