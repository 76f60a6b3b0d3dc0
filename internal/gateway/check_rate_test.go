package gateway

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGatewayIsBusyByTheChecksOfTheLastWindow(t *testing.T) {
	meter, now := new(checkRateMeter), time.Hour
	require.False(t, meter.isBusy(now))
	for _, share := range []float64{0.9, 1.1, 0.9} {
		meter.countMessage(int(share * busyChecksPerCore * float64(runtime.GOMAXPROCS(0))))
		now += time.Second
		require.Equal(t, share > 1, meter.isBusy(now))
		require.Equal(t, share > 1, meter.isBusy(now+checkRateWindow/2))
	}
}

// On the barrier path a core answers about 10,000 unary checks per second.
func TestGatewayIsBusyBeforeUnaryChecksSaturateIt(t *testing.T) {
	meter := new(checkRateMeter)
	for range 5000 * runtime.GOMAXPROCS(0) {
		meter.countMessage(1)
	}
	require.True(t, meter.isBusy(time.Second))
}
