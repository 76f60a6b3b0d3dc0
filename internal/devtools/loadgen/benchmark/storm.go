package benchmark

import (
	"cmp"
	"context"
	"time"

	"github.com/tessaly/registry/internal/devtools/loadgen"
)

// stormPeriod is the time within which the callers of FaultReconnectStorm connect.
const stormPeriod = 2 * time.Second

// StormFigures describes the callers of FaultReconnectStorm. A latency lasts until the answer to the first check.
type StormFigures struct {
	CallerCount     int64    `json:"caller_count"`
	FailedCount     int      `json:"failed_count"`
	ConnectP50      float64  `json:"connect_p50_ms"`
	ConnectP99      float64  `json:"connect_p99_ms"`
	ConnectMax      float64  `json:"connect_max_ms"`
	FailureExamples []string `json:"failure_examples,omitempty"`
}

// runStorm keeps the new connections until the end of the measured period.
func (m *measurement) runStorm(ctx context.Context) {
	storm := loadgen.Storm{
		IsHTTP: m.options.Callers.Protocol == ProtocolHTTP, CallerCount: cmp.Or(m.options.StormCallerCount, fleetConnectionCount), Period: stormPeriod,
	}
	for _, gateway := range m.callers.Gateways {
		storm.Gateways = append(storm.Gateways, m.callers.buildUnaryOptions(gateway, m.options.Callers))
	}
	result, closeConnections := storm.Run(ctx)
	defer closeConnections()
	m.storm, m.isFaultInjected = result, true
	select {
	case <-m.measuredDone:
	case <-ctx.Done():
	}
}

func computeStormFigures(result *loadgen.StormResult) *StormFigures {
	if result == nil {
		return nil
	}
	return &StormFigures{
		CallerCount: result.Latency.Count(), FailedCount: result.FailedCount, FailureExamples: result.FailureExamples,
		ConnectP50: result.Latency.PercentileMilliseconds(50), ConnectP99: result.Latency.PercentileMilliseconds(99),
		ConnectMax: result.Latency.PercentileMilliseconds(100),
	}
}
