package gateway

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

func TestDenialMetricHasBoundedCardinality(t *testing.T) {
	var now time.Duration
	counter := buildGateway().metrics.denials
	counter.logger, counter.readMonotonic = slog.New(slog.DiscardHandler), func() time.Duration { return now }
	gatherer := prometheus.NewRegistry()
	gatherer.MustRegister(counter.counters)
	requireSeries := func(label string, expected float64) {
		families, err := gatherer.Gather()
		require.NoError(t, err)
		values := map[string]float64{}
		for _, series := range families[0].GetMetric() {
			values[series.GetLabel()[0].GetValue()] = series.GetCounter().GetValue()
		}
		require.Len(t, values, maxDeniedPrincipals+1)
		require.InDelta(t, expected, values[label], 0)
	}
	for index := range 3 * maxDeniedPrincipals {
		counter.recordDenials(fmt.Sprint("client:", index), 1, "denied")
	}
	requireSeries(otherPrincipals, 2*maxDeniedPrincipals)

	now += denialRetention
	counter.recordDenials("client:later", 7, "denied")
	requireSeries("client:later", 7)
}
