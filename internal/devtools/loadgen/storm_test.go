package loadgen

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStormCountsEveryCallerAndItsFailure(t *testing.T) {
	const callerCount = 12
	mock, _ := preloadMock(t, DatasetVaried, 10, 100)
	service, refused := serveMock(t, mock, 1)
	accepted := refused
	accepted.AdminToken = "admin"
	result, closeConnections := Storm{Gateways: []UnaryOptions{accepted, refused}, CallerCount: callerCount, Period: time.Millisecond}.Run(t.Context())
	defer closeConnections()
	require.EqualValues(t, callerCount, result.Latency.Count())
	require.EqualValues(t, callerCount, service.connectionCount.Load())
	require.Equal(t, callerCount/2, result.FailedCount, result.FailureExamples)
	require.Contains(t, result.FailureExamples[0], "unknown caller")
}
