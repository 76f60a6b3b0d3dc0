package overload

import (
	"context"
	"runtime"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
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

func startCheck(pacer *Pacer, work time.Duration) <-chan struct{} {
	admitted := make(chan struct{}, 1)
	go func() {
		pacer.Wait(Flow{}, work)
		admitted <- struct{}{}
	}()
	synctest.Wait()
	return admitted
}

func TestPacerAdmitsOneRoundOfChecksPerPollInArrivalOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		pacer, polls := startPacer(ctx)
		round := roundWork * time.Duration(runtime.GOMAXPROCS(0))
		var checks []<-chan struct{}
		for _, work := range []time.Duration{round / 2, round / 2, 2 * round, round / 2} {
			checks = append(checks, startCheck(pacer, work))
		}
		for _, expectedCount := range []int{2, 3, 4} {
			polls <- struct{}{}
			synctest.Wait()
			for index, admitted := range checks {
				require.Equal(t, index < expectedCount, len(admitted) == 1, "index=%d expected_count=%d", index, expectedCount)
			}
		}
		require.Len(t, startCheck(pacer, round/2), 1, "the round has work left")

		waiting := startCheck(pacer, 1)
		require.Empty(t, waiting)
		cancel()
		<-waiting
		require.Len(t, startCheck(pacer, round), 1)
	})
}

func TestPacingLastsWhileGoroutinesWaitOrChecksKeepTheCPUsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer, polls := startPacer(t.Context())
		pacer.ObserveDelay(pacedSchedulingDelay - 1)
		require.False(t, pacer.IsPacing())
		pacer.ObserveDelay(pacedSchedulingDelay)
		require.True(t, pacer.IsPacing())
		admitted := startCheck(pacer, minPacedWork*time.Duration(runtime.GOMAXPROCS(0)))
		polls <- struct{}{}
		<-admitted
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
	for range 100 {
		callers.Go(func() {
			for range 20 {
				pacer.Wait(Flow{}, roundWork/10)
			}
		})
	}
	callers.Wait()
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	require.Equal(t, 200*roundWork, pacer.sampledWork)
}

func TestPacingStartsWhenChecksQueueForALock(t *testing.T) {
	pacer := NewPacer()
	pacer.setRunning(true)
	var mutex sync.Mutex
	var callers sync.WaitGroup
	mutex.Lock()
	for range pacedLockWaiterCount {
		callers.Go(func() {
			pacer.Locks.Lock(&mutex)
			mutex.Unlock()
		})
	}
	require.Eventually(t, func() bool {
		pacer.ObserveDelay(0)
		return pacer.IsPacing()
	}, time.Minute, time.Millisecond)
	mutex.Unlock()
	callers.Wait()
	pacer.ObserveDelay(0)
	require.False(t, pacer.IsPacing())
}

func TestPacerServesMoreFlowsThanFitARoundAndForgetsThem(t *testing.T) {
	pacer := NewPacer()
	pacer.setRunning(true)
	var checks []<-chan struct{}
	for index := range 100 * runtime.GOMAXPROCS(0) {
		checks = append(checks, pacer.admitOrEnqueue(Flow{Principal: strconv.Itoa(index / 2)}, roundWork))
	}
	for hasWaiters := true; hasWaiters; {
		hasWaiters = pacer.startRound()
	}
	for _, admitted := range checks {
		<-admitted
	}
	pacer.startRound()
	require.Empty(t, pacer.queues)
}

func TestWaitReturnsOnlyTheTimeInWhichTheProcessRan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer, runningTimes := NewPacer(), make(chan time.Duration)
		pacer.setRunning(true)
		pacer.ObserveDelay(0)
		go func() { runningTimes <- pacer.Wait(Flow{}, roundWork) }()
		time.Sleep(time.Second)
		for range 3 {
			pacer.ObserveDelay(0)
		}
		pacer.startRound()
		require.Equal(t, 3*sampleInterval, <-runningTimes)
	})
}
