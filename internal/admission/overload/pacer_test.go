package overload

import (
	"context"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/freshness"
)

// startPacer returns a pacer whose next round starts with each value sent to polls.
func startPacer(ctx context.Context) (pacer *Pacer, polls chan struct{}) {
	pacer, polls = NewPacer(), make(chan struct{})
	go pacer.runRounds(ctx, func() {
		select {
		case <-polls:
		case <-ctx.Done():
		}
	})
	synctest.Wait()
	return pacer, polls
}

// startRequests returns the results of the requests that have finished their wait.
func startRequests(pacer *Pacer, principal string, count int) <-chan bool {
	results := make(chan bool, count)
	for range count {
		go func() { results <- pacer.Wait(principal) }()
	}
	synctest.Wait()
	return results
}

func getRoundSize() int { return requestsPerRound * runtime.GOMAXPROCS(0) }

func TestPacerAdmitsOneRoundPerPollInArrivalOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		pacer, polls := startPacer(ctx)
		first, second := startRequests(pacer, "", getRoundSize()), startRequests(pacer, "", getRoundSize()-1)
		polls <- struct{}{}
		synctest.Wait()
		require.Len(t, first, getRoundSize())
		require.Empty(t, second)
		polls <- struct{}{}
		synctest.Wait()
		require.Len(t, second, getRoundSize()-1)
		require.Len(t, startRequests(pacer, "", 1), 1, "the round has room for one more")

		waiting := startRequests(pacer, "", 1)
		require.Empty(t, waiting)
		cancel()
		require.True(t, <-waiting)
		require.Len(t, startRequests(pacer, "", 1), 1)
	})
}

func TestPacingLastsWhileGoroutinesWaitOrChecksKeepTheCPUsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer, polls := startPacer(t.Context())
		pacer.ObserveDelay(pacedSchedulingDelay - 1)
		require.False(t, pacer.IsPacing())
		pacer.ObserveDelay(pacedSchedulingDelay)
		require.True(t, pacer.IsPacing())
		startRequests(pacer, "", minPacedRequests*runtime.GOMAXPROCS(0))
		for range minPacedRequests / requestsPerRound {
			polls <- struct{}{}
		}
		synctest.Wait()
		pacer.ObserveDelay(0)
		require.True(t, pacer.IsPacing())
		pacer.ObserveDelay(0)
		require.False(t, pacer.IsPacing())
	})
}

func TestPacerAdmitsEveryCheckOfAFlood(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	pacer := NewPacer()
	var rounds, callers sync.WaitGroup
	rounds.Go(func() { pacer.Run(ctx) })
	defer rounds.Wait()
	defer cancel()
	require.Eventually(t, func() bool {
		pacer.ObserveDelay(pacedSchedulingDelay)
		return pacer.IsPacing()
	}, time.Minute, time.Millisecond)
	for index := range 100 {
		callers.Go(func() {
			for range 20 {
				assert.True(t, pacer.Wait(strconv.Itoa(index%10)))
			}
		})
	}
	callers.Wait()
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	require.Empty(t, pacer.queues)
}

// One principal offers three times what the rounds admit, for longer than a check's timeout.
func TestExcessOfSingleChecksLeavesThePacerBeforeItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer, polls := startPacer(t.Context())
		var requests sync.WaitGroup
		var admittedCount atomic.Int32
		const roundCount = int(2 * freshness.QueryTimeout / sampleInterval)
		for round := range 2 * roundCount {
			for index := 0; index < 3*getRoundSize() && round < roundCount; index++ {
				requests.Go(func() {
					startTime := time.Now()
					if pacer.Wait("flood") {
						admittedCount.Add(1)
						assert.LessOrEqual(t, time.Since(startTime), freshness.QueryTimeout/2)
					} else {
						assert.Zero(t, time.Since(startTime))
					}
				})
			}
			other := startRequests(pacer, "other", 1)
			time.Sleep(sampleInterval)
			pacer.ObserveDelay(0)
			select {
			case polls <- struct{}{}:
			default:
			}
			require.True(t, <-other)
			synctest.Wait()
		}
		requests.Wait()
		require.GreaterOrEqual(t, int(admittedCount.Load()), roundCount*(getRoundSize()-1))
	})
}
