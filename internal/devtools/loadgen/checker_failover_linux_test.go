package loadgen

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// failoverFleet is a fleet of failoverCallerCount callers, with its own gateway and two fallbacks.
type failoverFleet struct {
	model    *Model
	callers  []Caller
	services [3]*mockCheckService
	// isFallbackUnreachable makes each dial to a fallback wait until its context ends.
	isFallbackUnreachable atomic.Bool
}

const failoverCallerCount = 8

func openFailoverFleet(t *testing.T) *failoverFleet {
	mock, model := preloadMock(t, DatasetVaried, 100, 1_000)
	fleet := &failoverFleet{model: model}
	var dials []DialFunc
	for index := range fleet.services {
		service, options := serveMock(t, mock, failoverCallerCount)
		options.AdminToken, fleet.services[index] = "admin", service
		dials = append(dials, func(ctx context.Context, callerIndex int) (net.Conn, Session, error) {
			if index > 0 && fleet.isFallbackUnreachable.Load() {
				<-ctx.Done()
			}
			return newFleetDial(options)(ctx, callerIndex)
		})
	}
	checker, err := OpenPool(t.Context(), PoolOptions{
		ConnectionCount: failoverCallerCount, Concurrency: failoverCallerCount, BatchSize: 1, CheckRate: 2 * maxRatePerLoop,
		ReplacementPeriod: FleetReplacementPeriod, Dial: dials[0], FallbackDials: dials[1:],
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, checker.Close()) })
	fleet.callers = []Caller{{Checker: checker, Write: mock.write}}
	return fleet
}

func (f *failoverFleet) runUntil(t *testing.T, isDone func(*Interval) bool) *Interval {
	result := runCallersUntil(t, f.model, Workload{CheckRate: 100, WriteRate: 50, RequireScopes: true}, f.callers, isDone)
	require.Empty(t, result.WrongExamples)
	return result.Series().Sum()
}

func TestOnlyStreamCallersOpenAStandbyConnection(t *testing.T) {
	services := openFailoverFleet(t).services
	for index, expectedCount := range []int{failoverCallerCount, failoverCallerCount / 4, failoverCallerCount / 4} {
		require.EqualValues(t, expectedCount, services[index].connectionCount.Load())
	}
	require.Zero(t, services[1].unaryCount.Load()+services[2].unaryCount.Load())
}

func TestEveryCallerLeavesAFailedGateway(t *testing.T) {
	for name, injectFault := range map[string]func(*mockCheckService){
		"killed":   func(service *mockCheckService) { service.stopServer() },
		"silent":   func(service *mockCheckService) { service.isUnresponsive.Store(true) },
		"refusing": func(service *mockCheckService) { service.isUnavailable.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			fleet := openFailoverFleet(t)
			injectFault(fleet.services[0])
			fallbacks := fleet.services[1:]
			fleet.runUntil(t, func(sum *Interval) bool {
				// A connection's first check is the handshake's.
				return sum.CheckLatency.Count()-sum.FailedCheckCount >= 5*failoverCallerCount &&
					fallbacks[0].unaryCount.Load()+fallbacks[1].unaryCount.Load() > 2*failoverCallerCount &&
					fallbacks[0].streamedCount.Load()+fallbacks[1].streamedCount.Load() > 2*failoverCallerCount
			})
			require.GreaterOrEqual(t, fallbacks[0].connectionCount.Load()+fallbacks[1].connectionCount.Load(), int64(failoverCallerCount))
		})
	}
}

// If the stream callers' standby connections took these checks, the report would hide the wait for the handshakes.
func TestChecksOfACallerWithoutAConnectionWaitForItsHandshake(t *testing.T) {
	fleet := openFailoverFleet(t)
	fleet.isFallbackUnreachable.Store(true)
	fleet.services[0].stopServer()
	sum := fleet.runUntil(t, func(sum *Interval) bool {
		return sum.FailedCheckCount > 0 && sum.CheckLatency.Count() > sum.FailedCheckCount
	})
	require.GreaterOrEqual(t, sum.FailedCheckCount, sum.CheckLatency.Count()/2-failoverCallerCount)
}
