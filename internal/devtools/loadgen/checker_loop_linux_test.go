package loadgen

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The answers on the one stream exceed its window, so the test also covers flow control.
func TestFleetCheckerUsesUnaryCallsAndStreams(t *testing.T) {
	mock, model := preloadMock(t, DatasetVaried, 100, 1_000)
	service, options := serveMock(t, mock, 2)
	_, _, err := dialCheckStream(t.Context(), &options)
	require.ErrorContains(t, err, "unknown caller")

	options.AdminToken = "admin"
	checker, err := OpenFleetChecker(t.Context(), options)
	require.NoError(t, err)
	workload := Workload{CheckRate: Peak, Concurrency: 2, WriteRate: 200, RequireScopes: true}
	result := runCallersUntil(t, model, workload, []Caller{{Checker: checker, Write: mock.write}}, func(*Interval) bool {
		return min(service.unaryCount.Load(), service.streamedCount.Load()) > grpcWindowBytes/250
	})
	require.NoError(t, checker.Close())
	require.Empty(t, result.WrongExamples)
	require.Zero(t, result.Series().Sum().FailedCheckCount, result.FailureExamples)
}

func TestReplacingConnectionsFailsNoCheck(t *testing.T) {
	const connectionCount = 20
	mock, model := preloadMock(t, DatasetVaried, 100, 1_000)
	service, options := serveMock(t, mock, connectionCount)
	options.AdminToken = "admin"
	checker, err := OpenPool(t.Context(), PoolOptions{
		ConnectionCount: connectionCount, Concurrency: connectionCount, BatchSize: 1, ReplacementPeriod: time.Second, CheckRate: 2 * maxRatePerLoop,
		Dial: func(ctx context.Context, _ int) (net.Conn, Session, error) { return dialCheckStream(ctx, &options) },
	})
	require.NoError(t, err)
	result := runCallersUntil(t, model, Workload{CheckRate: Peak, Concurrency: 4}, []Caller{{Checker: checker}}, func(*Interval) bool {
		return service.connectionCount.Load() >= 2*connectionCount
	})
	require.NoError(t, checker.Close())
	require.Empty(t, result.WrongExamples)
	require.Empty(t, result.FailureExamples)
}

func TestFleetCheckerFailsItsChecksWhileTheServerIsDownAndThenReconnects(t *testing.T) {
	mock, model := preloadMock(t, DatasetVaried, 100, 1_000)
	service, options := serveMock(t, mock, 4)
	options.AdminToken = "admin"
	checker, err := OpenFleetChecker(t.Context(), options)
	require.NoError(t, err)
	defer checker.Close()
	callers, workload := []Caller{{Checker: checker}}, Workload{CheckRate: 200}

	service.isUnresponsive.Store(true)
	result := runCallersUntil(t, model, workload, callers, func(sum *Interval) bool { return sum.TimedOutCheckCount > 0 })
	sum := result.Series().Sum()
	require.Equal(t, sum.CheckLatency.Count(), sum.FailedCheckCount)

	service.isUnresponsive.Store(false)
	result = runCallersUntil(t, model, workload, callers, func(sum *Interval) bool { return sum.CheckLatency.Count()-sum.FailedCheckCount >= 20 })
	require.Empty(t, result.WrongExamples)
	require.Greater(t, service.connectionCount.Load(), int64(options.ConnectionCount))
}

// A loop that sent such checks would stay just under RequestTimeout behind its schedule, and every answer would be late.
func TestLoopThatIsBehindItsScheduleSendsNoCheckThatWaitedTooLong(t *testing.T) {
	mock, model := preloadMock(t, DatasetVaried, 100, 1_000)
	service, options := serveMock(t, mock, 1)
	options.AdminToken = "admin"
	checker, err := OpenFleetChecker(t.Context(), options)
	require.NoError(t, err)
	defer checker.Close()
	const lag = maxQueueTime + time.Millisecond
	load := &Load{
		model: model, workload: Workload{CheckRate: 1}, callers: []Caller{{Checker: checker}},
		popularity: newPopularity(1_000, 1), origin: time.Now().Add(-lag),
	}
	sender := newCheckSenders(load)[0]
	sender.loop.adoptDialed()
	defer sender.loop.stopReaders()
	sender.sendScheduled(0, lag)
	sender.waitForIdleCheck()
	require.EqualValues(t, 1, sender.recorder.series.Sum().FailedCheckCount)
	require.EqualValues(t, 1, service.unaryCount.Load(), "only the handshake's check")
}

// The second loop sends one check and then never runs again.
func TestLoopTakesOverTheArrivalsAndAnswersOfAStalledLoop(t *testing.T) {
	mock, model := preloadMock(t, DatasetVaried, 100, 1_000)
	_, options := serveMock(t, mock, 4)
	options.AdminToken, options.CheckRate = "admin", 2*maxRatePerLoop
	checker, err := OpenFleetChecker(t.Context(), options)
	require.NoError(t, err)
	defer checker.Close()
	load := &Load{
		model: model, workload: Workload{CheckRate: 200}, callers: []Caller{{Checker: checker}},
		popularity: newPopularity(1_000, 1), origin: time.Now(),
	}
	senders := newCheckSenders(load)
	running, stalled := senders[0], senders[1]
	stalled.loop.adoptDialed()
	stalled.sendScheduled(0, 0)
	load.sendersDone.Go(running.run)
	defer load.sendersDone.Wait()
	defer func() { load.checkStop.set(load.getElapsed()) }()
	require.Eventually(t, func() bool {
		return len(stalled.idleChecks) == 1 && stalled.schedule.getNext() > 200*time.Millisecond
	}, time.Minute, time.Millisecond)
}
