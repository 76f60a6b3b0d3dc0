package linkproxy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLagPercentilesCoverOnlyThePeriodBetweenTwoReadings(t *testing.T) {
	proxy := &Proxy{loops: []*eventLoop{{}, {}}}
	proxy.loops[0].lags.recordLag(5 * time.Millisecond)
	earlier := proxy.GetLagCounts()
	for range 98 {
		proxy.loops[0].lags.recordLag(25 * time.Microsecond)
	}
	proxy.loops[1].lags.recordLag(995 * time.Microsecond)
	proxy.loops[1].lags.recordLag(time.Hour)
	counts := proxy.GetLagCounts().Subtract(earlier)
	for percentile, expected := range map[float64]float64{50: 0.03, 99: 1, 100: 20.48} {
		require.InDelta(t, expected, counts.PercentileMilliseconds(percentile), 1e-9)
	}
	require.Zero(t, counts.Subtract(nil).PercentileMilliseconds(99))
}
