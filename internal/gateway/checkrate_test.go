package gateway

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGatewayIsBusyByTheChecksOfTheLastWindow(t *testing.T) {
	var count float64
	meter, now := checkRateMeter{readCount: func() float64 { return count }}, time.Hour
	require.False(t, meter.isBusy(now))
	for _, share := range []float64{0.9, 1.1, 0.9} {
		count, now = count+share*busyChecksPerCore*float64(runtime.GOMAXPROCS(0)), now+time.Second
		require.Equal(t, share > 1, meter.isBusy(now))
		require.Equal(t, share > 1, meter.isBusy(now+checkRateWindow/2))
	}
}
